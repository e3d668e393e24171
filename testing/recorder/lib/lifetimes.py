"""A cluster in which every node has a wall clock of its own, and a few shorthands for checks of expiry and merging."""
import shutil
import struct
import subprocess
import sys
from pathlib import Path

from .extra import Redis, Refused
from .rig import Cluster, Node, wait_for


def set_up(holds, what):
    """Exits with 2, so that a set-up that failed is not taken for the defect."""
    if not holds:
        print("SET-UP FAILED:", what, file=sys.stderr)
        sys.exit(2)


def ask(node, *command, timeout=20):
    """One command on a connection of its own."""
    redis = Redis(node, timeout)
    try:
        return redis(*command)
    finally:
        redis.close()


def ask_all(node, commands):
    """Pipelines the commands. None of them may fail."""
    redis = Redis(node)
    replies = redis.pipeline(list(commands))
    redis.close()
    errors = [reply for reply in replies if isinstance(reply, Refused)]
    set_up(not errors, f"{node.name} answered {errors[:1]}")
    return replies


def strict(node, key):
    """The whole answer of a strict read."""
    answers = []

    def is_answered():
        answers.append(node.call("GET", f"/v1/carts/{key}?strict=true"))
        return answers[-1][0] == 200
    wait_for(f"a strict read of {key}", is_answered, 30)
    return answers[-1][1]


def is_settled(node):
    status, answer = node.call("GET", "/v1/admin/status")
    return status == 200 and answer["settled"]


class ClockedNode(Node):
    def __init__(self, cluster, dc, index):
        super().__init__(cluster, dc, index)
        self.clock = cluster.root / f"{self.name}.clock"
        self.clock.write_bytes(bytes(8))

    def set_clock(self, seconds):
        """From now on this node's wall clock is so far ahead of the true time."""
        with open(self.clock, "r+b") as file:
            file.write(struct.pack("=q", int(seconds * 1000)))

    def environment(self):
        own = {"LD_PRELOAD": str(self.cluster.wall_step()), "WALL_STEP": str(self.clock)}
        if self.name in self.cluster.machines:
            own["CARTWHEEL_MACHINE"] = self.cluster.machines[self.name]
        return own

    def wipe(self):
        shutil.rmtree(self.disk)


class ClockedCluster(Cluster):
    """`machines` gives some nodes' names a machine."""

    def __init__(self, *args, machines=None, **named):
        super().__init__(*args, **named)
        self.machines = machines or {}

    def wall_step(self):
        library = self.root / "wall_step.so"
        if not library.exists():
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("wall_step.c")], check=True)
        return library

    def add_node(self, dc):
        """A new node that has not been started."""
        self.nodes.append(node := ClockedNode(self, dc, 1 + sum(n.dc == dc for n in self.nodes)))
        return node

    def join(self, dc):
        node = self.add_node(dc)
        node.start()
        return node
