"""Judges one key's history twice: by the documents, with their exceptions, and by the requirements' own words.

It never opens a context: a write saw what its read returned. A finding names the promises that it breaks. One that names no D promise is
allowed by the documents. One that is `unavoidable` still breaks the requirements' words, and is left out only of the third verdict, which is named A0.
"""
import itertools
import math
from collections import Counter, defaultdict

from shoppers import LONG_NAME, UNIT
from world import HEARD_WITHIN, NEWS_WITHIN, VOTES_WITHIN

END, READS_FIRST, LATE = 1e15, ("HDEL", "DEL", "negative HINCRBY"), 2.25

NOT_WRITTEN = ("full", "unsent")
WORKINGS = {"key", "op", "saved tries", "saved", "clean", "undead", "in doubt", "record lost", "is fresh", "edits", "retried later"}


def sets_in(quantity, listed):
    return listed or [quantity % UNIT] * bool(quantity % UNIT)


def alone(line):
    return "." in line


def how(r):
    return ("HINCRBY's reply" if "only" in r else "HGETALL" if r["degraded"] is None else "a degraded read" if r["degraded"]
            else "a strict read" if r.get("strict") else "a read not flagged degraded")


class Put:
    """One add or set, with the writes that surely replace it and those that may. `late` ones can only have done so after their client gave up."""

    def __init__(self, write, line, amount):
        self.write, self.line, self.amount, self.killers, self.threats, self.late = write, line, amount, [], [], []
        self.threatened, self.missed_by = math.inf, []

    def threaten(self, w):
        self.threats.append(w)
        self.threatened = min(self.threatened, w["t0"])

    def copies(self, r):
        """Attempts that were saved, and not degraded, share a replica. At the end all have met."""
        tries = [t for t in self.write["tries"] if t[3] not in NOT_WRITTEN]
        if len(tries) == 1 or r["t0"] == END:
            return 1
        met = sum(t[3] == "ok" and t[4] is False and t[2] < r["t0"] and not self.write.get("in doubt") for t in tries)
        return sum(t[1] < r["t1"] for t in tries) - max(0, met - 1)


class Key:
    def __init__(self, key, events, end, world):
        self.key, self.events, self.end, self.world = key, events, end, world
        self.found, self.judged, self.last_moment = [], Counter(), max((e["t1"] for e in events), default=0)
        self.writes = sorted((e for e in events if e["op"] == "write"), key=lambda e: e["t0"])
        self.reads = [e for e in events if e["op"] == "read" and e["result"] == "ok"]

    def flag(self, promises, what, *about, age=0, unavoidable=False):
        promises += " A0" * (not unavoidable or "D" in promises)
        summary = lambda e: {k: f"{len(v)} lines" if k in ("saw", "sets") and len(v) > 6 else v for k, v in e.items() if k not in WORKINGS} if isinstance(e, dict) else e
        self.found.append((promises, what, str((self.key, *map(summary, about)))[:6000], age))

    def count(self, promises, n=1):
        for promise in promises.split():
            self.judged[promise] += n

    def judge(self):
        for e in self.events:
            self.count("D9")
            if e.get("result") in ("bad", "full") or any(t[3] == "bad" or t[3] == "full" and self.key[0] != "f" for t in e.get("tries", ())):
                self.flag("D9 B3" if e["op"] == "write" else "D9", "a good request was called wrong", e)
            # Otherwise a store could reach the third verdict by refusing or flagging every read.
            if e["op"] == "read" and (e.get("degraded") or e["result"] == "refused") and self.world.is_whole(e["t0"], e["t1"]):
                self.flag("", "a read" + " of all three owners" * (e.get("r") == 3) + " was refused or degraded while nothing was wrong", e)
        homes = self.end["final"][self.key]
        self.count("D25 B8 B16 B19")
        if len({name.split("-")[0] for name in homes}) != 3:
            self.flag("B16", "a key lacks an owner in each data center", homes)
        if any(copy != next(iter(homes.values())) for copy in homes.values()):
            self.flag("D25 B8 B19", "the owners differ at the end", homes)
        last = {"op": "read", "result": "ok", "node": None, "t0": END, "t1": END, "degraded": False} | self.end["last"][self.key]
        if self.key[0] in "qp":
            [self.quiet_read(r) for r in self.reads + [last]]
        else:
            [self.answers(w) for w in self.writes]
            self.relate()
            [self.read(r) for r in self.reads + [last]]
            self.key[0] == "l" and self.lowerings(last)
            self.key[0] == "f" and self.full_cart()
        return self.found, self.judged

    def quiet_read(self, r):
        """Every owner held this key before the first fault. Only an old or empty disk, or a new owner, can say anything else."""
        self.count("D27 D24 B7 B21 B22")
        if r["items"] != self.end["quiet"][self.key]:
            spans = {"two owners lost their disks": self.world.losses, "two owners were declared dead": self.world.undead_pairs, "three mirrors joined": self.world.joins}
            why = next((why for why, some in spans.items() for s in some if len(s["nodes"]) > 1 and s["t0"] < r["t1"] and r["t0"] < s["t1"] + 30), None)
            mug = "mug" in r["items"]
            # Two owners that were declared dead cannot know it while everybody who does is away.
            is_allowed = why == "two owners were declared dead" and r["degraded"] is not False and not self.world.all_in_reach(r["t0"] - VOTES_WITHIN, r["t1"])
            self.flag(("" if is_allowed else "D27 " + "D24 " * (mug and r["degraded"] is False)) + "B21 B22 " + ("B7" if mug else "B5"),
                      f"{how(r)} of a key that every owner had held " + ("shows what was deleted" if mug else "is empty") + f", after {why}" * bool(why), r)

    def answers(self, w):
        """Refusals, and the time that answers took."""
        world, command = self.world, w.get("command")
        for node, t0, t1, result, *_ in w["tries"]:
            reach = world.reach(node, t0, t1)
            if len(reach) < w.get("w", 2):
                continue
            settled = world.reach(node, t0 - HEARD_WITHIN, t1)
            if result in ("ok", "refused", "full"):
                self.count("B3 B13 B17" + " D5 D10 D33" * (len(settled) >= w.get("w", 2)) + " B4" * (dc_away := len({n.split("-")[0] for n in reach}) < 3))
            if result == "refused":
                excused = command in READS_FIRST or len(settled) < w.get("w", 2)
                why = f"{command} refused" if command in READS_FIRST else "a write refused within a second of a heal or a start," if excused else "a write refused"
                self.flag("D5 " * (not excused) + "B3 B13" + " B4" * dc_away, f"{why} with W nodes in reach", sorted(reach), t0, w,
                          unavoidable=command in READS_FIRST and self.may_lack_a_copy(command, settled, t0, t1))
            elif result == "full":
                self.flag("B3", "an add to a full cart refused with W nodes in reach", unavoidable=True)
            healthy = settled - world.hit(t0 - HEARD_WITHIN, t1, "slow")
            if w.get("got nil") and node in healthy and not world.during(t0, t1, "stall"):
                self.flag("B21", "HINCRBY's reply has no quantity", sorted(healthy), t0, w, unavoidable=self.may_lack_a_copy("negative HINCRBY", healthy, t0, t1) or not healthy & set(self.end["final"][self.key]))
            if command in (None, "HINCRBY") and node in healthy and len(healthy) >= w.get("w", 2) and not world.during(t0, t1, "stall") and (result == "ok" or t1 - t0 > LATE):
                self.count("D6")
                t1 - t0 > LATE and self.flag("D6", "a write took over 2 s with W healthy nodes in reach", sorted(healthy), t0, w, age=t1 - t0)

    def may_lack_a_copy(self, command, reach, t0, t1):
        """A removal needs some owner's copy. A lowering needs one that has caught up, for its reply."""
        world = self.world
        fit = reach - (world.behind(t0, t1) if command == "negative HINCRBY" else set())
        if world.all_in_reach(t0 - VOTES_WITHIN, t1):
            return False
        if world.during(t0 - 30, t1, "join", "going", "undead", "loss"):
            return True
        # Only the owners at the end are known. If a data center's members have changed since, any of those that it had may have been its owner.
        dc = lambda node: node.split("-")[0]
        changed = {dc(node) for node in world.hit(t1, self.last_moment, "join", "going", "undead")}
        unsure = changed & {dc(node) for node in world.nodes - world.hit(t0, t1, "absent") - fit}
        return all(dc(owner) in unsure or owner not in fit and dc(owner) not in changed for owner in self.end["final"][self.key])

    def is_hidden(self, w, r):
        """The one excuse for not knowing of a saved write: no copy may have been in reach, or the news of it may still have been on its way."""
        tries = [t for t in w["saved tries"] if t[2] < r["t0"]]
        return self.world.lately_hidden(tries, r) and (r.get("degraded") or not self.is_on_an_owner_in_reach(tries, r["node"], r["t0"], r["t1"]))

    def could_not_replace(self, command, w):
        """The command's own read could not know of this write, or of one of several attempts at it."""
        r, tries = command | {"node": command["tries"][0][0]}, [t for t in w["tries"] if t[3] not in NOT_WRITTEN]
        return self.is_hidden(w, r) or len(tries) > 1 and any(self.world.lately_hidden([t], r) for t in tries)

    def is_on_an_owner_in_reach(self, tries, node, t0, t1):
        """The write's coordinator could reach an owner that was not slow, and this node has been able to reach that owner for a second."""
        world = self.world
        if world.during(min(t[1] for t in tries), self.last_moment, "join", "going", "undead", "loss"):  # the owners at the end may not be the owners then
            return False
        owners = set(self.end["final"][self.key]) & world.reach(node, t0 - HEARD_WITHIN, t1)
        return any(owners & world.reach(t[0], t[1] - NEWS_WITHIN, t[2]) - world.hit(t[1] - NEWS_WITHIN, t[2], "slow") for t in tries)

    def relate(self):
        """Works out what each write surely replaced, and what it may have."""
        world, victims = self.world, {}
        self.adds, self.sets, self.refused_whole = defaultdict(list), defaultdict(dict), {}
        for w in self.writes:
            # A write that ended just before two disks were lost may have had no other copy.
            saved = w["saved tries"] = [t for t in w["tries"] if t[3] == "ok" and not any(len(s["nodes"]) > 1 and s["t0"] - 3 < t[2] and t[1] < s["t1"] for s in world.losses)]
            w["saved"], w["clean"] = min((t[2] for t in saved), default=math.inf), min((t[2] for t in saved if t[4] is False), default=math.inf)
            # Limit 3: owners that were declared dead may have been its only holders.
            w["undead"] = [s for s in world.undead_pairs if any(s["t0"] - 3 < t[2] and t[1] < s["t1"] and world.holders(*t[:3]) >= set(s["nodes"]) for t in saved)]
            w["in doubt"] = w["undead"] or len(saved) < sum(t[3] == "ok" for t in w["tries"])
            w["record lost"] = len(w["tries"]) > 1 and any(t[1] < s["t1"] and s["t0"] < t[2] + 30 and (t[3] != "ok" or len(s["nodes"]) > 1) for t in w["tries"] if t[3] not in NOT_WRITTEN for s in world.losses)
            if all(t[3] in NOT_WRITTEN for t in w["tries"]):
                self.refused_whole |= dict.fromkeys(w.get("adds", ()) if any(t[3] == "full" for t in w["tries"]) else (), w)
                continue
            for line, q in w.get("adds", {}).items():
                self.adds[line].append(Put(w, line, q))
            for line, value in w.get("sets", {}).items():
                self.sets[line][value] = Put(w, line, value)
        self.lines = set(self.adds) | set(self.sets)
        for w in (w for w in self.writes if any(t[3] not in NOT_WRITTEN for t in w["tries"])):
            mine = victims[w["id"]] = set()
            for line, (q, listed) in w.get("saw", {}).items():
                began, ended, degraded = w.get("basis") or (0, w["t1"], True)
                is_fresh = degraded is False and not any(s["t0"] < ended and began < s["t1"] for s in world.undead_pairs)
                shown = [self.sets[line][v] for v in sets_in(q, listed) if v in self.sets[line]] + (self.adds[line] if q >= UNIT and alone(line) else [])
                for p in shown:  # and its ancestors
                    mine |= {p} | {a for a in victims.get(p.write["id"], ()) if a.line == line or self.key[0] == "o"}
                mine |= {p for p in self.puts(line) if is_fresh and p.write["clean"] < began}
                for p in self.puts(line):
                    unseen = q < UNIT if p.amount >= UNIT else listed is not None or p.amount > q % UNIT
                    if p in shown or not unseen and p.write["t0"] < ended:
                        p.threaten(w)
            for line in self.lines if w.get("blind") == "*" else self.lines & {w.get("blind")}:
                for p in (p for p in self.puts(line) if p.write is not w):
                    p.threaten(w) if p.write["t0"] < w["t1"] else w["tries"][0][3] == "unknown" and p.late.append(w)
                    if p.write["saved"] < w["t0"] and w["saved"] < END:  # its own read should have seen this, but cannot say if it was degraded
                        mine.add(p) if p.write["clean"] < w["t0"] and world.is_whole(w["t0"], w["t1"]) else p.missed_by.append(w)
            for p in mine:
                p.killers.append(w)
        # Outside these times, a read that lacks a line is right to.
        self.owed = [(line, min(p.write["t0"] for p in self.puts(line)), max(p.threatened for p in self.puts(line))) for line in self.lines]
        self.several = {w["id"] for w in self.writes if len(w.get("adds", ())) + len(w.get("saw", ())) + ("blind" in w and "adds" in w) > 1 and self.key[0] != "o"}
        self.telling = [p for line in self.lines if alone(line) for p in self.adds[line] if any(w["id"] in self.several for w in p.threats)]

    def puts(self, line):
        return self.adds[line] + list(self.sets[line].values())

    def reason(self, w, r, evident):
        """Why the documents require this read to reflect this write, if they do."""
        if r["t0"] == END:
            return "saved" if w["saved"] < END else "seen" if w["id"] in evident else None
        if r["is fresh"] and not any(r["t0"] < s["t1"] for s in w["undead"]) and w["clean"] < r["t0"]:
            return "saved"
        return "token" if r["degraded"] is False and r.get("after") == w["id"] else "seen" if w["id"] in evident else None

    def read(self, r):
        world, items, final, seen_here = self.world, r["items"], r["t0"] == END, set()
        about = {k: v for k, v in r.items() if k not in ("items", "listed", "taken")}
        from_the_dead = not final and any(r["node"] in s["nodes"] and s["t0"] < r["t1"] and r["t0"] < s["t1"] for s in world.undead_pairs)
        beside_the_dead = not final and any(s["t0"] < r["t1"] and r["t0"] < s["t1"] and len(world.reach(r["node"], r["t0"], r["t0"] + 0.001)) == 1 for s in world.undead_pairs)
        r["is fresh"] = not from_the_dead and (r["degraded"] is False or r["degraded"] is None and "only" not in r and world.is_whole(r["t0"], r["t1"]))
        shown = {line: sets_in(q, r.get("listed", {}).get(line)) for line, q in items.items()}
        evident = {self.sets[line][v].write["id"] for line, values in shown.items() for v in values if v in self.sets[line]} | {
            self.adds[line][0].write["id"] for line, q in items.items() if q >= UNIT and alone(line) and self.adds[line]}
        reason, showing = lambda w: self.reason(w, r, evident), set(evident)
        for p in self.telling if "only" not in r else ():  # its absence shows the one write that can have removed it
            if p.threatened < r["t1"] and p.line not in items and sum(w["t0"] < r["t1"] for w in p.threats + p.late) == 1 and reason(p.write) == "saved":
                evident.add(p.threats[0]["id"])
        killer = lambda p: next(filter(reason, p.killers), None)
        is_safe = lambda p: p.threatened >= r["t1"] and not r.get("partial")
        is_late = lambda p: any(w["t0"] < r["t1"] for w in p.late) and not (alone(p.line) and p.amount >= UNIT and self.end["last"][self.key]["items"].get(p.line, 0) >= UNIT)
        is_split = lambda p: any(world.lately_hidden([t], r) for t in p.write["tries"] if t[1] < r["t1"] and t[3] not in NOT_WRITTEN)  # some attempt may be out of reach
        fresh = "D12" if r["degraded"] is False else "D16"

        def note(promises, what, *more, age=0, unavoidable=False):
            what += ", through a member that is cut off with two owners declared dead" * (beside_the_dead and "D12" in promises)
            if (what, unavoidable) not in seen_here or final:
                seen_here.add((what, unavoidable))
                self.flag(promises, what, *more, about, age=age, unavoidable=unavoidable)

        def allowed(promises, verb, w, *more, is_excused=False):
            """The documents allow this answer. The requirements do not."""
            tries = [t for t in w["saved tries"] if t[2] < r["t0"]]
            kind = "not degraded" if w["clean"] < r["t0"] else "by a Redis command" if tries[0][4] is None else "degraded"
            where = "two owners declared dead" if from_the_dead or any(r["t0"] < s["t1"] for s in w["undead"]) else world.describe(tries, r)
            # A write that was not degraded is on W owners, so a read that cannot be flagged could have failed instead of missing it.
            could_fail = kind == "not degraded" and "only" not in r and not r["degraded"] and where != "two owners declared dead"
            note(promises, f"{verb}: {how(r)}; write {kind}; {where}", *more, w, age=r["t0"] - w["saved"],
                 unavoidable=is_excused or not could_fail and self.is_hidden(w, r))

        def missing(p):
            w, why = p.write, reason(p.write)
            if not is_safe(p):
                return
            if why and is_late(p):
                final and note("B2 B14 B21", "a command that had timed out removed a later saved write", p.line, w, p.late[-1])
            elif why == "seen":
                note("D20 B21", "part of a request shows without the rest" + ", for good" * final, p.line, w)
            elif final and why:
                edited = any(p.line in other.get("edits", ()) or self.key[0] == "o" and other.get("basis") for other in self.writes)
                cut = any(w["saved"] - 0.1 < t < w["saved"] + 1 for t in world.power_cuts)
                note("D2 B2 B14" + " D1 B1" * cut + " D17 B6 B18" * edited + " D21" * (self.key[0] == "o") + " D18" * (p.amount < UNIT), "a saved write is lost", p.line, w)
            elif why:
                note(("D14" if why == "token" else fresh) + " B5 B21", f"{how(r)} is stale" + " despite its token" * (why == "token"), p.line, w, age=r["t0"] - w["saved"])
            elif w["saved"] < r["t0"] and not is_late(p):
                allowed("B5 B21", "misses a saved write", w, p.line)

        def present(p):
            w, retried = killer(p), len(p.write["tries"]) > 1
            if w and p.copies(r) == 1:
                if p.write["record lost"]:
                    note("B7 B21", "a retry brought a removed item back" + " for good" * final + ", after a disk was lost", p.line, p.write, w)
                elif reason(w) == "seen" and w["id"] not in showing:
                    note("D20 B21", "part of a request shows without the rest" + ", for good" * final, p.line, p.write, w)
                elif reason(w) == "seen":
                    note("D20 D17 B6 B21", "a write shows beside what it replaced" + ", for good" * final, p.line, p.write, w)
                else:
                    note("D24 B7 B21 " + ("D17 B6" if final else "D14" if reason(w) == "token" else fresh) + " D30" * retried + " D19" * (self.key[0] == "l"),
                         "a removed item is back for good" if final else f"{how(r)} shows a removed item that it must not", p.line, p.write, w, age=0 if final else r["t0"] - w["saved"])
            elif w:
                note("B7 B21", f"{how(r)} shows a removed item again, because its add was retried", p.line, p.write, w, age=max(0, r["t0"] - max(t[2] for t in p.write["tries"] if t[1] < r["t1"])),
                     unavoidable=is_split(p))
            elif w := next((w for w in p.killers if w["saved"] < r["t0"]), None):
                if p.copies(r) == 1:
                    allowed("B7 B21", "shows a removed item", w, p.line, p.write)
                else:  # it may be the other attempt that shows
                    allowed("B7 B21", "shows a removed item whose add was retried", w, p.line, p.write, is_excused=r["degraded"] and is_split(p))
            elif final and p.missed_by:
                w = p.missed_by[-1]
                note("B7 B21" if w["command"] != "HSET" else "B21", f"an answered {w['command']} left for good what was saved before it began, with "
                     + ("every node up and in reach" if world.all_in_reach(w["t0"], w["t1"]) else "some node away"), p.line, p.write, w, age=w["t0"] - p.write["saved"],
                     unavoidable=all(self.could_not_replace(w, p.write) for w in p.missed_by))

        def doubled(p, q):
            if sum(t[3] not in NOT_WRITTEN for t in p.write["tries"]) == 1:
                note("D18 B21", "a write counts twice", p.line, q, p.write)
            elif p.write["record lost"]:
                note("B21", "a retried write counts twice" + " for good" * final + ", after a disk was lost", p.line, q, p.write)
            else:
                note("D29 B21", "a retried write counts twice" + (" for good" if final else " after its attempts met"), p.line, q, p.write)

        if final:
            for p in (p for line in self.lines for p in self.puts(line)):
                w, retried = p.write, len(p.write["tries"]) > 1
                if w["saved"] < END and is_safe(p):
                    self.count("B2 B14 B17" + " D2" * (not is_late(p)) + " D21 B18" * (self.key[0] == "o") + " D18" * (p.amount < UNIT or not alone(p.line)) + " D29" * retried
                               + " D1 B1" * any(w["saved"] < t < w["saved"] + 1 for t in world.power_cuts))
                if killer(p):
                    self.count("D17 D24 B6 B7" + " D30" * retried + " D19" * (self.key[0] == "l"))
        else:
            self.count("D15 B5 B21" + f" {fresh}" * r["is fresh"] + " D13" * bool(r.get("strict")) + " D14" * bool(r.get("after")) + " D32" * ("only" in r))
            self.count("D20", bool(evident & self.several))
        if r.get("strict") and r["degraded"]:
            note("D13", "a strict read is degraded")
        for line in [r["only"]] if "only" in r else {line for line, since, until in self.owed if since < r["t1"] <= until} | set(items):
            q, values, known = items.get(line, 0), shown.get(line, ()), self.sets[line]
            if values and max(values) != q % UNIT:
                note("D18 B21", "a line shows other than its largest set", line, q, values)
            for value in set(values):
                p = known.get(value)
                if not p or p.write["t0"] > r["t1"]:
                    summed = any((a + b) % UNIT == value for a, b in itertools.combinations_with_replacement(known, 2))
                    note("D18 B21" if summed else "D15 B21", "sets added up" if summed else "a read shows what nobody wrote", line, q)
                elif values.count(value) > p.copies(r):
                    doubled(p, values)
                else:
                    present(p)
            for value, p in known.items():
                if value not in values and ("listed" in r or value > q % UNIT):
                    missing(p)
            units, possible = q - q % UNIT, [p for p in self.adds[line] if p.write["t0"] < r["t1"]]
            if units and not possible:
                note("D8 D9 B21" if line in self.refused_whole else "D15 B21", "a write that was refused as too large shows" if line in self.refused_whole else "a read shows what nobody wrote", line, q)
            elif alone(line) and possible:
                p = possible[0]
                if units % p.amount or units > p.amount * p.copies(r):
                    doubled(p, q)
                elif units:
                    present(p)
                    units > p.amount and note("D29 " * self.must_count_once(r, [p]) + "B21", f"{how(r)} counts a retried add twice before its attempts have met", line, q, p.write, age=max(0, r["t0"] - p.write["tries"][-1][2]))
                else:
                    missing(p)
            elif possible:
                owed = [p for p in possible if is_safe(p) and not is_late(p)]
                least, most = sum(p.amount for p in owed if reason(p.write)), sum(p.amount * (p.copies(r) - bool(killer(p))) for p in possible)
                if most < units <= most + sum(p.amount * len(p.write["tries"]) for p in possible if p.write["record lost"]):
                    note("B21", "a retried write counts twice" + " for good" * final + ", after a disk was lost", line, units, most)
                elif units > most:
                    note(("D32" if "only" in r else "D18 D24" if final else fresh if r["is fresh"] else "D15") + " B21", "a shared line shows too much" + ", for good" * final, line, units, most)
                elif units < least and units < sum(p.amount for p in owed if reason(p.write) not in (None, "seen")):
                    note(("D18 D2 B2 B14" if final else f"{fresh} B5") + " B21" + " D19" * (self.key[0] == "l"), "a shared line shows too little" + ", for good" * final, line, units, least)
                elif units < least:
                    note("D20 B21", "part of a request shows without the rest" + ", for good" * final, line, units, least)
                elif units < sum(p.amount for p in owed if p.write["saved"] < r["t0"] or p.write["id"] == r.get("by")):
                    earlier = [p.write for p in owed if p.write["saved"] < r["t0"] and not reason(p.write)]
                    in_reach = sum(p.amount for p in owed if p.write["id"] == r.get("by") or p.write["saved"] < r["t0"] and not self.is_hidden(p.write, r))
                    if "only" in r:
                        note("B5 B21", "HINCRBY's reply is short of the saved adds, with " + ("every node up and in reach" if world.all_in_reach(r["t0"], r["t1"]) else "some node away"), line, units,
                             unavoidable=units >= in_reach)
                    elif len(earlier) == 1:
                        allowed("B5 B21", "misses a saved write", earlier[0], line)
                    else:
                        note("B5 B21", f"{how(r)} is short of the saved adds to a shared line", line, units, in_reach, unavoidable=units >= in_reach)
                elif units > sum(p.amount for p in possible if not killer(p) or p.copies(r) > 1):
                    note("D29 " * self.must_count_once(r, possible) + "B21", f"{how(r)} counts a retried add twice before its attempts have met", line, units)

    def lowerings(self, last):
        """Each takes one unit off. A line that nobody removed must fall short by as many as were saved."""
        by_line = defaultdict(list)
        [by_line[w["lowers"]].append(w) for w in self.writes if "lowers" in w and w["tries"][0][3] not in NOT_WRITTEN]
        for r in self.reads + [last]:
            for line, taken in r.get("taken", {}).items():
                if taken > sum(w["t0"] < r["t1"] for w in by_line[line]):
                    self.flag("D19 B21", "a line was lowered by more than was asked", line, taken, r)
        for line, lowerings in by_line.items():
            adds, saved = self.adds[line], sorted((w for w in lowerings if w["saved"] < END), key=lambda w: w["t1"])
            if not saved or any(p.threats or p.write["saved"] == math.inf for p in adds) or any(line in w.get("edits", ()) for w in self.writes):
                continue
            if any(w["reply"] <= 0 for w in saved) and any(w.get("edits") is not None for w in self.writes):  # a clear may have seen the negative value
                continue
            self.count("D19 B14", len(saved))
            taken = last["taken"].get(line, 0)
            for _ in range(taken, len(saved)):
                self.flag("D19 B2 B14 B21", "a saved lowering is lost", line, taken, saved)

    def must_count_once(self, r, puts):
        """The documents promise it of a read that is not degraded, unless a disk was lost between a first attempt and that read."""
        began = min(p.write["t0"] for p in puts)
        return r["is fresh"] and not any(began < s["t1"] and s["t0"] < r["t1"] for s in self.world.losses)

    def full_cart(self):
        for w in self.writes:
            for n, (node, t0, t1, result, *_) in enumerate(w["tries"]):
                if result != "full":
                    continue
                self.count("D8")
                is_whole, earlier = self.world.is_whole(t0, t1), w["tries"][:n]
                most = sum(p.write["t0"] < t1 and not (is_whole and p.copies({"t0": t0, "t1": t1}) == 1 and any(k["clean"] < t0 for k in p.killers)) for adds in self.adds.values() for p in adds)
                if (most + len(w.get("adds", ()))) * (LONG_NAME + 40) <= self.end["max_cart_bytes"]:
                    self.flag("D8 B3", "a write was refused as too large though its cart was not full", most, w)
                if any(t[3] == "ok" for t in earlier) or any(r["t1"] < t0 and set(w.get("adds", ())) & set(r["items"]) for r in self.reads):
                    self.flag("D8 " * (not w["record lost"]) + "B3 B21", "the retry of a stored write was refused as too large" + ", after a disk was lost" * w["record lost"], w)
                elif n == len(w["tries"]) - 1 and any(set(w.get("adds", ())) & set(r["items"]) for r in self.reads):
                    self.flag("B21", "a retry was refused as too large, and its first attempt then appeared", w, unavoidable=True)
