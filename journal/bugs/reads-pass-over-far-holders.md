---
topic: Wrong answers
summary: "one slow answer earns a wait."
---

# A read passes over holders behind a full link

*2027-01-10. Status: fixed.*

**Found by** random search, in seed 79003944.

## Cause

The reader and both holders of a degraded write were on two sides of a link with a round trip of 2.5 s, which dropped half of its datagrams. The reader knew of both holders, and took both for silent.

That is not [the link that drops everything](../slow-or-cut.md#what-no-store-can-do). One holder had answered 1.1 s before the read, and the other 1.7 s before, each after nearly 4 s.
But the channel believes the shortest of its last four round trips, and a new session on that link had given too few. It still went by 1.1 ms, and so called a peer silent 1.6 s after each answer.

## Options

| | Result |
|---|---|
| The channel presumes any slow answer's round trip, as it does a slow pong's | A peer that was paused and then dies is found silent late, which delays writes and fails a test. Fewer relapses also mean less strain: pings across a thin link rose by a quarter |
| **Only a read waits, and only for a holder** | The read of that seed waits 2.3 s, and finds the write |

A holder whose last answer was slow is awaited for 1.6 s and twice as long as that took, which is the patience that the channel would have had with four such answers.

## Cost

If a holder dies just after a slow answer, reads that need it wait up to 22 s, where they waited 1.6 s. One that may be degraded gives up after 8.8 s.

## Tests

`a_read_waits_for_holders_whose_one_answer_was_very_slow` has a planted bug. The simulator's judge is unchanged: it excuses no miss for a full link.
