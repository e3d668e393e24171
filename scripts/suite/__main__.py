"""Runs every check side by side, on the cores that this process may use. Each job's output is kept in target/test-logs."""

import argparse
import fcntl
import json
import os
import shutil
import signal
import sys
import time
from contextlib import closing
from pathlib import Path

from .plan import PARTS, Plan, reasons
from .pool import Cores, Outcome, Pool, live_groups

LOGS = Path("target/test-logs")
TIMES = Path(".config/test-times.json")
# Shorter tests can run in any order.
SECONDS_WORTH_RECORDING = 10


def core_range(text: str) -> Cores:
    first, last = text.split("-")
    return frozenset(range(int(first), int(last) + 1))


def parse_options(cores: Cores) -> argparse.Namespace:
    parts = "parts:\n" + "\n".join(f"  {part:<12}{meaning}" for part, meaning in PARTS.items())
    parser = argparse.ArgumentParser("scripts/test", None, __doc__, parts, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("parts", nargs="*", metavar="PART", help="run only these parts")
    parser.add_argument("--match", default="", metavar="TEXT", help="run only the Rust tests whose CRATE/TARGET/NAME contains this")
    # Keeps live tests away from other people's work. Off because on an idle machine the pool's own split is best. Turn it on
    # when only some cores are quiet. See journal/test-pool.md.
    parser.add_argument("--live-cores", type=core_range, metavar="FIRST-LAST", help="the cores for live tests, on a busy machine")
    # Keeps a new long test from starting last. Off because it rewrites a tracked file. Turn it on after adding a long test.
    # See journal/test-pool.md.
    parser.add_argument("--record-times", action="store_true", help=f"update {TIMES}, by which long tests start first")
    options = parser.parse_args()
    if unknown := set(options.parts) - set(PARTS):
        parser.error(f"there is no part {min(unknown)}; the parts are {', '.join(PARTS)}")
    if options.live_cores is not None and not (options.live_cores and options.live_cores <= cores):
        parser.error("--live-cores must name cores that this process may use")
    return options


def record_times(times: dict[str, int], outcomes: list[Outcome]) -> None:
    # Batch tests are often kept waiting, so their CPU time says more.
    taken = {it.job.name: round(it.seconds if it.job.kind.is_live else it.cpu_seconds) for it in outcomes if "/" in it.job.name}
    long = {name: seconds for name, seconds in (times | taken).items() if seconds >= SECONDS_WORTH_RECORDING}
    TIMES.write_text(json.dumps(long, indent=0, sort_keys=True) + "\n")


def main() -> int:
    cores = frozenset(os.sched_getaffinity(0))
    options = parse_options(cores)
    parts = options.parts or (["storms", "searches", "simulated", "live"] if options.match else PARTS)
    plan = Plan(set(parts), options.match, json.loads(TIMES.read_text()))
    pool = Pool(cores, live_groups(cores, options.live_cores), LOGS)
    try:
        fcntl.flock(os.open(__file__, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        sys.exit("scripts/test is already running in this checkout, and two runs would share their cores and logs")
    shutil.rmtree(LOGS, ignore_errors=True)
    for stop in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
        signal.signal(stop, lambda *_: sys.exit(f"Stopped while running: {', '.join(it.job.name for it in pool.running)}"))

    began, outcomes = time.monotonic(), []
    print("ended at  result  seconds  CPU seconds", flush=True)
    with closing(pool.run(plan.jobs())) as ending:
        for it in ending:
            outcomes.append(it)
            minutes, seconds = divmod(int(time.monotonic() - began), 60)
            result = "FAILED" if it.failed else "ok"
            print(f"{minutes:5}:{seconds:02}  {result:6} {it.seconds:8.1f} {it.cpu_seconds:12.1f}  {it.job.name}", flush=True)
    if options.record_times:
        record_times(plan.times if options.parts or options.match else {}, outcomes)

    failures = [it for it in outcomes if it.failed]
    for it in failures:
        print(f"\n---- {it.job.name} ----", *it.output.splitlines()[-200:], sep="\n")
    cpu_seconds = sum(it.cpu_seconds for it in outcomes)
    print(f"\nIt took {time.monotonic() - began:.0f} s on {len(cores)} cores, and {cpu_seconds:.0f} CPU seconds.")
    for it in failures:
        print(f"FAILED {it.job.name}", *reasons(it.output), sep="\n    ")
    passed, failed = sum(it.passed for it in outcomes), sum(it.failed for it in outcomes)
    print(f"{passed} passed, {failed} failed")
    return 0 if passed and not failed else 1


if __name__ == "__main__":
    sys.exit(main())
