---
topic: Wrong answers
summary: "it now remembers its writes, and merges them into its reads."
---

# One Redis connection can lose its own order

*2027-01-05. Status: fixed. [Notes of dots](../own-writes-when-full.md) have replaced the filters and the closing.*

## How it showed

A connection's first write is saved on fallbacks. Its next command on that key reads the owners, misses the write, and so does not replace it.
`HINCRBY`, `DEL` leaves the item, and `HSET tv 5`, `HSET tv 2` leaves 5, for good.

## Cause

A connection remembered nothing of its earlier writes, so a later command's read need not include them. A write that was not degraded was missed too, by a read that was.

## Fix

A connection keeps the delta of each write that it has saved, and merges its deltas into every read of that key, and into the quantity that an add is told: `api/src/own_writes.rs`.
So it waits for nobody, and works when every copy is out of reach. If the merged cart may have expired, the read counts as degraded, since only owners can tell.

The memory is bounded, and nothing is forgotten without a trace.

- Of more than 8 KiB for one key, only the dots are kept. A read that lacks them is degraded, and no write is built on it.
- Beyond 1 MiB, the oldest keys move to a Bloom filter. A write to a key in the filter needs a read that is not degraded, or the vote of an owner that had confirmed the forgotten writes. If it has neither, it makes a strict read. If that fails, so does the write, and the connection is closed, since its filter would never clear.
- Keys with degraded writes go last, and to a second filter, since even a strict read may miss those. That closes the connection at its next lull, unless it uses only `CART.*`, which have tokens.
- Adds come before order. So a transaction of adds and `EXPIRE` goes ahead in any case, and a forgotten deadline that is later than its own may win.

A merge of a guest's cart is refused if the guest's owners lack a write of its connection.

## Tests

- `a_connections_del_removes_what_it_has_just_added`
- `hset_replaces_its_connections_value_when_every_owner_has_gone_out_of_reach`
- `no_write_is_built_on_a_read_that_lacks_a_write_too_large_to_remember`
- `a_connection_that_has_forgotten_a_write_refuses_to_overtake_it_and_is_closed`
- `hset_is_saved_in_an_outage_on_a_connection_that_has_written_many_keys`
- `only_an_owner_that_confirmed_a_forgotten_write_can_stand_in_for_a_quorum`

## Cost

- Each Redis write costs a copy of its delta and a place in a table, and each read a look there. All connections together keep up to a quarter of `--client-buffer-mib` more, and then 10 KiB each.
- A pooled connection that has written many thousands of keys has a full filter. If no owner of a key in reach can vote, its first `HSET` or `DEL` of that key fails, and the client must reconnect. So it does if that owner
  has missed any write that the connection has forgotten, and thousands of such writes have been. Over days, with one node or another always down, that comes to be true of more and more owners.
- On the small side of a cut every write is degraded, so a connection is closed after every 2,000 keys or so. `a_connection_may_write_any_number_of_keys_in_an_outage` is expected to fail.

## Attempts that failed

On paper, we passed each write's token to later reads as `after`. That only finds out that a write is missing. Every later `HSET` of the key would then fail until the fallbacks had handed over.

## Independent attack

- At first only a read that was not degraded could stand for forgotten writes, so every pooled connection failed its first `HSET` on the small side of a cut. A saved write now tells its connection which owners have yet to confirm it, and a
  degraded read names its voters. Writes that every owner has confirmed are forgotten first. Of the others, the connection keeps a second filter and the set of owners that missed one.
- Connections to three nodes took turns at 95,000 random commands on the same keys, with lowerings, pipelines, transactions, `HSCAN` and deadlines that passed. Every reply was Redis's, so no remembered delta brought anything back.
- The rule for a single owner's vote was checked on paper against wiped owners, new owners, retries and writes at a small W. No way round it was found.
