---
topic: Wrong answers
summary: "no deadline can list them, so each later one is void."
---

# A flag and a drop that cover a gap stop a cart from expiring

*2027-01-10. Status: fixed.*

**How it showed.** Seed 4500000201292 at `edf60a0d`. A deadline was saved on a quorum, from a read that had seen everything, and took no line.

**Cause.** A [sign](../flags-and-drops.md) runs from the start of its dot's lane. A deadline lists only signs whose every dot its read has seen, since one on an unseen dot may stand for a write that is yet to come. Here a degraded deadline had dot 2 of a lane whose first two dots never reached the row. It flagged itself, and a later renewal left a drop on it. No deadline can list either while the gap lasts, so each is void. The gap was still there at the end of the run.

**Fix.** A deadline lists a sign on the dots that it has seen, and a sign counts only on the dots that the row has, and on its own last. So a gap shakes no deadline, and a dot that turns up in it shakes the present one, as any missed write does. That costs a run for each gap under a sign, in the deadline alone. To have each sign say where it begins would cost that in the row, for good.

**To show it,** give a row one dead dot with a flag and a drop, then a line, and then a deadline. The line expires if that dot is the first of its lane, and stays if it is the third. `a_deadline_holds_although_an_earlier_ones_signs_cover_a_gap` does that.
