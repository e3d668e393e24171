---
topic: Hangs, crashes and refusals
---

# The Kubernetes stop hook waited 30 s, and not an hour

*2027-01-10. Status: fixed.*

**Found by** black-box testing by a model, from public reports about other systems.

**How it showed.** With tokens, `/health/stoppable?wait=true` was closed unanswered at `--client-timeout`. The pod was then stopped while it was needed, and a read failed.

**Cause.** A connection with no token has a deadline, which ran even while the node owed it an answer.

**Fix.** That deadline stands while an HTTP request is with the node, and its client has not closed.

**Test.** `a_stop_hook_outlasts_the_timeout_for_strangers`

**Cost.** Strangers can keep their 2,048 places for as long as a node cannot stop. A newcomer displaces them as before.
