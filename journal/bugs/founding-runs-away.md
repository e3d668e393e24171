---
topic: Hangs, crashes and refusals
summary: "marks went round while rings differed, and reads asked the previous owners of each."
---

# Founding 600 nodes under load ran away

*2027-01-05. Status: fixed. The founding still takes longer than its limit of 30 s.*

## How it showed

Once [reads followed marks](reads-miss-degraded-writes.md), the `founding` storm of 600 simulated nodes reached about 40 times steady packets within 5 s, and was stopped for its memory.
[Two bounds](reads-ask-every-holder.md) did not cure it.

## Cause

We counted the messages of 210 founders, by kind and second. In the second second, 442 writes were marked, and reads asked only 2,576 holders. But 85,000 messages carried marks, and 98,000 were reads. There were two loops.

1. **Marks went round.** A node that was no owner took itself for a holder, and asked the owners to pass its marks on. While rings differ, those are no owners by their own rings, so each asked three more. One such mark
   also had every other mark in its message passed on.
2. **A read asked the previous owners of every new ring.** A read that finds no copy asks about twelve more nodes. It chose them again whenever they had all replied, by a ring that had changed meanwhile. This loop is older than
   marks. Without them it took 600 nodes to 29 times steady, from which they recovered.

## Fix

1. Only a node that has a mark from the write's coordinator, or from its own disk, asks an owner to pass it on. Any other tells each owner itself, in messages of their own. So a mark goes at most three steps from its coordinator, and reminders go one.
2. A read asks no more previous owners than one ring has. An answer that is not degraded never rests on those.

| Simulated founders | Packets in the first 5 s, times steady | Marks in the second second | Reads in it |
|---|--:|--:|--:|
| 210, before | 21 | 85,000 | 98,000 |
| 210, after | 13 | 12,000 | 47,000 |
| 600, before | 38, and stopped | | |
| 600, after | 17, and 1.7 at 40 s | 117,000 | 157,000 |

## Tests

- `marks_do_not_go_round_for_as_long_as_rings_differ`
- `a_read_does_not_ask_the_previous_owners_of_every_ring_that_it_hears_of`

## Cost

If a mark's coordinator and two nodes after it are all wrong about the owners, those learn of it later: from a holder's reminder, or as they catch up. The write waited for none of those steps before either.
While its ring changes, a read may be refused where it would have come upon a copy, and answered degraded.

## What is left

The 600 nodes serve every read after about 35 s, where the limit is 30 s. With marks switched off most reads were served after 22 s, and all after about 30. The member list is steady after 13 s, and the rest is each first owner's census. Some of those had not finished 15 s later,
when the other owners began their own. We did not find out why marks slow them. Until a key's owners vote, each of its reads asks about fifteen nodes.

So `six_hundred_nodes_keep_the_promise_once_they_have_founded_a_cluster_under_load` is still expected to fail.

## Independent attack

- **The storms of 600 nodes had been made to stop at their first broken limit**, so the outage no longer reached its heal. They run in full again, and the option is gone. No answer in them is wrong. The full founding
  showed that its nodes are ready after 37 s, and not at rest a minute after the load has stopped. Watched for longer, once, the last four nodes settled after about 100 s, and all 142,299 final copies were right.
- **Joining two tokens could drop a removal**, and a strict read then missed it. [That is fixed](merged-tokens-lose-a-removal.md). It is older than the filling of a mark's gaps, which widened it.
- The rest was only read, and no story was found against it. A filled token with dots that nobody will ever have costs what a mark with no token did, since holders are struck off whatever the token says. The limit on previous
  owners leaves room for one whole ring, and for the coordinator. A mark that is larger than a datagram goes by the stream, as smaller ones already did. A mark that has passed through three nodes with wrong rings still waits for a reminder, as the cost above says.
