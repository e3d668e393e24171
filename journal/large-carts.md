# A large cart keeps its dots in its row, and its fields beside it

*2027-01-04. Status: superseded by [A cart has a size limit, and one form](cart-limit.md). The code was last at `0442714`.*

**A cart stays one row, however large. Once that row has 64 KiB of names and values, new dots are *detached*: the row says only whether
they are live, and their labels lie beside it, one disk entry each, with an index by field.** The rules are at the top of `causal/src/detached.rs` and
`protocol/src/store/labels.rs`. This supersedes the paging of carts over 16 MiB in [bugs.md](bugs.md).

## The problem

No size may refuse a write, so a cart can reach any size, and anyone with a token can make one. In 0.1 each write decoded, merged, encoded, hashed and stored
the whole row on the node's only thread. Twelve clients adding to a cart of 50 MB had writes to *other* carts refused. At 7 MB a cart's context no longer fitted
a request, so it could not be cleared. Past 64 MiB no reply between nodes could hold it, which we had written down as an exception.

## Options

Only the last was built. The others failed on paper, for the reasons given.

- *Do a heavy key's work on another thread.* That frees the thread and nothing else. Each add still puts 50 MB into the log that every other write's fsync waits
  for, and the row still has to cross a link in one message.
- *Segments, by a number in the dot.* The issuer moves on when its segment is full, and each segment is a row of its own for the Merkle tree. Everything is
  bounded, but a write that spans segments is no longer one merge. Repair would bring its halves separately, a read would have to pin every segment, a clear would
  rewrite them all in one batch, and twins in different segments would need their deaths carried across. One field could be in any segment, so `HGET` reads them all.
- *Segments, by a trie on the field's hash.* A field is then in one of four. But a write of a thousand fields rewrites some nine hundred segments: 36 MB at 200 MB.
- **One row of dots, with the labels beside it** (chosen), as Riak's bigsets have a clock beside their elements. Runs with no labels join up, so a million adds are
  one run. The row is still the one thing that is merged, hashed and compared, and so the one place where a write takes effect.

The last keeps writes whole for nothing, because a label never changes and means nothing until the row calls for it. A replica that is behind stores labels a load
at a time and then merges the row in one step. A clear changes only the row, and a sweep deletes the labels later.

**No pins.** We expected to have to hold a snapshot on the replica while a read lasts. Instead the reader says which labels it has, and the replica sends more of
those that its *present* row needs. The load that completes them brings that row. So the answer is one moment's, and the replica remembers nothing. Writers could
outrun such a reader for ever, so loads grow with what has been written since it began.

**The dot says whether it is detached**, in the top bit of its lane, and the issuer decides. Had replicas decided by size, two with different writes would strip
different dots and never hash alike.

## What it costs

Three nodes, through an owner, from the nodes' own counters. Bytes are the cluster's total for one command. The disk writes whole pages.

| | 50,000 names of 1,000 bytes: before | After | A million short names: before | After |
|---|--:|--:|--:|--:|
| `HINCRBY`: written to disk | 150,900,000 | 197,000 | 36,800,000 | 319,000 |
| `HDEL` of one field: written | 150,900,000 | 200,000 | 36,800,000 | 325,000 |
| `HINCRBY`: sent between nodes that agree | 586 | 520 | 488 | 526 |
| Row that one step of a node handles | 50 MB | 64 KiB, and a load of 256 KiB | 12 MB | 104 KiB, and a load |
| A `set` with the cart's context | 413 | saved | 413 | saved |

Before, a replica that differed by one add sent its whole row with the acknowledgement of an `HINCRBY`. Now it sends that field and the dead dots.

An ordinary cart has no detached dot, and pays a test of its last run's lane. A read of a whole large cart is slower than it was, since it goes a load at a time
with the node's other work in between: that is the trade.

## The doors

Putting a cart together, writing it out and checking its context take time in proportion to it, so they are done on two threads of low priority: one for carts up
to 8 MiB, so that those never wait behind a huge one. The node is given only the part of a context that the changes name.

A context must name every field, or a `remove` would need a read. So it has no bound, and any fixed limit on a request is a size at which a cart cannot be edited.
A long context therefore begins with its own length, signed. A server that finds that in the first 8 MiB takes in the rest, and nobody else can make it.

## Wrong guesses

- *An index that is only ever written,* with a key for each field and dot, needs no read before a write. But a field that is set often leaves a trail of deleted
  keys for every look-up to scan. One entry for each field, read and rewritten, has none.
- *Only live dots need labels.* Superseded ones do too: a context has to know which field's ancestors they are.
- *Twins can be superseded together, as in a small cart.* That takes the field's name, which a stripped row lacks, and a blank label would have let the attached
  twin come back to life. Such an alias now stays, and makes the live twin count for nothing.
- *The sweep can be left to delete a discarded row's labels.* A reverted node may have issued a dot twice, and the sweep keeps any label whose dot is live again.
- *Guessing a read's size in several steps is harmless.* Each step queued for memory afresh as the newest request, and buried honest clients behind ones that never
  read: 3 runs in 8 of that test timed out. The newest is now that of the connection that first waited last, and 8 of 8 pass.

## What still grows

- **Holes.** Each field that is set or removed between two that stay adds two runs, of about two bytes each, to the row. After that has happened to every other
  field of a million, each request for that cart handles a row of 2 MB. Cutting the row itself up would bring back all the trouble of segments.
- **One field** is handled whole by `HINCRBY`'s report, however many concurrent values it has. The field with the empty name is never detached.
- A Redis command has room for 8 MiB of context. `HSET`, `HDEL` and `DEL` need none.

## Half a write, after damage

Salvage at first forgot each detached dot whose label it had lost, and kept the rest of the row. That showed half a write, and one damaged disk was enough.
[Such a row is now set aside](lost-labels.md).
