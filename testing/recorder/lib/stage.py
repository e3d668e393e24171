"""A cluster that notes in `spans` what was wrong with which node when, as world.py reads it, and the faults that destroy nothing."""
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any

from lib import rig
from lib.rig import BINARY, DCS, nft

HERE = Path(__file__).resolve().parent
PATIENCE, FOREVER = 120, 1e16
Span = dict[str, Any]
Undo = Callable[[], object]
Pair = tuple["Node", "Node"]


def labels(nodes: Iterable["Node"]) -> list[str]:
    return [node.label for node in nodes]


class Node(rig.Node):
    """One address, with a disk of its own. Its label never changes, and its name is that of the member that runs there."""

    process: Any

    def __init__(self, cluster: "Stage", dc: str, index: int) -> None:
        super().__init__(cluster, dc, index)
        self.label, self.slot, self.may_exit, self.delay, self.stopping = self.name, len(cluster.places), False, cluster.usual_delay, None
        self.down, self.shaping = cluster.span("absent", nodes=[self.label]), threading.Lock()
        self.switch("clock").write_bytes(bytes(8))

    def switch(self, name: str) -> Path:
        """The file through which a preloaded library is told of a fault."""
        return self.cluster.root / f"{self.label}.{name}"

    def links(self, delay: int) -> list[dict[str, Any]]:
        return [{"to": dc, "delay_ms": delay, "jitter_ms": 6, "loss": 0.005} for dc in DCS]

    def flags(self) -> list[str]:
        return []

    def admit(self) -> None:
        c = self.cluster
        (credential := c.root / f"{self.name}.credential").unlink(missing_ok=True)
        subprocess.run([BINARY, "admit", "--cluster", c.root / "cluster.toml", "--name", self.name, "--dc", self.dc, credential,
                        *(["--after-removal", str(c.removals[self.name])] if self.name in c.removals else [])], check=True, capture_output=True)

    def start(self) -> None:
        if self.running():
            return
        c = self.cluster
        seeds = [node.ip for node in c.nodes] if c.founded else [f"127.0.{dc}.1" for dc in (1, 2, 3)]
        hooks = {"LD_PRELOAD": " ".join(f"{c.root}/{name}.so" for name in c.preloads), "SLOW_SYNC": str(self.switch("delay")),
                 "WALL_STEP": str(self.switch("clock")), "FAILING_READS": f"{self.disk}.failing"}
        with open(c.out / f"{self.label}.log", "ab") as log:
            log.write(f"started as {self.name} at {c.now():.2f}\n".encode())
            log.flush()
            self.process = subprocess.Popen(
                [BINARY, "node", "--cluster", c.root / "cluster.toml", "--name", self.name, "--dc", self.dc, "--data-dir", self.disk,
                 "--credential", c.root / f"{self.name}.credential", "--peer-addr", f"{self.ip}:7000", "--http-addr", f"{self.ip}:8000",
                 "--redis-addr", f"{self.ip}:6379", *(word for ip in seeds for word in ("--seed", f"{ip}:7000")),
                 "--write-buffer-mib", "1", "--allow-faults", "--links", json.dumps(self.links(c.usual_delay)), *self.flags()],
                stdout=log, stderr=log, env=os.environ | hooks | self.environment())
        c.offered[self.slot] = True
        if self.down["t1"] < FOREVER or self.down["kind"] == "absent":
            c.close(self.down)
            self.down = c.span("down", nodes=[self.label], **{"why": "comes or goes"} if self.down["kind"] == "absent" else {})
        process, down, self.stopping = self.process, self.down, None

        def until_ready() -> None:
            while process.poll() is None and self.call("GET", "/health/ready", timeout=1)[0] != 200:
                time.sleep(0.05)
            if process.poll() is None and self.process is process and self.stopping is not process:
                c.close(down)
        threading.Thread(target=until_ready, daemon=True).start()

    def stop(self, how: int = signal.SIGKILL, wait: bool = True) -> None:
        self.stopping = self.process
        if self.down["t1"] < FOREVER:
            self.down = self.cluster.span("down", nodes=[self.label])
        self.process.send_signal(how)
        if wait:
            self.process.wait(PATIENCE)

    def retire(self) -> None:
        c = self.cluster
        self.stop()
        c.close(self.down)
        self.down, self.may_exit, c.offered[self.slot] = c.span("absent", nodes=[self.label]), False, False
        shutil.rmtree(self.disk, ignore_errors=True)
        c.nodes.remove(self)

    def exits(self, *codes: int) -> None:
        """Waits for an exit that the runbook promises."""
        c = self.cluster
        began = c.now()
        while self.running() and c.now() < began + PATIENCE:
            time.sleep(0.1)
        if self.process.poll() not in codes:
            c.trouble("did not exit as promised", f"{self.label}, running as {self.name}: {self.process.poll()} after {c.now() - began:.0f} s, for {codes}")


class Stage(rig.Cluster):
    """`offered` is shared with the clients' processes, and says at which of the `places` they may find a node."""

    node_class, usual_delay, founded = Node, 2, False
    preloads: Sequence[str] = ("unsynced", "wall_step")
    now = staticmethod(time.monotonic)

    def __init__(self, out: Path, offered: Any, addresses: Sequence[tuple[str, int]], per_dc: int, init_flags: Sequence[str]) -> None:
        super().__init__(per_dc=per_dc, init_flags=init_flags)
        self.out, self.offered, self.addresses, self.blocking = out, offered, addresses, threading.Lock()
        self.spans: list[Span] = []
        self.rounds: list[dict[str, Any]] = []
        self.places: list[Node] = []
        self.removals: dict[str, int] = {}

    def init(self, config: str) -> None:
        super().init(config)
        nft("add chain ip rig loss { type filter hook input priority 2; }")
        for source in (HERE.parent / "unsynced.c", HERE / "wall_step.c", HERE / "failing_reads.c"):
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", self.root / f"{source.stem}.so", source], check=True)
        for dc, index in self.addresses:
            self.places.append(self.node_class(self, dc, index))

    def span(self, kind: str, **about: Any) -> Span:
        """Notes that something is so from just before it begins until just after it ends."""
        self.spans.append(entry := {"kind": kind, "t0": self.now(), "t1": FOREVER} | about)
        return entry

    def close(self, entry: Span) -> None:
        entry["t1"] = min(entry["t1"], self.now())

    def ending(self, entry: Span, undo: Undo) -> Undo:
        def end() -> None:
            undo()
            self.close(entry)
        return end

    def trouble(self, what: str, detail: str) -> None:
        self.rounds[-1].setdefault("troubles", []).append([what, detail])

    def join(self, dc: str, name: str | None = None) -> Node:
        node = next(n for n in self.places if n.dc == dc and n not in self.nodes)
        taken = {n.name for n in self.nodes}
        node.name = name or next(free for n in range(1, 256) if (free := f"{dc}-{n}") not in taken)
        if not name:
            node.admit()
        self.nodes.append(node)
        node.start()
        return node

    def is_calm(self, node: Node) -> bool:
        status, a = node.call("GET", "/v1/admin/status")
        return (status == 200 and a["founded"] and {m["name"] for m in a["members"] if m["reachable"] and not m["leaving"]} == {n.name for n in self.nodes}
                and len(a["members"]) == len(self.nodes) and not any(a["backlog"][k] for k in ("catching_up", "moving_in", "moving_out", "hints")))

    def wait_for_calm(self) -> float:
        """Each node must be seen calm, before and after a repair: then a write that lost a copy has its copies again."""
        began = self.now()
        for _ in range(2):
            waiting = self.nodes
            while (waiting := [n for n in waiting if not self.is_calm(n)]) and all(n.running() for n in self.nodes) and self.now() < began + PATIENCE:
                time.sleep(0.2)
            self.nodes[0].call("POST", "/v1/admin/repair")
            time.sleep(0.7)
        if self.now() > began + PATIENCE:
            self.trouble("did not settle", str({n.label: n.call("GET", "/v1/admin/status")[1] for n in waiting[:2]})[:6000])
        return round(self.now() - began, 1)

    def order(self, node: Node, what: str, through: Iterable[Node]) -> None:
        """An operator's order, given through the first of these nodes that takes it."""
        for other in [n for n in through if n is not node] * 3:
            status, answer = other.call("POST", f"/v1/admin/members/{node.name}/{what}", timeout=5)
            if status == 200:
                if what == "remove":
                    self.removals[node.name] = answer["removal"]
                return
        sys.exit(f"set-up failed: no node took the order to {what} {node.name}")

    def in_dc(self, dc: str) -> list[Node]:
        return [n for n in self.places if n.dc == dc]

    def apart(self, side: Sequence[Node], out: bool = True, back: bool = True) -> list[Pair]:
        others = [n for n in self.places if n not in side]
        return [(a, b) for a in side for b in others] * out + [(b, a) for a in side for b in others] * back

    def block(self, pairs: Iterable[Pair], protocol: str = "meta l4proto { tcp, udp }") -> Undo:
        """Drops what the first of each pair sends to the second, until the result is called."""
        def apply() -> None:
            live = [s for s in self.spans if s["kind"] == "blocked" and s["t1"] == FOREVER and s["pairs"] and not s.get("lifted")]
            ip = {n.label: n.ip for n in self.places}
            nft("flush chain ip rig cuts;" + "".join(
                f"add rule ip rig cuts {s['protocol']} ip saddr . ip daddr {{ {', '.join(f'{ip[a]} . {ip[b]}' for a, b in s['pairs'])} }} drop;" for s in live))

        def lift() -> None:
            with self.blocking:
                entry["lifted"] = True
                apply()
                self.close(entry)
        with self.blocking:
            entry = self.span("blocked", pairs=sorted({(a.label, b.label) for a, b in pairs if a is not b}), protocol=protocol)
            apply()
            entry["sure"] = self.now()
        return lift

    def flap(self, rng: random.Random, any_cut: Callable[[random.Random], list[Pair]], shortest: float, longest: float) -> Undo:
        """One cut follows another."""
        def flap() -> None:
            for _ in range(200):
                lift = self.block(any_cut(rng))
                is_over = over.wait(rng.uniform(shortest, longest))
                lift()
                if is_over:
                    break

        def end() -> None:
            over.set()
            thread.join()
        over = threading.Event()
        (thread := threading.Thread(target=flap, daemon=True)).start()
        return end

    def lose_packets(self, percent: int) -> Undo:
        entry = self.span("slow", nodes=labels(self.places), why="lossy")
        nft(f"add rule ip rig loss ip saddr != 127.0.0.1 ip daddr != 127.0.0.1 numgen random mod 100 lt {percent} drop")
        return self.ending(entry, lambda: nft("flush chain ip rig loss"))

    def pause(self, nodes: Sequence[Node]) -> Undo:
        def send(how: int) -> None:
            for node in nodes:
                node.process.send_signal(how)
        entry = self.span("down", nodes=labels(nodes), paused=True)
        send(signal.SIGSTOP)
        return self.ending(entry, lambda: send(signal.SIGCONT))

    def terminate(self, node: Node) -> bool:
        """Whether it stopped by itself within 20 s. Otherwise it is killed."""
        node.stop(signal.SIGTERM, wait=False)
        try:
            node.process.wait(20)
        except subprocess.TimeoutExpired:
            node.stop()
            return False
        return True

    def step_clocks(self, nodes: Iterable[Node], ms: int) -> None:
        for node in nodes:
            with open(node.switch("clock"), "r+b") as file:
                file.write(struct.pack("=q", ms))

    def slow_disks(self, nodes: Sequence[Node], ms: int) -> Undo:
        def delay(ms: int) -> None:
            for node in nodes:
                node.switch("delay").write_text(str(ms))
        entry = self.span("slow", nodes=labels(nodes), disk_ms=ms)
        delay(ms)
        return self.ending(entry, lambda: delay(0))

    def slow_links(self, nodes: Iterable[Node], ms: int) -> None:
        """A node that is down comes back with the usual links. One that is paused or starved takes them when it can."""
        def shape(node: Node) -> None:
            with node.shaping:
                for _ in range(20):
                    if not node.running() or node.call("PUT", "/v1/admin/links", {"links": node.links(node.delay)})[0] == 200:
                        break
                    time.sleep(0.1)
        for node in nodes:
            node.delay = ms
            threading.Thread(target=shape, args=(node,), daemon=True).start()
