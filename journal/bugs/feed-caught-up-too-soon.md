---
topic: Wrong answers
---

# With over 48 members the feed said `caught_up` too soon, and forgot gaps

*2027-01-09. Status: fixed.*

Found by independent testing by a model, of the clients. With 51 members, 20 of 40 checkouts were unread when a page said `caught_up`. With 49, the loss of all three owners' lists gave no 410.

**Cause.** A page asks one group of 48. It took the others as drained because they had been at some earlier request, and then cleared its record of gaps.

**Fix.** A reader goes in rounds. The first page after `caught_up` asks every member where its list ends, and marks those that have moved. The round ends once each of them has been drained.

**Rejected.** Requiring all members to be drained at once: a busy cluster never is. Counting one turn of the groups as a round: an idle reader is then mostly in the middle of one.

**Cost.** One small question to each member in each round. An idle reader of 600 nodes sends 648 for each page, where it sent 48.

**Test.** `a_reader_has_not_caught_up_and_keeps_its_gaps_until_every_group_is_drained`.
