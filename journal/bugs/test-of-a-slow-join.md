---
topic: Tests and examples
summary: "its joiner never got the slow pace."
---

# A test of backups waited for a move that was already over

*2027-01-08. Status: fixed.*

**Decision.** The test's joiner is slow from its start, and has more to fetch than it can in two minutes. The test also checks that the move has outlasted the backup. The store was right.

## The problem

`a_backup_taken_with_a_node_dead_and_the_ring_changing_restores_into_a_smaller_cluster` failed once, after waiting 120 s. Its error was lost among the logs, so what follows is inferred from those and from six traced runs.

It set a pace of 8 KiB a second, then restarted one node and started another. That order lasts only until a node restarts, so neither had it. This did not matter while senders pushed rows. Since [pulls](../pulls.md), the receiver sets the pace, and the move was over in a moment.

The test looked for the move in the overview, which waits 2.4 s for a node that has just died. So it had one look at once, and the next after 2.5 s. Since [joins wait](../waiting-moves.md), the ring changes some tenths of a second after the joiner starts.
One traced run in six missed with its first look, and was saved because its joiner had waited for the dead node. In the failed run the joiner's last record went out just as that node died, so nothing held the move up.

## Options

| Option | Verdict |
|---|---|
| Give the order again after the join | The move may be over by then |
| Accept a move that has happened | The backup would not be of a changing ring |
| **Start the joiner at the slow pace, with 6 MB in the cluster** | Chosen |

## The same kind elsewhere

We ran the tests of real processes eight at a time on four cores that compilers were also using, which is over twice what the suite does.

| Found | Cause | Cure |
|---|---|---|
| A backup lacked a live node, in 1 run of 20 | A node that takes over 350 ms to cut its disk makes no copy, as documented. Six tests assumed that none would | They take the backup again, for that reason only, and still demand exactly the expected nodes |
| The scenario of churn had 523 cold carts in doubt | Its load generator took 2 s of silence for a death, and sent adds again with no idempotency key | It sends none again while it loads those carts |

`scripts/test` now ends with the reason for each failure.

## Wrong guesses

That skipped hints or the lent cap had emptied the backlog. Every traced run had over 300 hints, for the dead node.

That overload would show it. Eighteen runs on crowded cores all passed.
