---
topic: Wrong answers
summary: "an old row gets the lowest epitaph, and its entries' order decides."
---

# The feed called an expiry from before the upgrade a delete

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of the feed's fixes.

**How it showed.** Carts expired under 0.2.0. After the upgrade, a `DEL` of the empty key, or a keyed merge from it, made `delete` the last word: 12 of 12 each. So did an `EXPIRE` of it.

**Cause.** The feed goes by a row's epitaph, and an old sweep left none. A `DEL` ended that sweep's only mark, so the row said that no deadline had ever taken a line, and outranked the entry.
A keyed merge leaves three dead dots, which passed for removed lines.

**Fix.** A row outranks an expiry that has no epitaph only if its own names a deadline. Otherwise the entries' order decides, as in 0.2.0.
From level 13, the first change to a row with an old sweep's mark saves the lowest epitaph, 1, which says only that such a sweep came last. Any line or real epitaph outranks it. While a row stays so, a copy lists no end for it.

**What failed.** Leaving out the field of moves changed nothing, since such a merge writes none. Release 0.3.0 knew a merge's receipt by the shape of its dots, and only while the row had the mark, so a `DEL` and then a merge still gave `delete`.
An epitaph for "expired in the first millisecond" would outrank the one for "no deadline has taken a line", which a copy that has only a write's mark may not have heard of.

**What is left.** What 0.2.0 has listed is told as listed. Its sweeps saved no epitaph, so a returning owner could give an old expiry last. No node sweeps so any more, and the test of that has gone.

**Cost.** Such a row grows by what any expired key has.

**Tests.** `an_expiry_from_before_an_upgrade_stays_one_if_its_empty_key_is_deleted` and `an_expiry_from_before_an_upgrade_stays_one_if_its_empty_key_is_merged_from` fail without the fix.
