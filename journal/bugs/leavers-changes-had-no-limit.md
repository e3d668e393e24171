---
topic: Bounds
---

# The changes that leavers passed on had no limit in bytes

*2027-01-09. Status: fixed.*

Found by a model's review of [the fix that added them](feed-lost-changes-with-nodes.md). Neither the feed's 2 GiB nor `cartwheel_feed_bytes` counted them.

**Cause.** They are filed apart from the list, by their first time, so that they are erased no later than before. Only that time ended them.

**Fix.** Their bytes take up places in the list, and they are filed by stretches of 32 MiB of it, and then by time. A trim drops the stretches before the list's start, and the old part of each other one.

**Cost.** Up to 64 MiB beyond the limit, and up to 66 deletions of ranges at each trim. Large bequests now push out the heir's oldest changes, which readers see as a gap.
A leave is no faster: it still takes a round trip and a sync for each 64 KiB.

**Test.** `a_leavers_changes_count_as_bytes_of_the_list_and_go_with_it_or_by_their_age`.
