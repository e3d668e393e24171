"""A stand-in for a memory snapshot of a node's machine: the process's memory, registers and log are put back (x86-64 Linux).

The kernel's side of the process is not, so the node must be idle at both moments, and must not have flushed its log in between.
"""
import ctypes
import os
import struct
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

from .lifetimes import set_up

libc = ctypes.CDLL(None, use_errno=True)
libc.ptrace.argtypes = [ctypes.c_long] * 2 + [ctypes.c_void_p] * 2
GETREGS, SETREGS, DETACH, SEIZE, INTERRUPT, ALL = 12, 13, 17, 0x4206, 0x4207, 0x40000000
RAX, ORIG_RAX, EINTR = 10, 15, 4
WAITS = {202, 219, 232, 281, 441}  # futex, its restart, and the epoll_waits


def ptrace(request, thread, data=None):
    if libc.ptrace(request, thread, None, data) < 0:
        raise OSError(ctypes.get_errno(), "ptrace")


@contextmanager
def frozen_while_idle(pid):
    """Gives the registers of each thread, at a moment when all of them wait."""
    while True:
        registers = {int(thread): (ctypes.c_longlong * 27)() for thread in os.listdir(f"/proc/{pid}/task")}
        for thread, words in registers.items():
            ptrace(SEIZE, thread), ptrace(INTERRUPT, thread), os.waitpid(thread, ALL), ptrace(GETREGS, thread, words)
        try:
            if all(words[ORIG_RAX] in WAITS and words[RAX] < 0 for words in registers.values()):
                yield registers
                return
        finally:
            for thread in registers:
                ptrace(DETACH, thread)
        time.sleep(0.013)


def touched_pages(pid):
    with open(f"/proc/{pid}/pagemap", "rb", 0) as pagemap:
        for line in open(f"/proc/{pid}/maps").readlines():
            span, permissions = line.split()[:2]
            start, end = (int(n, 16) >> 12 for n in span.split("-"))
            if permissions == "rw-p":
                flags = os.pread(pagemap.fileno(), 8 * (end - start), 8 * start)[7::8]
                yield from ((start + n) << 12 for n, flag in enumerate(flags) if flag & 0xC0)


def restart_for_snapshots(node):
    """Afterwards its clocks can be put back, and its allocator unmaps nothing."""
    library, clock = node.cluster.root / "stopped_clock.so", Path(f"{node.disk}.behind")
    library.exists() or subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("stopped_clock.c")], check=True)
    node.kill()
    clock.write_bytes(bytes(16))
    node.start(variables={"LD_PRELOAD": str(library), "STOPPED_CLOCK": str(clock), "_RJEM_MALLOC_CONF": "dirty_decay_ms:-1,muzzy_decay_ms:-1"})


class Snapshot:
    def __init__(self, node):
        self.node, self.pid = node, node.process.pid
        with frozen_while_idle(self.pid) as self.registers, open(f"/proc/{self.pid}/mem", "rb", 0) as memory:
            self.taken = time.monotonic_ns()
            self.pages = {page: os.pread(memory.fileno(), 4096, page) for page in touched_pages(self.pid)}
            self.files = {path: path.read_bytes() for path in node.disk.rglob("commits-*.log")}

    def revert(self, with_clocks):
        with frozen_while_idle(self.pid) as now, open(f"/proc/{self.pid}/mem", "r+b", 0) as memory:
            set_up(now.keys() == self.registers.keys() and set(self.node.disk.rglob("commits-*.log")) == set(self.files), "the node's threads or logs have changed since its snapshot")
            for page in {*touched_pages(self.pid), *self.pages}:
                os.pwrite(memory.fileno(), self.pages.get(page, bytes(4096)), page)
            for path, data in self.files.items():
                path.write_bytes(data)
            for thread, words in self.registers.items():
                words[RAX], words[ORIG_RAX] = -EINTR, -1
                ptrace(SETREGS, thread, words)
            with open(f"{self.node.disk}.behind", "r+b") as clock:
                clock.write(struct.pack("=qq", self.pid, (time.monotonic_ns() - self.taken) * with_clocks))
