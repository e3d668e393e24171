---
topic: Wrong answers
---

# `CLIENT KILL` left a transaction half done

*2027-01-10. Status: fixed.*

**Found by** black-box testing by a model, of clients and connectors.

**How it showed.** Of 80 moves and renames that were killed within 80 ms, 29 to 43 left the line in both keys. A connection that was displaced at `--max-connections` did the same.

**Cause.** The table of connections closed one by dropping its task, and the wait for such commands is inside that task.

**Fix.** The table has one way to close a connection. If a command is between two keys, that shuts the socket and lets the task finish those commands alone. A merge counts as one: a second tester left 11 of 60 for the sweep to finish.

**Test.** `a_move_is_not_split_by_client_kill`, `a_merge_is_not_split_by_client_kill`

**Cost.** Such a connection keeps its descriptor and memory for the rest of one command.
