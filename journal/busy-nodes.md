---
topic: Reads and writes
summary: "bounded turns, and a door that goes by queues, since credit alone let in too much."
---

# A busy node answers first, and admits by its queues

*2027-01-08. Status: current. It replaces [the first admission](admission.md), and is [amended for starved nodes and slow peers](overloads-that-end.md).*

**Decision.** In each poll the driver gives the channel every waiting packet. It then does peers' work for 2 ms, in whole frames, and takes requests for 1 ms. While a node has a queue and its requests
are slow, it holds only as many as it finishes in two round trips and 100 ms. A queue is work left over, or requests that wait for the credit of a peer that answers. No request is ever forgotten.

## The problem

The driver did all the work that had come before it acknowledged any. So credit never saw a queue, and a busy node looked late. Admission guessed at overload from the failure detector's round trips,
and stopped counting a request after 500 ms, so that those which waited for a dead node would keep no others out. In an overload those were exactly the requests to count.

## What we tried

Eighteen nodes on nine cores were offered 50,000 keyed writes a second. Each row is one run. Other work took up to 70% of those cores, so only large differences mean anything.

| Each adds to the one before | Saved a second | In flight | Short writes a second | Hints after 12 s |
|---|--:|--:|--:|--:|
| Bounded turns; the door closes when 256 wait for prompt peers' credit | 0 after 5 s. Still stuck 3 minutes after the load | 31,000 | 0 | 9,000 |
| A rest after each look through all requests | 3,600 to 6,200 | 22,000 to 33,000 | up to 4,400 | 87,000 |
| Late peers' credit counts too, if they answer; 512 | 700 to 3,300 | 18,000 to 23,000 | up to 3,000 | 57,000 |
| The limit by Little's law | 1,300 to 15,000, swinging | 1,300 to 6,100 | up to 700 | 12,000 |

A second test offers twice the saturating writes for 20 s, beside an ordinary load. With the old driver the cluster never recovered, and 93,094 requests went unanswered. With all of the above, the holders' index
mended, and other changes of that day to the data path, it recovered in 6 s. It saved 10,800 writes a second meanwhile, of which 10 in all were degraded, and no request failed.

## Wrong guesses

- **That a request which waits costs nothing.** Each change in a peer's standing had the node look at every request. Once a look outlasted the pause between looks, every event made another. The rest now grows with
  the number of requests, and counts from the end of the look.
- **That credit alone is enough, and admission could go.** Credit bounds each peer's queue. But seventeen windows, and the requests behind them, came to over a second's work, and a write that waits for 1.2 s is made short.
- **That only prompt peers' credit should count.** In an overload half of all pairs are late. What tells an overload from a cut is whether the peer answers at all.
- **That a state is cheap.** A holding had 16,384 partitions, and every member indexed them again at each state: 25% of all processor time, once some writes were short. They are now indexed once. We did not measure that alone.
- **That a tick is short.** Catching up takes half of a joiner's core, in single events. So work gets as long as the last tick took. That was not measured alone either.

## What is left

- The door has one line for each credential. In the second test the ordinary load shared the flood's, and its read p99 was 13 s while that lasted.
- A peer that answers, but takes work more slowly than it is asked, closes an entry's door to all once 512 requests wait for it.
- With nine nodes at 2,000 operations a second each, read p99 was 190 to 510 ms in the 2 s after a heal. We have not found out why.

## Tests that changed

- The three tests of the old admission, and `a_few_prompt_peers_among_many_slow_ones_do_not_hide_an_overload`, went with their code. `admission.rs` has new ones for an overload, a cut and slow disks.
- `a_connections_del_removes_what_it_has_just_added` killed five nodes of nine, and a minority serves no strict reads. Its door would also always be a stand-in now. It has fifteen nodes, and kills those with hints.
- `concurrent_writes_are_all_kept_until_a_set_replaces_and_counts_them` relied on a lone node storing a write that it refused. It now cuts off two nodes.
- Nothing sends hedges. The transport's test of a stalled stream no longer expects them to be refused, and the test of shared packets uses gossip as its second class.
