"""Runs jobs side by side, longest first, and keeps those that depend on real time away from those that only compute."""

import contextlib
import enum
import os
import signal
import subprocess
import time
from collections.abc import Callable, Generator, Iterable
from dataclasses import dataclass, field
from pathlib import Path

Cores = frozenset[int]

# Live tests share cores in groups of this many, so that the nodes of one cluster can run at the same time.
GROUP = 4
LIVE_SHARE = 5 / 8


class Kind(enum.Enum):
    PREPARATION = enum.auto()
    """Live tests wait for it anyway, so it may use their cores."""
    BATCH = enum.auto()
    """Its result is the same however slowly it runs. It has the cores of live tests only while none wants them."""
    FILLER = enum.auto()
    """Batch work with a thread for each core. It gets only the time that no other job wants."""
    LIVE = enum.auto()
    """It has real clocks, and could fail if starved. A group of cores runs one of these for each core, and nothing else."""
    ALONE = enum.auto()
    """A live test that needs a whole group."""

    @property
    def is_live(self) -> bool:
        return self in (Kind.LIVE, Kind.ALONE)


@dataclass(eq=False)
class Job:
    name: str
    command: list[str]
    kind: Kind
    seconds: float = 0
    """Roughly how long it takes. This decides only the order."""
    niceness: int = 0
    limit: float = float("inf")
    """After this many seconds it is taken to hang, and fails."""
    directory: Path | None = None
    environment: dict[str, str] = field(default_factory=dict)
    after: list["Job"] = field(default_factory=list)
    """It starts once these have ended, and fails unrun if one of them failed."""
    count: Callable[[str], tuple[int, int]] | None = None
    """From its output, how many tests passed and failed."""
    then: Callable[[str], Iterable["Job"]] | None = None
    """From its standard output, further jobs."""


@dataclass
class Outcome:
    job: Job
    passed: int
    failed: int
    output: str
    seconds: float = 0
    cpu_seconds: float = 0
    further: list[Job] = field(default_factory=list)


def live_groups(cores: Cores, live: Cores | None = None) -> list[Cores]:
    """A small machine gives all its cores to live tests, which then take turns with batch work."""
    if live is None:
        wanted = int(len(cores) * LIVE_SHARE) // GROUP * GROUP
        live = frozenset(sorted(cores)[-wanted:]) if wanted else cores
    count = max(1, len(live) // GROUP)
    return [frozenset(sorted(live)[len(live) * i // count : len(live) * (i + 1) // count]) for i in range(count)]


def threads_in_group(group: int) -> list[int]:
    threads: list[int] = []
    for process in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(ProcessLookupError, FileNotFoundError):
            if os.getpgid(int(process)) == group:
                threads += map(int, os.listdir(f"/proc/{process}/task"))
    return threads


class Process:
    def __init__(self, job: Job, cores: Cores, log: Path) -> None:
        self.job, self.cores, self.log, self.began = job, cores, log, time.monotonic()
        # A preparation may need the terminal, for sudo.
        self.has_group = job.kind is not Kind.PREPARATION
        log.parent.mkdir(parents=True, exist_ok=True)
        # What a program is to read must not be mixed with messages for people.
        self.data = log.with_suffix(".out") if job.then else log
        priority = ["chrt", "--idle", "0"] if job.kind is Kind.FILLER else ["nice", "-n", str(job.niceness)]
        with log.open("a") as messages, self.data.open("a") as output:
            self.child = subprocess.Popen(
                [*priority, *job.command],
                preexec_fn=lambda: os.sched_setaffinity(0, cores),
                cwd=job.directory,
                env=os.environ | job.environment,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=messages,
                process_group=0 if self.has_group else None,
            )

    def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            (os.killpg if self.has_group else os.kill)(self.child.pid, signal.SIGKILL)

    def move_to(self, cores: Cores) -> None:
        # A thread that has yet to be moved may start another, so this goes on until it finds none.
        moved: set[int] = set()
        while self.cores != cores:
            count = len(moved)
            for thread in threads_in_group(self.child.pid):
                with contextlib.suppress(ProcessLookupError):
                    if os.sched_getaffinity(thread) != cores:
                        moved.add(thread)
                        os.sched_setaffinity(thread, cores)
            if len(moved) == count:
                self.cores = cores

    def poll(self) -> Outcome | None:
        seconds = time.monotonic() - self.began
        pid, status, usage = os.wait4(self.child.pid, os.WNOHANG)
        if pid or seconds > self.job.limit:
            self.kill()  # Nodes that a test leaves behind would starve the next.
        if not pid:
            return None
        self.child.returncode = os.waitstatus_to_exitcode(status)
        output = self.log.read_text(errors="replace")
        passed, failed = self.job.count(output) if self.job.count else (0, 0)
        if status:
            failed = max(failed, 1)
            why = "hung" if seconds > self.job.limit else f"ended with {self.child.returncode}"
            output += f"\nIt {why}.\n"
        further = list(self.job.then(self.data.read_text())) if self.job.then and not failed else []
        return Outcome(self.job, passed, failed, output, seconds, usage.ru_utime + usage.ru_stime, further)


class Pool:
    def __init__(self, cores: Cores, groups: list[Cores], logs: Path) -> None:
        self.cores, self.groups, self.logs = cores, groups, logs
        self.waiting: list[Job] = []
        self.running: list[Process] = []
        self.succeeded: dict[Job, bool] = {}

    def run(self, jobs: Iterable[Job]) -> Generator[Outcome, None, None]:
        """Gives one outcome for each job, as it ends."""
        self.waiting = list(jobs)
        try:
            while self.waiting or self.running:
                for outcome in self.start_what_fits() or self.wait():
                    self.succeeded[outcome.job] = not outcome.failed
                    self.waiting += outcome.further
                    yield outcome
        finally:
            for process in self.running:
                process.kill()

    def start_what_fits(self) -> list[Outcome]:
        """Gives the outcomes of the jobs that can never start."""
        unrun = []
        in_use = [process.cores for process in self.running if process.job.kind.is_live]
        reserved = self.groups if any(job.kind.is_live for job in self.waiting) else in_use
        batch_cores = self.cores.difference(*reserved) or self.cores
        for process in self.running:
            if process.job.kind in (Kind.BATCH, Kind.FILLER):
                process.move_to(batch_cores)
        full: set[Kind] = set()
        # Those that need a whole group go before those that share one, or they would find none empty until the end.
        order = [Kind.PREPARATION, Kind.BATCH, Kind.FILLER, Kind.ALONE, Kind.LIVE]
        for job in sorted(self.waiting, key=lambda job: (order.index(job.kind), -job.seconds)):
            if job.kind in full or not all(earlier in self.succeeded for earlier in job.after):
                continue
            if failed := [earlier.name for earlier in job.after if not self.succeeded[earlier]]:
                unrun.append(Outcome(job, 0, 1, f"It was not run, because {failed[0]} failed.\n"))
            elif cores := self.place(job, batch_cores):
                self.running.append(Process(job, cores, self.logs / f"{job.name.replace('::', '/')}.log"))
            else:
                full.add(job.kind)
                continue
            self.waiting.remove(job)
        return unrun

    def place(self, job: Job, batch_cores: Cores) -> Cores | None:
        choices = self.groups if job.kind.is_live else [self.cores if job.kind is Kind.PREPARATION else batch_cores]
        best = max(choices, key=lambda cores: self.room(job, cores))
        return best if self.room(job, best) > 0 else None

    def room(self, job: Job, cores: Cores) -> int:
        """How many more jobs like this one these cores can take. The very longest do not wait for the place of a shorter one."""
        there = [process.job for process in self.running if process.cores & cores]
        if any(other.kind.is_live != job.kind.is_live or Kind.ALONE in (job.kind, other.kind) for other in there):
            return 0
        is_urgent = job.kind is Kind.BATCH and job.niceness == 0
        return len(cores) - sum(other.kind is job.kind and (other.niceness == 0 or not is_urgent) for other in there)

    def wait(self) -> list[Outcome]:
        assert self.running, f"{self.waiting[0].name} waits for a job that is not in the plan"
        while not (ended := {process: outcome for process in self.running if (outcome := process.poll())}):
            time.sleep(0.02)
        self.running = [process for process in self.running if process not in ended]
        return list(ended.values())
