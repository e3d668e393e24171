---
topic: Wrong answers
---

# `can-stop` relied on full disks

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of the operator's tools.

**How it showed.** Two of a key's owners were full, and the third data center alone had the writes of its outage. `can-stop` said yes for both its nodes. Strict reads then lacked 15 of 15 saved adds, and showed 15 of 15 checked-out carts. With one full disk it also let a fellow owner stop, after which [reads of carts in use failed](full-owner-fails-reads.md).

**Cause.** `judge` counted a full owner's vote, and yet dropped the debts to it as if it were down.

**Fix.** A full owner's vote counts only if the owners that stop store nothing either. Debts count to every owner that may answer a read.

**Cost.** A rolling restart waits at the fellow owners of a full node until that has room or is stopped.

**Test.** `a_full_owner_stands_in_only_for_another_that_is_full` and `a_holder_waits_for_full_owners_that_would_answer_without_its_writes`. Both failed before the fix.
