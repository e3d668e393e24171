---
topic: Wrong answers
---

# `HGETALL` showed an edit without the request that it built on

*2027-01-10. Status: fixed.*

**Found by** black-box testing by a model, of the data path.

**How it showed.** With no fault, and one data center 80 ms from the others, about 4% of a busy cart's reads showed a second edit beside what the first had removed. Release 0.3.0 did not.

**Cause.** A read that needs no context showed its entry's row as that was when the votes came, if it had all that they had. But it could also have gained an edit whose cause was saved after the voters had answered.

**Fix.** It shows the merge of the votes and of the entry's copy as it asked. The present row is used only if a voter has sent the same.

**Test.** `a_read_that_only_shows_has_no_edit_that_its_entry_got_after_the_votes`

**Cost.** A cart that is written in two data centers during a read costs that read a merge and an encoding. If each copy has receipts that the other lacks, it takes the general path, as in 0.3.0.
