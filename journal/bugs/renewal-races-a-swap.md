---
topic: Wrong answers
---

# A renewal that raced with an edit left its cart no deadline

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of recent fixes.

**How it showed.** A cart with a mug was renewed while another request added a pen and removed the mug. It was never empty, yet 60 of 80 such carts were left with no deadline, and none on 0.2.0. So it was if the retry of an add with `expires_in` raced with the removal of its line. No fault was needed.

**Cause.** A deadline [flagged](../flags-and-drops.md) itself if all the lines that its read had shown were gone when it was saved. The cart may have been emptied meanwhile, and a later add beyond a cut must then not expire. The rule did not look for other lines.

**Fix.** It does so only if its replicas show no other line of a cart that it is for. If they show one, the request counts as made at that moment, and whatever removes that line finds the deadline.
A replica that knows the home's line to be gone always says so, so two owners that each missed one removal still show an empty cart.

**Not built.** Keeping the flag, and giving the deadline again. A flag covers its lane's earlier dots, the pen's among them, so the cart's deadlines would stay shaken.

**Cost.** None.

**Tests.** `a_renewal_holds_although_the_only_line_that_it_saw_is_swapped_for_another` fails without the fix. `a_renewal_whose_cart_is_emptied_before_it_is_saved_takes_no_later_add_beyond_a_cut` guards what the rule is for. Both try every choice of owners for each write.
