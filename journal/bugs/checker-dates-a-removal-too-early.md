---
topic: Tests and examples
---

# The checker called a stranded write a stale read

*2027-01-09. Status: fixed.*

**Found by** a run of the test suite.

**How it showed.** `nodes_that_lack_the_key_follow_only_signed_orders_under_load` reported a stale read in about 3 runs of 500.

**Cause.** The test removes a node that runs. That node goes on confirming `w=1` writes until it hears of its removal, and those are stranded. The harness recorded the loss of its disk at one moment, before them. The checker also called an add that was lost for good a stale read.

**Fix.** The loss is a span that ends as the process exits, and a lost add is reported as lost. The stranding itself is not fixed: a removed node hands nothing over.

**Test.** `a_node_that_is_removed_while_it_runs_is_one_lost_disk_until_it_exits`, `a_later_add_does_not_make_a_lost_one_pass_for_a_stale_read`
