---
topic: Testing
summary: "copies that wait in the channel brought records along at a heal, so stories now let a cut be noticed first."
---

# Making the stories of records need their rules again

*2027-01-08. Status: most of these rules went with [receipts](receipts.md). It follows [honest stories](honest-stories.md).*

**Problem.** On the new data path, `scripts/planted-bugs` missed 15 bugs of the files `marks.toml` to `saving.toml`. Twelve are caught again, and three are marked `uncaught`. None was deleted.

**The main cause.** A copy for a node that is not yet silent waits in the channel, and brings its idempotency record at the heal. So a story that wrote just after a cut never had a row without its record.
Such stories now make another write first, and wait until the cut is noticed.

| Bug | What catches it now |
|---|---|
| `a-row-does-not-wait-for-stranded-records`, `a-settled-record-stays-behind-its-row`, `one-dot-stands-for-a-record` | The same stories, with the cut noticed first. The last no longer demands that a Store is among what it holds, since there may be none |
| `a-hint-does-not-wait-for-the-owners-to-be-heard` | A new story, in which the stand-in is heard before the owners. It bit only once both sides had noticed the cut |
| `an-ousted-process-leaves-its-records-dormant` | A new story on three nodes. On nine the two owners are the small side, and their record is never dormant |
| `a-node-that-hears-nobody-forgets-that-its-links-are-slow` | A new story with two links that slow down suddenly. Cuts of 10 to 18 s of steadily slow links went the same way with and without the rule |
| `missed-news-costs-a-comparison` | The same story, told also with 10 s away. With 4.5 s the news still came by another way, and with 6.5 s it did not |
| `no-merkle-repair`, `a-row-outruns-very-many-records` | The same stories, with pulls `also` taken out. The new `a-pulled-row-outruns-very-many-records` covers the pulls' own rule |
| `a-write-waits-for-its-look-without-end` | The same story, with a hurried read's own limit `also` taken out |
| `a-previous-owner-counts-as-an-owner-that-reads-will-ask`, `a-record-is-safe-before-a-holder-has-its-aliases` | Other stories that were there already |

## Not caught

- `repairs-do-not-take-turns`. With pulls taken out, the script would call it caught. That is chance: the story then fails under 6 of 12 shifts with the bug, and under 4 without it.
- `a-small-side-settles-its-records`. The record still reaches the new owners with its row, for a reason that was not found. Five stories fail with this bug, but they test its `also` places.
- `one-message-brings-back-every-owner`. Reads go by the channel's verdict now. No story of rejoins or blips fails with it.
