"""The jobs of the suite. Each Rust test is one, in a process of its own."""

import json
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
    "simulated": "all other tests that have no real clock",
    "live": "tests with real processes, sockets or disks",
}
SETTINGS = tomllib.loads((Path(__file__).parents[2] / ".config/tests.toml").read_text())

# A storm that computes for this many seconds would end last if it had to share a core, so it yields to nothing.
LONG = 100
LONG_NICENESS, BUILD_NICENESS, SHORT_NICENESS = 1, 13, 19


def totals(output: str) -> list[tuple[int, int]]:
    return [(int(passed), int(failed)) for passed, failed in re.findall(r"(\d+) passed[;,] (\d+) failed", output)]


def count_tests(output: str) -> tuple[int, int]:
    """Reads the last total, since a test may print those of the tests that it runs itself. To run no test is a failure."""
    last = [(0, 0), *totals(output)][-1]
    return last if any(last) else (0, 1)


def count_doc_tests(output: str) -> tuple[int, int]:
    return sum(passed for passed, _ in totals(output)), sum(failed for _, failed in totals(output))


def is_listed(test: str, setting: str) -> bool:
    return any(fnmatchcase(test, pattern) for pattern in SETTINGS[setting])


def part_of(test: str) -> str:
    return next((part for part in ("storms", "simulated") if is_listed(test, part)), "live")


def tool(name: str, command: str, kind: Kind = Kind.BATCH) -> Job:
    # Incremental builds are slower from nothing, and so is the code that they make.
    return Job(name, command.split(), kind, float("inf"), BUILD_NICENESS, environment={"CARGO_INCREMENTAL": "0"})


@dataclass
class Plan:
    parts: set[str]
    match: str
    times: dict[str, int]

    def jobs(self) -> Iterator[Job]:
        compile_tests = "cargo test --locked --no-run --message-format json-render-diagnostics"
        # The storms take longest, and need no RocksDB. They have a build of their own, which ends sooner and runs faster.
        if "storms" in self.parts:
            storms = tool("build-storms", f"{compile_tests} --profile sim --package cartwheel-sim --test *storms", Kind.PREPARATION)
            storms.niceness = LONG_NICENESS
            storms.then = lambda output: self.tests(output, {"storms"})
            yield storms

        build = tool("build", f"{compile_tests} --workspace", Kind.PREPARATION)
        build.then = lambda output: self.tests(output, self.parts - {"storms"})
        builds = [build] if self.parts & {"simulated", "live"} else []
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
            doc = tool("doc-tests", "cargo test --locked --workspace --doc --no-fail-fast")
            doc.after, doc.count = builds, count_doc_tests
            yield doc
        if "lint" in self.parts:
            lint = tool("lint", "scripts/lint")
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
                if part_of(name) in parts and self.match in name:
                    yield self.test(name, [program, "--exact", test], directory)

    def test(self, name: str, command: list[str], directory: Path) -> Job:
        job = Job(name, command, Kind.BATCH, self.times.get(name, 0), directory=directory, count=count_tests)
        job.environment = {"CARGO_MANIFEST_DIR": str(directory)}
        if part_of(name) == "live":
            job.kind, job.limit = Kind.ALONE if is_listed(name, "alone") else Kind.LIVE, 20 * 60
        else:
            is_long_storm = part_of(name) == "storms" and job.seconds >= LONG
            job.niceness, job.limit = LONG_NICENESS if is_long_storm else SHORT_NICENESS, 120 * 60
        return job


def list_tests(program: str, *flags: str) -> set[str]:
    listing = subprocess.run([program, "--list", "--format=terse", *flags], check=True, stdout=subprocess.PIPE, text=True)
    return {line.removesuffix(": test") for line in listing.stdout.splitlines()}
