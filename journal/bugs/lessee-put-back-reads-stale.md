---
topic: Wrong answers
summary: "questions to the timekeeper go on the channel."
---

# A lessee that was put back by 26 ms read stale

*2027-01-08. Status: fixed.*

## How it showed

One story of leases [failed under one seed of 41](../stories-that-lost-their-bugs.md#found-on-the-way), with no bug planted.

## Cause

A holder confirms a write only after a question to its timekeeper, so that the next answer's envelope shows a revert. But envelopes allow for loss and reordering. If a question of the lost past had been dropped, the first after the revert
had its number, and passed for it. By the time of the answer, further questions had used up the number that it echoed.

## Options

| Option | Verdict |
|---|---|
| Answer no question that has been overtaken | Not built. Questions that are lost after the revert use up the numbers too |
| The timekeeper remembers each holder's last question | Not built. It must then put them in order, which is what the channel does |
| **Ask on the channel** | Chosen. It takes the frames of one history only, so a reverted holder gets no answer. The question's own resend is deleted |

A lost question now waits for the channel's probe, where it waited 20 ms. Neither that nor the processor time was measured. If the session also ended in the lost past, only the envelopes are left, as before.

## Tests

`a_holder_that_is_put_back_to_before_a_lost_question_shows_the_write_that_it_confirmed` read stale before the fix.

## The same story with quorum reads

It read stale too, and was for a while told with leases only. We suspected pairs, which had just landed. The trace showed the reverted node answering without sending a packet, for a read with `r: 0`.
The story had named no `r`, and the simulator passed its zero on, which the API refuses. So it was a read of one copy, and never a quorum read.

The simulator now gives such a read the cluster's R, as a client's gets. The story is told both ways again, unchanged, and passes. Some fifteen other stories, most of them in `holes.rs`, had the same slip and pass with R = 2.
