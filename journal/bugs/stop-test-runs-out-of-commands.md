---
topic: Tests and examples
---

# The test of a stopping node could run out of commands

*2027-01-09. Status: fixed.*

**Found by** a run of the test suite.

**How it showed.** `a_node_that_is_told_to_stop_answers_every_command_that_it_began` failed once with "it must have been busy to the end". Thirty runs on busy cores did not.

**Cause.** Its sender had ten million commands, and had written them all before the node closed. We presume that a node on an idle core gets through so many, since it runs them as few jobs. That was not measured.

**Fix.** The sender never ends, so the node is always busy to the end.

**Test.** The same one.
