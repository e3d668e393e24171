---
topic: Carts and causality
summary: "carts of any size were served by storing their fields beside the row."
---

# Carts of any size, with their fields stored beside the row

*2027-01-04. Status: superseded by [the cart's size limit](cart-limit.md). The code was last at `0442714`, in
`causal/src/detached.rs` and `protocol/src/store/labels.rs`.*

**Decision.** A cart stayed one row however large it grew. Once the row held 64 KiB of names and values, new dots were
*detached*: the row recorded only whether they were live. Their *labels* (the field's name and value) were stored beside
the row, one disk entry each, with an index by field.

## The problem

The contract then said that no size could refuse a write. So a cart could reach any size, and anyone with an API token
could make one. In version 0.1, each write decoded, merged, encoded, hashed and stored the whole
[row](words.md#causality) on the node's only thread. Twelve clients adding to a cart of 50 MB got writes to
*other* carts refused. At 7 MB a cart's context no longer fitted in a request, so the cart could not be cleared. Carts
over 16 MiB were copied between replicas in pages, but past 64 MiB no reply to a read could hold one, which we had
documented as an exception.

## Options

Only the last was built. The others failed on paper.

| Option | Verdict |
|---|---|
| Do a heavy key's work on another thread | That frees the thread and nothing else. Each add would still put 50 MB into the log that every other write's fsync waits for, and the row would still cross a link as one message. |
| Split the cart into segments, by a number in the dot | Each segment would be a bounded row of its own. But a write that spans segments is no longer one merge. Repair would deliver its halves separately, a read would have to pin every segment, a clear would rewrite them all in one batch, and removing a [retried write](twins.md) would have to cross segments. A field could be in any segment, so `HGET` would read them all. |
| Split it into segments by a trie on the field's hash | A field is then in one of four segments. But a write of a thousand fields rewrites some nine hundred segments, which is 36 MB for a cart of 200 MB. |
| **One row of dots, with the labels beside it** | Chosen. Riak's bigsets similarly keep a clock beside their elements. |

Runs with no labels join up, so a million adds formed one run. The row was still the only thing that was merged, hashed
and compared, and so the only place where a write took effect. Writes stayed atomic at no cost, because a label never
changes, and means nothing until the row refers to it. A replica that was behind stored labels a chunk at a time, and
then merged the row in one step. A clear changed only the row, and a background sweep deleted the labels later.

We expected that a replica would have to hold a snapshot for as long as a read lasted, but it did not. The reader said
which labels it had, and the replica sent more of those that its *current* row needed. The chunk that completed them
also carried that row. So the answer reflected one moment, and the replica remembered nothing. To stop writers from
outrunning a reader for ever, chunks grew with the amount written since the read began.

The issuer decided whether a dot was detached, and recorded that in the top bit of its lane. If replicas had decided by
size, two with different writes would have detached different dots, and their hashes would never have matched.

## What it cost

These figures are from the nodes' own counters, with three nodes and requests sent to an owner. Bytes are the cluster's
total for one command, and the disk writes whole pages.

| | 50,000 names of 1,000 bytes: before | After | A million short names: before | After |
|---|--:|--:|--:|--:|
| `HINCRBY`: bytes written to disk | 150,900,000 | 197,000 | 36,800,000 | 319,000 |
| `HDEL` of one field: bytes written to disk | 150,900,000 | 200,000 | 36,800,000 | 325,000 |
| `HINCRBY`: bytes sent between nodes that agree | 586 | 520 | 488 | 526 |
| Data that one step of a node handles | 50 MB | 64 KiB, and a chunk of 256 KiB | 12 MB | 104 KiB, and a chunk |
| A `set` with the cart's context | HTTP error 413 | saved | HTTP error 413 | saved |

Before, a replica that differed by one add sent its whole row when it acknowledged an `HINCRBY`. Afterwards it sent only
that field and the dead dots.

An ordinary cart had no detached dots, and paid only for a test of its last run's lane. Reading the whole of a large
cart became slower, since it went a chunk at a time with the node's other work in between.

## The HTTP and Redis front ends

Assembling a cart, writing it out and checking its context all take time in proportion to its size. So they ran on two
threads of low priority, one of them reserved for carts up to 8 MiB so that those never waited behind a huge one. The
node's thread was given only the part of a context that the changes named.

A context must name every field, or a `remove` would need a read. So it had no size limit, and any fixed limit on a
request would have been a size at which a cart could not be edited. A long context therefore began with its own length,
signed. A server that found that signature in the first 8 MiB of a request accepted the rest.

## Wrong guesses

- **That an index which is only ever appended to would be best.** With a key for each field and dot, a write needs no
  read first. But a field that is set often leaves a trail of deleted keys, which every lookup must scan. One entry for
  each field, read and rewritten, has no such trail.
- **That only live dots need labels.** [Superseded dots](assignments.md) do too, because a context has to know which
  field they belonged to.
- **That the two copies of a retried write could be superseded together, as in a small cart.** That needs the field's
  name, which a detached dot lacks, and a blank label would have let the other copy come back to life. So the alias
  between the two stayed, and made the live copy count for nothing.
- **That the sweep could be left to delete a discarded row's labels.** A [reverted](incarnations.md) node may have
  issued a dot twice, and the sweep kept any label whose dot was live again.
- **That it was harmless to guess a read's size in several steps.** Each step queued for memory afresh as the newest
  request, which buried honest clients behind clients that never read their replies. That test timed out in 3 runs of 8.
  Once we ranked requests by when their connection had first begun to wait, 8 of 8 passed.
- **That a salvage could just forget each dot whose label it had lost.** That showed half a write, and one damaged disk
  was enough. [Such a row was then set aside](lost-labels.md).

## What still grew

- Each field that was set or removed between two surviving fields added two runs, of about two bytes each, to the row.
  If that happened to every second field of a million, each request for the cart handled a row of 2 MB. Splitting the
  row itself would have brought back all the trouble of segments.
- `HINCRBY`'s reply handled one field whole, however many concurrent values it had. The field with the empty name was
  never detached.
- A Redis command had room for only 8 MiB of context, though `HSET`, `HDEL` and `DEL` need none.
