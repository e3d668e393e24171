---
topic: Wrong answers
summary: "its claim stood, and a checkout finished it."
---

# A merge that "moved nothing" moved the lines

*2027-01-10. Status: fixed.*

**How it showed.** Black-box testing of checkouts cut a data center off under strict merges. Of about 100 that were refused, 6 or 7 were finished by the guest's next checkout.

**Cause.** The claim was accepted on the large side, and the failure of its withdrawal was ignored.

**Fix.** Once a claim may be accepted, a refusal stands only if the withdrawal is on a majority, and a read after it shows that nobody has set out to finish the merge. Otherwise the merge is half done.

**Cost.** One more read for a merge that is refused after its claim, as for a full cart.

**Tests.** `a_strict_merge_that_is_cut_off_has_moved_nothing_if_it_says_so`, `a_merge_that_another_has_finished_does_not_say_that_it_moved_nothing`. The households check that no unit is in a cart to which only refused merges lead.
