---
topic: Wrong answers
---

# A stopping node left pipelined transactions unanswered

*2027-01-10. Status: fixed.*

**Found by** black-box testing by a model, of clients and connectors.

**How it showed.** After SIGTERM the node exited in the middle of 18 of 20 pipelines. Their clients sent them again, and about 1,500 of 8,000 adds counted twice.

**Cause.** A stopping node refused commands only as their key's turn came. Those on different keys had passed that at once, and then waited for memory or a script's thread.

**Fix.** No wait is asked about any longer. When the time is up, every command that has not yet given the node a write is dropped where it stands, and answered `-UNAVAILABLE`. Its connection counts writes, so that holds for waits that nobody has thought of.

A second tester then cut 95 of 200 pipelines that waited for one busy key: to ask for a turn counts as a write. Dropping those would leave each hold to lapse. So they go on, are refused where they would be confirmed, and hand their turn on.

**Test.** `a_node_that_stops_answers_the_transactions_that_still_wait_for_memory`, `a_node_that_stops_answers_the_commands_that_are_in_line_for_a_busy_key`

**Cost.** A read that is still under way 4 s into a stop now fails, where it had 5 s more.
