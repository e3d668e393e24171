---
topic: Wrong answers
summary: "its home holds it back, or else it stays and answers nil."
---

# An add that overflowed showed until it was taken back

*2027-01-09. Status: fixed.*

**Found by** a model's review of the manual against the code.

**How it showed.** `HINCRBY` got Redis's error, which says that nothing was written. Meanwhile reads showed 2⁶³−1.

**Cause.** The overflow was found only in the replicas' reports, after the add was saved.

**Fix.** The home looks for it where it looks for text, and withholds the dots. The entry refuses the add if an up-to-date read agrees. No message has changed.

**What is left.** If the home has missed the number, or only several adds together overflow, the add is saved. Only a read before every add could prevent that, and [an add must need none](add-to-text-in-a-cut.md).

**The second fix.** Such an add was at first removed again, so that it could get Redis's error. But a read may have shown it, and a crash could leave it. It now stays and answers nil, as an add beside text does.
The line shows 2⁶³−1, later adds get the error, and a decrement counts from what is shown. The code that took adds back is gone.

**Cost.** `CART.ADD` with no `ID` is now refused too. One with an `ID` is not, since the sum may have its first attempt already.

**Tests.** `an_add_that_overflows_is_refused_before_it_is_saved` fails without the first fix, and `an_add_that_overflows_and_is_saved_stays_and_is_told_no_number` without the second.
The story that demanded a refusal from a home that has missed the number now demands that the add stays.
