"""The runner must never call a failure a success, nor put a live test beside what could starve it."""

import itertools
import os
import tempfile
import unittest
from pathlib import Path

from .plan import Plan, count_doc_tests, count_tests, part_of, reasons
from .pool import Job, Kind, Pool, live_groups

CORES = frozenset(os.sched_getaffinity(0))


def shell(name, script, kind=Kind.BATCH, **settings):
    return Job(name, ["sh", "-c", script], kind, **settings)


def run(*jobs, pool=Pool, cores=CORES):
    with tempfile.TemporaryDirectory() as logs:
        return {it.job.name: (it.passed, it.failed) for it in pool(cores, live_groups(cores), Path(logs)).run(jobs)}


class Verdicts(unittest.TestCase):
    def test_a_test_passes_only_if_it_says_so_and_ends_well(self):
        scripts = {
            "passes": "echo 1 passed, 0 failed",
            "fails": "echo 0 passed, 1 failed; exit 101",
            "is not found": "echo 0 passed, 0 failed",
            "exits early": "true",
            "crashes at its end": "echo 1 passed, 0 failed; kill -9 $$",
        }
        self.assertEqual(
            run(*(shell(name, script, count=count_tests) for name, script in scripts.items())),
            {"passes": (1, 0), "fails": (0, 1), "is not found": (0, 1), "exits early": (0, 1), "crashes at its end": (1, 1)},
        )

    def test_a_job_that_hangs_fails(self):
        self.assertEqual(run(shell("hangs", "sleep 1000", limit=0.1)), {"hangs": (0, 1)})

    def test_what_needs_a_failed_build_fails_too(self):
        build = shell("build", "false", then=lambda _: [shell("test", "true")])
        self.assertEqual(run(build, shell("lint", "true", after=[build])), {"build": (0, 1), "lint": (0, 1)})

    def test_the_jobs_that_a_build_lists_are_run(self):
        build = shell("build", "echo true false; echo noise >&2", then=lambda output: [shell(it, it) for it in output.split()])
        self.assertEqual(run(build), {"build": (0, 0), "true": (0, 0), "false": (0, 1)})

    def test_doc_tests_are_summed_and_a_tests_own_children_are_not(self):
        output = "test result: ok. 2 passed; 0 failed; 0 ignored\ntest result: FAILED. 0 passed; 1 failed; 0 ignored\n"
        self.assertEqual((count_doc_tests(output), count_tests(output)), ((2, 1), (0, 1)))

    def test_the_reason_for_a_failure_is_picked_out_of_its_output(self):
        output = "a log\nthread 't' panicked at t.rs:1:1:\nno mug\nstack backtrace:\n0: t\nError: waited\n\nStack backtrace:\n0: t\n"
        self.assertEqual(reasons(output), ["thread 't' panicked at t.rs:1:1: no mug", "Error: waited"])


class Placement(unittest.TestCase):
    def test_a_test_of_a_new_crate_is_live(self):
        self.assertEqual(part_of("new/lib/anything"), "live")

    def test_live_tests_get_whole_groups_or_a_whole_small_machine(self):
        sizes = {count: [len(group) for group in live_groups(frozenset(range(count)))] for count in (1, 2, 6, 8, 32)}
        self.assertEqual(sizes, {1: [1], 2: [2], 6: [6], 8: [4], 32: [4] * 5})

    def test_every_job_runs_and_a_live_one_shares_cores_only_with_its_kind(self):
        class Watched(Pool):
            def wait(self):
                for process in (it for it in self.running if it.job.kind.is_live):
                    there = [other.job.kind for other in self.running if other.cores & process.cores]
                    assert there == [Kind.ALONE] or (set(there) == {Kind.LIVE} and len(there) <= len(process.cores)), there
                return super().wait()

        for count in (2, 8, 32):
            jobs = [shell(f"{kind.name}-{number}", "sleep 0.01", kind) for kind, number in itertools.product(Kind, range(25))]
            self.assertEqual(run(*jobs, pool=Watched, cores=frozenset(sorted(CORES)[:count])), {job.name: (0, 0) for job in jobs})

    def test_the_quick_part_has_no_long_test_and_no_storm(self) -> None:
        plan = Plan({"quick"}, "", {"causal/lib/long": 10})
        tests = ["causal/lib/short", "causal/lib/long", "sim/storms/new", "api/lib/short", "cartwheel/promises/short"]
        self.assertEqual([it for it in tests if "quick" in plan.parts_with(it)], ["causal/lib/short", "api/lib/short"])

    def test_a_longest_job_starts_although_shorter_ones_have_every_place(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            short = shell("short", "until [ -e begun ]; do sleep 0.01; done", niceness=19, directory=Path(folder), limit=1200)
            longest = shell("longest", "touch begun", directory=Path(folder))
            build = shell("build", "true", Kind.PREPARATION, then=lambda _: [longest])
            self.assertEqual(set(run(build, short, cores=frozenset([max(CORES)])).values()), {(0, 0)})

    def test_a_job_stays_on_the_cores_that_it_was_given(self):
        job = shell("pinned", f"grep -x 'Cpus_allowed_list:.{max(CORES)}' /proc/self/status")
        self.assertEqual(run(job, cores=frozenset([max(CORES)])), {"pinned": (0, 0)})

    def test_batch_work_and_its_children_make_way_for_live_tests_and_then_come_back(self):
        if len(CORES) < 2:
            self.skipTest("it needs two cores")
        both = frozenset(sorted(CORES)[:2])
        with tempfile.TemporaryDirectory() as folder:

            def job(name, script, kind, **settings):
                return shell(name, script, kind, directory=Path(folder), limit=1200, **settings)

            until = "until [ {} ]; do sleep 0.01; done".format
            has_cores = "$(env -u OMP_NUM_THREADS nproc) = {}".format
            steps = [f"[ {has_cores(2)} ]", "touch begun", until("-e live"), f"[ {has_cores(1)} ]", "touch seen", until(has_cores(2))]
            live = job("live", f"touch live && {until('-e seen')}", Kind.LIVE)
            jobs = [
                job("build", until("-e begun"), Kind.PREPARATION, then=lambda _: [live]),
                job("batch", f"({' && '.join(steps)}); ended=$?; touch begun seen; exit $ended", Kind.BATCH),
            ]
            outcomes = Pool(both, [frozenset([max(both)])], Path(folder)).run(jobs)
            self.assertEqual({it.job.name: it.failed for it in outcomes}, {"build": 0, "batch": 0, "live": 0})
