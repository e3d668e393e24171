---
topic: Hangs, crashes and refusals
---

# One owner holds up a leave, or a new data center

*2027-01-09. Status: open.*

**Found by** independent testing by a model, of the core and of the operator's tools.

**How it showed.** With one of six disks full, another node handed over its partitions, and was still leaving after 50 s, with 36 hints. It is the same if that owner is dead. With one of six nodes dead or paused, a fourth data center was still filling after a minute, where it takes 10 s. Nothing was lost.

**Causes.** A hint is dropped only once every owner has it, and a full owner takes none. A new owner votes only once it has synced with every other owner, or with a cover, and the new data center counts only once all its nodes vote. The second is from reading `readiness/rule.rs` and `is_ready_for_step`.

**Why it is open.** No fix was tried. A leaver would have to pass its hints to another fallback, and a fourth owner would need new grounds to vote. Those are the rules that keep saved writes and strict reads safe, and the waits cost only time.

**Tests,** expected to fail. `a_node_that_holds_a_hint_for_a_full_owner_leaves`, `a_data_center_is_added_while_one_node_is_down`. Each also shows that the change ends once the owner is mended.

**Not the same.** A leave that once hung in a test of backups was [the test's mistake](tests-took-names-for-mirrors.md#a-fourth-test).
