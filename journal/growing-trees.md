# Merkle leaves divide, and walks travel on the channel

*2027-01-08. Status: current.*

**Decision.** A leaf of over 80 rows is halved, by reading just that leaf. A walk compares digests that are in memory down to single leaves, and each end then reads a leaf that differs once.
Walks and comparisons travel on the channel, so markers, resends and nudges are gone. Walks go in the order of their partitions, and a node may borrow its neighbours' idle share of a link's cap.

## The problem

[Pulls](pulls.md) need a cursor, and an old or empty disk has none. A tree had 256 leaves, of 4,770 rows each at the target's size, and each level below them was worked out by reading the whole leaf again.
`bench/scenario at-size` showed the cost with only 3 million keys: 96 million rows were read to fetch 15,561, and the healthy nodes fetched 20,784 that they had.
An empty disk voted nowhere until it had everything.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| How a tree grows | One leaf at a time. A leaf is stored under its first position, so an old disk's leaves are valid as they are, and a crash leaves nothing half done | A depth for each partition: two sets of leaves while it changes, and a cursor to recover |
| Where fine leaves live | On disk, one entry each, and 16 bytes of memory | Only in memory. Every start would read the whole disk, which is 1,000 rows for each that is missing |
| Who says how to divide | The puller, along its own leaves. The source says when it cannot tell, and is then sent digests | The source reads rows to answer exactly, which is what cost so much |
| Repair in both directions | Each side walks for itself | Nudges and the weights of rows. They save bytes only where a log has missed something |
| Lending the cap | A node that is held back asks its neighbours in turn, and is given allowance that they have already earned | Shares by gossiped demand. News takes minutes to reach 200 nodes, and meanwhile the cap would not hold |

## What failed

- **Walks on the same track as pulls.** A notice that is held up then holds up catching up, as seven stories showed. They have a track of their own. Small comparisons go as datagrams, so a census opens no streams.
