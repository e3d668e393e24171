---
topic: Testing
---

# Tests that ask for less at level 13

*2027-01-10. Status: open.*

A model that had written none of the changes read the replaced tests, and ran none. These ask for less than before, although no promise that they test was withdrawn.

| Test | What it no longer demands | What would restore it |
|---|---|---|
| The feed's story of a lagging owner, in `store/feed/stories.rs` | That it tells `delete` for a second cart that was made and emptied with no epitaph, as at level 12. By reading, that now gives `Unlisted` | The old input beside the new |
| Four planted bugs of `merges.toml` | `a-clear-counts-as-a-missed-removal`, `an-expiry-counts-as-a-missed-removal`, `only-the-home-looks-for-a-merge` and `a-removal-has-no-date` went with the corrections. Their rules remain, and protect lines beside nodes on 0.3.0 | Stories with a merge that 0.3.0 left open |
| The search of households | Exact carts 60 s after settling. It waits 90 s, since the sweep leaves a stopped merge alone for a minute | A sweep that finishes merges sooner |
| The README's list of known issues | Entries on delays, load, operating and security, which it now only links to | Nothing: the README is meant to be short |

Two more were mended. The stories of turns took `NeedsARead` in every story, and now do only with a renewal. And one of them had stopped racing after its owner's pull, and now runs both ways.

The fall in writes saved on thin links [was mostly luck](overloads-that-end.md#tests-that-changed), and a test demands one again.

It did not judge the planted bugs that were given other places or stories.
