"""Rounds of faults for the search of features, on the recorder's cluster."""
import os
import random
import shutil
import subprocess
import threading
import time
from contextlib import suppress

from lib import stage
from lib.rig import BINARY, DCS, SITES, wait_for
from lib.stage import PATIENCE, labels

CRASHES = {"kill": 6, "term": 3, "pause": 6, "nap": 4, "kill dc": 2, "kill all": 1}
CUTS = {"cut": 8, "one way": 2, "isolate": 2, "bridge": 2, "split": 3, "flap": 3}
SLOW = {"slow link": 2, "slow disk": 2, "lossy": 1}
DISKS, RING = {"wipe": 2, "rollback": 2}, {"join": 2, "leave": 1, "overlap": 2, "remove dead": 1}
# What may strike together, what may strike once in a round beside that, and how many rounds have the latter.
MODES = {
    "calm": ({"nothing": 1}, {}, 0),
    "all": (CRASHES | CUTS | SLOW, DISKS | RING, 0.4),
    "crashes": (CRASHES, {}, 0),
    "cuts": ({"cut": 1}, {}, 0),
    "outages": ({"cut": 3, "kill dc": 1, "pause dc": 1}, {}, 0),
    "restarts": ({"term": 1, "kill": 1}, {}, 0),
    "links": (CUTS | SLOW | {"pause": 3}, {}, 0),
    "clocks": ({"clock step": 12, "cut": 4, "kill": 3, "pause": 2}, {}, 0),
    "disks": (CRASHES | CUTS | {"slow disk": 4}, DISKS, 0.9),
    "full": ({"nothing": 4, "kill": 1, "cut": 1}, {"fill": 1}, 1),
    "churn": (CRASHES | CUTS, RING, 0.9),
    "ring": ({"nothing": 1}, {"join": 2, "leave": 1}, 1),
    "overlaps": ({"nothing": 1}, {"overlap": 1}, 1),
    "datacenters": ({"nothing": 3, "kill": 1, "pause": 1, "cut": 1}, {"change data centers": 1}, 1),
    "sabotage": ({"nothing": 1}, {"wipe all but one": 1}, 1),  # more than the promises allow, so the judge must object
}
ONE_AT_A_TIME = {"cuts", "outages", "restarts", "full", "datacenters"}


def nothing():
    pass


class Node(stage.Node):
    def __init__(self, cluster, dc, index):
        super().__init__(cluster, dc, index)
        self.old = None
        if cluster.mode == "full":
            self.disk.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", self.disk], check=True)
            self.disk /= "data"

    def links(self, delay):
        return [{"to": dc, "delay_ms": delay, "jitter_ms": 4, "loss": 0.001} for dc in DCS if dc != self.dc]

    def keep_old_disk(self):
        self.old = f"{self.disk}.old"
        subprocess.run(["cp", "-a", "--sparse=always", self.disk, self.old], check=True)


class Cluster(stage.Stage):
    # Deadlines are told by the wall clock.
    node_class, usual_delay, now = Node, 7, staticmethod(time.time)

    def __init__(self, out, offered, addresses, options):
        super().__init__(out, offered, addresses, options.nodes // len(DCS), ["--reads", options.reads])
        self.rng, self.mode, self.is_long = random.Random(options.seed), options.mode, options.long
        self.turns_lost = []  # [node, from, until] for each rise of the metric, or each time in which it could not be read
        self.rounds.append({"faults": []})
        if self.mode == "full":  # the library that holds writes back would hide where the disk runs out
            self.preloads = ()

    def __enter__(self):
        super().__enter__()
        self.founded = True
        for node in self.places:
            threading.Thread(target=self.watch_turns, args=(node,), daemon=True).start()
        return self

    def __exit__(self, *_):
        for node in self.places if self.mode == "full" else ():
            subprocess.run(["umount", "--lazy", node.disk.parent], check=True)
        super().__exit__(False)

    def watch_turns(self, node):
        last, since = 0, self.now()
        while True:
            time.sleep(0.5)
            asked, process = self.now(), node.process
            status, text = node.call("GET", "/metrics", timeout=2) if node.running() else (0, b"")
            count = int(text.split(b"\ncartwheel_turns_lost_total ")[1].split()[0]) if status == 200 else None
            if count != last and process or count is None and self.offered[node.slot]:
                self.turns_lost.append([node.label, since, self.now()])
            last, since = count, asked

    def join(self, dc):
        """Each address keeps its name."""
        node = next(n for n in self.in_dc(dc) if n not in self.nodes)
        node.admit()
        return super().join(dc, node.label)

    def members(self, dc):
        return [n for n in self.nodes if n.dc == dc]

    def wait_until_settled(self):
        """With no order to repair."""
        began, waiting = self.now(), self.nodes
        while waiting := [n for n in waiting if not (self.is_calm(n) and (said := n.call("GET", "/v1/admin/status"))[0] == 200 and said[1]["settled"])]:
            if self.now() > began + PATIENCE:
                return self.trouble("did not settle", str(waiting[0].call("GET", "/v1/admin/status"))[-1500:])
            time.sleep(0.2)

    def strike(self, kind, node, note):
        """Begins one fault that destroys nothing, and returns what ends it."""
        rng, fellows = self.rng, [n for n in self.members(node.dc) if n.running()]
        note.append(node.label)
        if kind == "nothing":
            return nothing
        if kind in ("kill", "term"):
            node.stop() if kind == "kill" else self.terminate(node)
            return node.start
        if kind in ("kill all", "kill dc"):
            killed = self.up() if kind == "kill all" else fellows
            [n.stop(wait=False) for n in killed]
            [n.process.wait() for n in killed]
            return lambda: [n.start() for n in killed]
        if kind in ("pause", "pause dc"):
            return self.pause([node] if kind == "pause" and rng.random() < 0.75 else fellows)
        if kind == "nap":
            for _ in range(4):
                wake = self.pause([node])
                time.sleep(rng.choice([0.1, 0.3, 0.5, 1]))
                wake()
                time.sleep(0.4)
            return nothing
        if kind in ("cut", "one way"):
            inward = rng.random() < 0.5
            return self.block(self.apart(self.in_dc(node.dc), kind == "cut" or not inward, kind == "cut" or inward))
        if kind == "isolate":
            return self.block(self.apart([node]))
        if kind == "bridge":
            a, b = (self.in_dc(dc) for dc in DCS if dc != node.dc)
            return self.block([pair for x in a for y in b for pair in ((x, y), (y, x))])
        if kind == "split":
            note[1:] = labels(side := rng.sample(self.nodes, rng.randint(2, len(self.nodes) // 2)))
            return self.block(self.apart(side))
        if kind == "flap":
            any_side = lambda rng: rng.choice([[node], self.in_dc(node.dc), self.in_dc(rng.choice(DCS)), []])
            return self.flap(random.Random(rng.random()), lambda rng: self.apart(any_side(rng)), 0.1, 2.5)
        if kind == "clock step":  # of one machine, as the promises on expiry allow
            note.append(ms := rng.choice([-86400_000, -5000, 1100, 5000, 45 * 86400_000]))
            entry = self.span("clock", nodes=[node.label])
            self.step_clocks([node], ms)
            return self.ending(entry, lambda: self.step_clocks([node], 0))
        if kind == "lossy":
            return self.lose_packets(rng.choice([5, 15]))
        note[1:] = labels(several := rng.choice([[node], fellows]))
        if kind == "slow disk":
            note.append(ms := rng.choice([100, 700, 3000]))
            return self.slow_disks(several, ms)
        assert kind == "slow link", kind
        note.append(ms := rng.choice([100, 250, 400]))
        entry = self.span("slow", nodes=labels(several), why=kind)
        self.slow_links(several, ms)
        return lambda: (self.slow_links(several, self.usual_delay), entry.update(t1=self.now() + 1))

    def move(self, joining, leavers, note, gaps=(0,)):
        """Begins joins in these data centers, and leaves, in any order. Each begins while the others are under way."""
        for node in leavers:
            node.may_exit = True
        for it in self.rng.sample([*joining, *leavers], len(joining) + len(leavers)):
            entry = self.span("ring", nodes=[])
            if it in leavers:
                self.span("going", nodes=[it.label])
                self.order(it, "leave", [n for n in self.nodes if not n.may_exit])
            entry["nodes"].append((it if it in leavers else self.join(it)).label)
            note.append(f"{entry['nodes'][0]} {'leaves' if it in leavers else 'joins'} at {self.now():.1f}")
            time.sleep(self.rng.choice(gaps))

    def see_off(self):
        for node in [n for n in self.nodes if n.may_exit]:
            node.exits(0, 3)
            node.retire()

    def restore_size(self, note):
        """Once the last moves have ended, others undo them, among further faults."""
        self.see_off()
        self.wait_for_calm()
        excess = {dc: len(self.members(dc)) - self.per_dc for dc in DCS}
        joining = [dc for dc in DCS for _ in range(-excess[dc])]
        self.move(joining, [n for dc in DCS for n in self.rng.sample(self.members(dc), max(0, excess[dc]))], note)
        self.wave()
        self.see_off()

    def change_datacenter(self, *words):
        """Gives an operator's order until the command succeeds."""
        command = [BINARY, "datacenter", *words, "--yes", "--addr", f"{self.nodes[0].ip}:8000"]
        variables = os.environ | {"CARTWHEEL_ADMISSION_KEY": str(next(self.root.glob("admission-*.key")))}
        with open(self.out / "orders.log", "ab") as log:
            wait_for(" ".join(words), lambda: not subprocess.run(command, stdout=log, stderr=log, env=variables, timeout=3 * PATIENCE).returncode, 3 * PATIENCE)

    def add_datacenter(self, dc, note):
        def has_four_copies():
            status, answer = self.nodes[0].call("GET", "/v1/admin/status")
            return status == 200 and answer["replicas"] == 4
        self.change_datacenter("add", dc, "--nodes", str(self.per_dc))
        self.move([dc] * self.per_dc, [], note)
        return lambda: wait_for("the new data center counts", has_four_copies, 3 * PATIENCE)

    def retire_datacenter(self, dc):
        """Its clients are moved first, as the runbook asks."""
        for node in self.members(dc):
            node.may_exit, self.offered[node.slot] = True, False
        for kind in ("ring", "going"):
            self.span(kind, nodes=labels(self.members(dc)))
        (operator := threading.Thread(target=self.change_datacenter, args=("remove", dc), daemon=True)).start()
        return lambda: (operator.join(), self.see_off())

    def fill(self, nodes):
        entry, fillers = self.span("full", nodes=labels(nodes)), [node.disk.parent / "filler" for node in nodes]
        for path in fillers:
            with suppress(OSError), open(path, "wb", 0) as filler:
                while True:
                    filler.write(bytes(1 << 20))
        time.sleep(4)
        return self.ending(entry, lambda: [path.unlink() for path in fillers])

    def upset(self, kind, victims, note):
        """Begins one fault of a disk or change of the ring. Returns what ends it with the others, and what follows when all have ended."""
        rng, node = self.rng, victims[0]
        if kind == "wipe all but one":  # and keeps that from the judge
            for n in victims[1:]:
                n.stop()
                shutil.rmtree(n.disk)
            return lambda: [n.start() for n in self.nodes], nothing
        if kind == "fill":
            note += labels(full := rng.choice([[node], self.members(node.dc), victims[len(victims) // 3:], victims]))
            return self.fill(full), nothing
        if kind == "change data centers":  # the west and the north take each other's place
            self.span("data centers", nodes=[])
            if empty := [dc for dc in SITES if not self.members(dc)]:
                return nothing, self.add_datacenter(empty[0], note)
            note.append(older := next(n.dc for n in self.nodes if n.dc in SITES[2:]))
            return nothing, self.retire_datacenter(older)
        if kind in DISKS:
            note.append(victims.pop(0).label)
            entry = self.span("loss", nodes=[node.label])
            node.stop()
            shutil.rmtree(node.disk)
            if kind == "rollback":
                os.rename(node.old, node.disk)
            self.close(entry)
            rng.random() < 0.5 and node.start()
            return node.start, nothing
        if kind == "join":
            self.move(DCS if rng.random() < 0.5 else [node.dc], [], note)
        elif kind == "leave":
            self.move([], [node], note)
        elif kind == "overlap":
            leavers = [rng.choice(self.members(dc)) for dc in rng.sample(DCS, rng.randint(1, 2))]
            self.move(rng.sample(DCS * 2, rng.randint(1, 3)), leavers, note, gaps=(0, 0.3, 1, 2))
        else:
            assert kind == "remove dead", kind
            note.append(node.label)
            entry, *_ = [self.span(it, nodes=[node.label]) for it in ("loss", "going", "ring")]
            node.retire()
            self.close(entry)
            self.order(node, "remove", victims)
        return nothing, lambda: self.restore_size(note)

    def wave(self, major=None):
        """Up to three faults at once, and perhaps a major one. Returns what is to follow that."""
        rng, menu = self.rng, MODES[self.mode][0]
        count = 1 if self.mode in ONE_AT_A_TIME else rng.choice([1, 1, 2, 2, 3])
        kinds = [major] * bool(major) + sorted(dict.fromkeys(rng.choices(list(menu), menu.values(), k=count)), key=lambda k: k == "kill all")
        victims, undo, afterwards = rng.sample(self.nodes, len(self.nodes)), [], nothing
        if major == "rollback":
            wake = self.pause(victims[:1])
            victims[0].keep_old_disk()
            wake()
            time.sleep(rng.choice([1, 4]))
        for kind in kinds:
            self.rounds[-1]["faults"].append(note := [kind])
            if kind == major:
                step, afterwards = self.upset(kind, victims, note)
            else:
                victims = [n for n in victims if n in self.nodes and not n.may_exit]
                step = self.strike(kind, victims.pop(), note)
            note.append(f"at {self.now():.1f}")
            undo.append(step)
            time.sleep(rng.choice([0, 0.3, 0.7, 3]) * (kind != kinds[-1]))
        time.sleep(rng.choice([20, 30, 45] if self.is_long else [0.3, 1.5, 3, 5, 8, 12]))
        for step in rng.sample(undo, len(undo)):
            step()
            time.sleep(rng.uniform(0, 0.3))
        return afterwards

    def one_round(self):
        _, upsets, share = MODES[self.mode]
        major = self.rng.choices(list(upsets), upsets.values())[0] if self.rng.random() < share else None
        self.rounds.append({"faults": []})
        if major:  # one lost disk at a time, or nothing is promised
            self.wait_for_calm()
            self.span("settling")
        self.wave(major)()
        if major:
            self.wait_for_calm()
            [self.close(s) for s in self.spans if s["kind"] in ("settling", "going", "ring", "data centers")]
        for node in [n for n in self.nodes if not n.running()]:
            self.trouble("a node exited unasked", f"{node.label}: {node.process.returncode}")
            node.start()
        print(self.rounds[-1], flush=True)
        time.sleep(self.rng.choice([0.3, 1, 3, 5, 8]))
