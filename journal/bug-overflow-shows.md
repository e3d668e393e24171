# An add that overflowed showed until it was taken back

*2027-01-09. Status: mostly fixed.*

**Found by** a model's review of the manual against the code.

**How it showed.** `HINCRBY` got Redis's error, which says that nothing was written. Meanwhile reads showed 2⁶³−1.

**Cause.** The overflow was found only in the replicas' reports, after the add was saved.

**Fix.** The home looks for it where it looks for text, and withholds the dots. The entry refuses the add if an up-to-date read agrees. No message has changed.

**What is left.** If the home has missed the number, or only several adds together overflow, the add is saved and taken back as before. Only a read before every add could prevent that, and [an add must need none](bug-add-to-text-in-a-cut.md).

**Cost.** `CART.ADD` with no `ID` is now refused too. One with an `ID` is not, since the sum may have its first attempt already.

**Tests.** `an_add_that_overflows_is_refused_before_it_is_saved` fails without the fix. `an_add_that_overflows_a_number_which_its_home_has_missed_is_not_saved` is expected to fail.
