---
topic: Wrong answers
---

# `can-stop` took silence for yes, and a new disk for the old one

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of the operator's tools.

**How it showed.** After an outage, `can-stop --wait` was rightly waiting for the holders of degraded writes. A pause or a flap of 3 s made it say yes. So did replacing their backer's disk. Once they had stopped, 10 to 22 of 30 carts read stale, strictly.

**Cause.** A node that gave no answer owed nothing. And debts named their backer, but not its run, which reads do compare.

**Fix.** Debts name the run. A silent node can stop only once most members have had no answer from it for 60 s. It is then down, and its writes are out of reach whether or not it stops. Never saying yes was rejected, since a rolling restart of 600 nodes would hang at the one that is always dead.

**Cost.** `can-stop --wait` takes over a minute for a node that has just died.

**Test.** `a_silent_node_can_stop_only_once_most_members_find_it_down`, which failed before the fix, `a_backer_that_has_restarted_may_be_on_another_disk` and `a_holder_names_the_run_of_its_backer_and_most_members_find_a_dead_one_down`.
