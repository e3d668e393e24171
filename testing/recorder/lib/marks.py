"""Judges the history of a key to which each add brought a mark of its own."""
import math
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from itertools import combinations


@dataclass
class Request:
    kind: str  # "add", "remove" of one mark, "take" of those that it answers with, or "read".
    node: str
    start: float
    marks: list[int] = field(default_factory=list)
    end: float = math.inf  # When it succeeded.
    due: float = math.inf  # From when every read must reflect it.
    said: object = None


def judge(history: list[Request], is_list: bool) -> Iterator[tuple[str, Request]]:
    """A list has its latest push first."""
    adds = {request.marks[0]: request for request in history if request.kind == "add"}
    removals = [request for request in history if request.kind in ("remove", "take")]
    first_unknown_take = min((it.start for it in removals if it.kind == "take" and it.end == math.inf), default=math.inf)
    orders: set[tuple[int, int]] = set()
    for read in history:
        if read.kind not in ("read", "take") or read.end == math.inf:
            continue
        shown = set(read.marks)
        if len(shown) < len(read.marks):
            yield "an add shows twice", read
        if any(mark not in adds or adds[mark].start > read.end for mark in shown):
            yield "something shows that nobody added", read
            continue
        if any(it.due < read.start and shown.intersection(it.marks) for it in removals):
            yield "something that was removed came back", read
        due = {mark for mark, add in adds.items() if add.due < read.start}
        lost = due.difference(shown, *(it.marks for it in removals if it.start < read.end))
        if read.kind == "read" and lost and read.end < first_unknown_take:
            yield "a saved add is lost", read
        pairs = set(combinations(read.marks, 2)) if is_list else set()
        if any((right, left) in orders or adds[left].end < adds[right].start for left, right in pairs):
            yield "a list is out of order", read
        orders |= pairs


def forgeries(history: list[Request], is_list: bool) -> Iterator[tuple[str, list[Request]]]:
    """Histories with a wrong last read, and what the judge should say of each."""
    *earlier, last = history
    removed = [mark for it in earlier if it.kind in ("remove", "take") and it.due < last.start for mark in it.marks]
    for what, marks in {
        "an add shows twice": last.marks * 2,
        "something shows that nobody added": [*last.marks, -1],
        "something that was removed came back": last.marks + removed[:1],
        "a saved add is lost": last.marks[1:],
        "a list is out of order": last.marks[::-1] if is_list else last.marks,
    }.items():
        yield what, [*earlier, replace(last, marks=marks)]
