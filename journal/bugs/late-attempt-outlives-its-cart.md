---
topic: Wrong answers
summary: "a stalled attempt amended its stamp."
---

# A retried add outlived its cart

*2027-01-09. Status: one cause is fixed.*

Found by the search of every feature on real nodes, on a starved machine.

**How it showed.** A keyed add went through two nodes, 1.5 s before its cart's deadline. One answered, and the other's client gave up. The line never expired.

**Cause**, from reading the code, since the run cannot be repeated. Both attempts have the same dots. The stalled one reached its replicas after the deadline, so its review moved the line to a new cart.

**Fix.** A review leaves a stamp that is from before the deadline, if a replica had the line already.

**Cost.** No round and no byte.

**Test.** `a_late_attempt_does_not_bring_back_the_line_that_its_retry_added_in_time`.
