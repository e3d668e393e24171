# The feed called an expiry from before the upgrade a delete

*2027-01-09. Status: mostly fixed.*

**Found by** independent testing by a model, of the feed's fixes.

**How it showed.** Carts expired under 0.2.0. After the upgrade, a `DEL` of the empty key, or a keyed merge from it, made `delete` the last word: 12 of 12 each. So did an `EXPIRE` of it.

**Cause.** The feed goes by a row's epitaph, and an old sweep left none. A `DEL` ended that sweep's only mark, so the row said that no deadline had ever taken a line, and outranked the entry.
A keyed merge leaves three dead dots, which passed for removed lines.

**Fix.** A row outranks an expiry that has no epitaph only if its own names a deadline. Otherwise the entries' order decides, as in 0.2.0. On a row that an old sweep has emptied, dead dots in the shape of a merge's receipt are no news.

**What failed.** Leaving out the field of moves changed nothing, since such a merge writes none. Knowing a receipt by the gap in its lane missed the default terms, which leave none. They look like three removed units, so the rule is kept to old rows.

**What is left.** A `DEL` and then a keyed merge still give `delete`. Until the upgrade is finished a read gives no epitaph, so a returning owner can give an old expiry last. What 0.2.0 has listed wrongly is told as listed.

**Cost.** None measured.

**Tests.** `an_expiry_from_before_an_upgrade_stays_one_if_its_empty_key_is_deleted` and `an_expiry_from_before_an_upgrade_stays_one_if_its_empty_key_is_merged_from` fail without the fix.
`an_owner_that_missed_a_second_cart_tells_no_old_expiry_last_before_an_upgrade_is_finished` is expected to fail.
