# The feed calls an expiry from before the upgrade a delete

*2027-01-09. Status: open.*

**Found by** independent testing by a model, of the feed's fixes.

**How it showed.** Carts expired under 0.2.0. After the upgrade, a `DEL` of the empty key, or a keyed merge from it, made `delete` the last word: 12 of 12 each.

**Cause.** By reading: the feed now goes by a row's epitaph, and an old sweep left none. So any later change to that row passes for an emptying.

**Fix.** None yet. The epitaph stays, since the bugs that it cured needed no upgrade.

**Cost.** None.

**Test.** None yet.
