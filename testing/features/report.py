"""Judges a record, prints the findings, and leaves the shortest histories of each kind in the file `anomalies`."""
import json
from collections import Counter

import forge
from judge import MATTERS_OF_TIME, Judge

# Kinds of finding, and their headings in docs/known-issues.md. When one is fixed, delete it here.
KNOWN = {
    "units that were taken twice have two ids, after a retried add": "Two checkouts can get one line under two ids",
    "units that were taken twice have two ids, beside units that only one take got": "Two checkouts can get one line under two ids",
}


def load(out):
    episodes = [json.loads(line) for path in sorted(out.glob("episodes*")) for line in open(path)]
    return json.load(open(out / "end")), episodes, json.load(open(out / "feed")) if (out / "feed").exists() else []


def history(judge, episode):
    ops = sorted(episode["ops"], key=lambda op: op["t0"])
    for s in judge.world.during(ops[0]["t0"] - 8, ops[-1]["t1"] + 1, "down", "blocked", "slow", "loss", "ring", "going", "clock", "full") if ops else ():
        sides = Counter(a for a, _ in s["pairs"])
        who = s.get("nodes") or f"from {sorted(a for a in sides if sides[a] == max(sides.values()))}, {len(s['pairs'])} pairs"
        yield f"  # {s['t0']:.3f} to {min(s['t1'], 9e9):.3f} {'paused' if s.get('paused') else s.get('why', s['kind'])} {who}"
    for op in ops:
        meaning = {k: op[k] for k in ("adds", "shows", "takes") if k in op}
        yield f"  {op['t0']:.3f} {op['t1']:.3f} {op['node']:9} {op.get('client', '')} {op['what']} -> {op['st']}{' DEGRADED' * bool(op['deg'])} {op['ans']} {meaning or ''}"
    for key in episode["keys"]:
        yield f"  at last {key}: {judge.end['final'][key]}"


def report(out, answers_only, new_only):
    """Gives the exit status."""
    end, episodes, jobs = load(out)
    judge = Judge(end).run(episodes, jobs)
    failing = {(topic, kind): found for (topic, kind), found in judge.findings.items()
               if not (answers_only and topic in MATTERS_OF_TIME or new_only and kind.removesuffix(", with no fault") in KNOWN)}
    with open(out / "anomalies", "w") as file:
        for (topic, kind), found in sorted(judge.findings.items()):
            for place, (episode, detail) in enumerate(sorted(found, key=lambda it: len(it[0]["ops"]) if it[0] else 0)[:12]):
                lines = [f"== {kind} ({topic}): {detail}", *(history(judge, episode) if episode else ())]
                print(*lines, sep="\n", file=file)
                if place == 0 and (topic, kind) in failing:
                    print(*(line[:400] for line in lines), sep="\n")
    print("Cases:", ", ".join(f"{topic} {count}" for topic, count in sorted(judge.cases.items())))
    for kind, count in sorted((+judge.excused).items()):
        print(f"  excused {count:5}  {kind}")
    for (topic, kind), found in sorted(judge.findings.items()):
        print(f"  {'FOUND  ' if (topic, kind) in failing else 'noted  '} {len(found):5}  {kind}")
    caught, missed = forge.trial(Judge, end, episodes, jobs)
    faults = sum(fault[0] != "nothing" for it in end["rounds"] for fault in it["faults"])
    print(f"{sum(map(len, failing.values()))} findings, in {sum(len(it['ops']) for it in episodes)} requests of {len(episodes)} stories, with {faults} faults")
    # On a busy machine, the manual may excuse every try of a kind.
    return 2 if missed > caught * answers_only else int(bool(failing))
