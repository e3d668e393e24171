"""The jobs of the suite. Each Rust test is one, in a process of its own."""

import json
import os
import re
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from fnmatch import fnmatchcase
from pathlib import Path

from .pool import Job, Kind

PARTS = {
    "lint": "scripts/lint",
    "doc": "the examples in Rust's doc comments",
    "planted": "scripts/planted-bugs",
    "storms": "the simulator's storms",
    "searches": "the simulator's random and exhaustive searches",
    "simulated": "all other tests that have no real clock",
    "live": "tests with real processes, sockets or disks",
    "quick": "the short simulated tests, and a few live ones: what to run while you work",
}
SETTINGS = tomllib.loads((Path(__file__).parents[2] / ".config/tests.toml").read_text())
# For the tests with random inputs, so that a commit gets the same verdict each time.
SEED = os.environ.get("TEST_SEED", "0")

# A thread that computes for so many seconds would end last if it had to share a core. The longest yield to nothing, and the
# long only to the build, for which the live tests wait.
LONGEST, LONG = 400, 60
LONGEST_NICENESS, BUILD_NICENESS, LONG_NICENESS, SHORT_NICENESS = 0, 8, 11, 19
# Only a failure of real processes cannot be repeated, so only their tests are worth line numbers in a backtrace.
FEW_LINE_TABLES = '--config profile.dev.debug=false --config profile.dev.package.cartwheel.debug="line-tables-only"'


def totals(output: str) -> list[tuple[int, int]]:
    return [(int(passed), int(failed)) for passed, failed in re.findall(r"(\d+) passed[;,] (\d+) failed", output)]


def count_tests(output: str) -> tuple[int, int]:
    """Reads the last total, since a test may print those of the tests that it runs itself. To run no test is a failure."""
    last = [(0, 0), *totals(output)][-1]
    return last if any(last) else (0, 1)


def count_doc_tests(output: str) -> tuple[int, int]:
    return sum(passed for passed, _ in totals(output)), sum(failed for _, failed in totals(output))


def reasons(output: str) -> list[str]:
    """The beginnings of a test's first errors and panics, which are otherwise lost among nodes' logs and backtraces."""
    found = re.findall(r"^(?:Error: |thread .* panicked at )(?:(?![Ss]tack backtrace).*\n){1,5}", output, re.M)
    return [" ".join(it.split())[:500] for it in found[:2]]


def is_listed(test: str, setting: str) -> bool:
    return any(fnmatchcase(test, pattern) for pattern in SETTINGS[setting])


def part_of(test: str) -> str:
    return next((part for part in ("storms", "searches", "simulated") if is_listed(test, part)), "live")


def tool(name: str, command: str, kind: Kind = Kind.BATCH) -> Job:
    niceness = BUILD_NICENESS if kind is Kind.PREPARATION else SHORT_NICENESS
    # Incremental builds are slower from nothing, and so is the code that they make.
    return Job(name, command.split(), kind, float("inf"), niceness, environment={"CARGO_INCREMENTAL": "0"})


@dataclass
class Plan:
    parts: set[str]
    match: str
    times: dict[str, int]

    def jobs(self) -> Iterator[Job]:
        compile_tests = "cargo test --locked --no-run --message-format json-render-diagnostics"
        # The storms and searches take longest, and need no RocksDB. They have builds of their own, which end sooner and run faster.
        compile_simulator = f"{compile_tests} --profile sim --config profile.sim.debug=false --package cartwheel-sim --test"
        storms = tool("build-storms", f"{compile_simulator} storms", Kind.PREPARATION)
        storms.niceness, storms.then = LONGEST_NICENESS, lambda output: self.tests(output, {"storms"})
        first = [storms] if "storms" in self.parts else []
        yield from first
        if "searches" in self.parts:
            searches = tool("build-searches", f"{compile_simulator} search --test explore")
            searches.niceness, searches.after = LONGEST_NICENESS, first
            searches.then = lambda output: self.tests(output, {"searches"})
            yield searches

        build = tool("build", f"{compile_tests} --workspace {FEW_LINE_TABLES}", Kind.PREPARATION)
        build.then = lambda output: self.tests(output, self.parts - {"storms", "searches"})
        builds = [build] if self.parts & {"simulated", "live", "quick"} else []
        yield from builds
        if "live" in self.parts and not self.match:
            for client in SETTINGS["clients"]:
                yield tool(f"install-{client}", f"scripts/with-client {client} --only-install", Kind.PREPARATION)

        if "planted" in self.parts:
            planted = tool("planted-bugs", "scripts/planted-bugs")
            planted.count = count_tests
            yield planted
        # These two would take Cargo's lock, and hold up the build.
        if "doc" in self.parts:
            doc = tool("doc-tests", f"cargo test --locked --workspace --doc --no-fail-fast {FEW_LINE_TABLES}")
            doc.after, doc.count = builds, count_doc_tests
            yield doc
        if "lint" in self.parts:
            lint = tool("lint", "scripts/lint")
            lint.niceness = LONG_NICENESS
            lint.after, lint.count = builds, lambda output: (output.count("All lints pass."), 0)
            yield lint
        if "simulated" in self.parts and self.match in "suite":
            own = Job("suite", [sys.executable, "-B", "-m", "unittest", "-v", "scripts.suite.test_suite"], Kind.BATCH)
            own.count = lambda output: (output.count(" ... ok\n"), len(re.findall(r"^(FAIL|ERROR): ", output, re.M)))
            yield own

    def tests(self, build_output: str, parts: set[str]) -> Iterator[Job]:
        for built in map(json.loads, build_output.splitlines()):
            if built["reason"] != "compiler-artifact" or not built["profile"]["test"]:
                continue
            program, directory = built["executable"], Path(built["manifest_path"]).parent
            target = built["target"]["name"] if built["target"]["kind"] != ["lib"] else "lib"
            for test in sorted(list_tests(program) - list_tests(program, "--ignored")):
                name = f"{directory.name}/{target}/{test}"
                if parts & self.parts_with(name) and self.match in name:
                    yield self.test(name, [program, "--exact", test], directory)

    def parts_with(self, test: str) -> set[str]:
        is_quick = test not in self.times and (part_of(test) == "simulated" or is_listed(test, "quick"))
        return {part_of(test), "quick"} if is_quick else {part_of(test)}

    def test(self, name: str, command: list[str], directory: Path) -> Job:
        job = Job(name, command, Kind.BATCH, self.times.get(name, 0), directory=directory, count=count_tests)
        job.environment = {"CARGO_MANIFEST_DIR": str(directory), "TEST_SEED": SEED, "PROPTEST_RNG_SEED": SEED}
        if part_of(name) == "live":
            job.kind, job.limit = Kind.ALONE if is_listed(name, "alone") else Kind.LIVE, 20 * 60
        elif is_listed(name, "threaded"):
            # On a small machine it waits for hours of other work.
            job.kind, job.limit = Kind.FILLER, 360 * 60
        else:
            job.niceness = LONGEST_NICENESS if job.seconds >= LONGEST else LONG_NICENESS if job.seconds >= LONG else SHORT_NICENESS
            job.limit = 120 * 60
        return job


def list_tests(program: str, *flags: str) -> set[str]:
    listing = subprocess.run([program, "--list", "--format=terse", *flags], check=True, stdout=subprocess.PIPE, text=True)
    return {line.removesuffix(": test") for line in listing.stdout.splitlines()}
