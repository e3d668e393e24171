---
topic: Testing
summary: "hash commands cannot say `degraded`, so their answers are judged once the nodes' counters are in."
---

# The benchmark sends what a shop sends, and judges each answer a moment later

*2027-01-08. Status: current.*

**Decision.** `cartwheel bench --workload shop` sends the holiday mix as `HGETALL`, `HINCRBY`, `HSET`, `HDEL` and `DEL`, with an
`EXPIRE` after every write but `DEL`, all on the same connections. Those replies cannot say `degraded`, so each is judged a
quarter of a second late, once its node's counters have said whether it may have been. From two seconds after the cluster is
whole, a read owes every saved write.

## The problem

The holiday workload hid four things. It sends `CART.*` commands. It keeps reads and writes on separate connections. It owes
a degraded write only to the final audit, so a read that ignored fallbacks passed. And on the regional links a write reaches
all three owners about when it is answered, so even R = 1 looks right.

## Options

**Knowing when a stale answer is allowed.** A shop's connections send `CART.STALE ON`, and the generator is not told of faults.

| Option | Verdict |
|---|---|
| Flags that give the times of the cut and the heal | Not built. Whoever runs it by hand, or with a fault they did not plan, gets false alarms |
| Probe each node, and excuse it from when a probe fails | Not built. A node gives degraded answers before the probe does |
| Judge at once, and keep the failures to be excused later | Not built. A write that turns out degraded changes what later reads owe, so each failure needs its cart's history |
| **Queue the answers, and judge them in order once the counters are in** | Chosen. It holds a second or two of answers |

A heal is seen by a strict read of all N owners, sent to every member four times a second.

**Knowing what an edit removed.** The holiday check knows an edit's context, because it made the read. `HSET`, `HDEL` and `DEL`
read inside the node, at some moment before they answer. So the shop has its own bounds, in `crates/bench/src/check/shop/cart.rs`.

**`EXPIRE` follows its write's answer**, as in code that awaits each command. Sent in one packet with the write, its time would include the write's.

## What it found

Each is one run of a development build, on four or eight cores of a busy machine, so the times say little.

| Run, unpipelined | Reads | Checked exactly | Wrong answers |
|---|--:|--:|--:|
| Regional links, R = 1 | 51,421 | 65% | 0 |
| One link at 120 ms, R = 1, three runs | about 3,600 each | 66 to 71% | 10, 21 and 27 |
| One link at 120 ms, R = 2, 2% loss | 51,310 | 60% | 0 |
| Regional links, a data center cut off for 12 s | 162,791, of which 19,071 owed degraded writes | 50% | 0 |

- **One pipelined connection to each node collapses at 6,000 operations a second**, with no fault: read p99 was over 10 s.
  A connection's hash commands on one key take turns, each for a round trip, and the hottest cart had 500 a second. With
  `--connections 64` read p99 was 56 to 78 ms, and unpipelined 70 to 77 ms.
- A cut-off side answered `EXPIRE` with `-UNCONFIRMED` whenever it saw no cart, as after an `HDEL` of the last line: 233 times in that cut.
- With N = 6 and R = W = 2 reads are stale even on regional links. A shop can send no token, so that counts as wrong here.

## What it cannot see

- It believes the nodes' counts of degraded answers. One degraded read excuses that node's other reads in the same quarter second.
  The report says how many were excused.
- While any member is down the cluster is never whole, so degraded writes are owed only to the audit. No degraded write is owed
  in its first 3.25 s, since a short cut may fall between two probes.
- After an edit that got no answer, its line is no longer checked for units that come back. It is still checked for lost ones.
- A hot cart nearly always has a `DEL` in flight, so its bounds are wide.
- Each slot of a cart keeps one item's name, where the holiday workload brings new names. No cart expires in a run.

## Wrong guesses

- That the holiday check would serve, given a made-up view for each edit. An edit that finds its line already gone may write
  nothing, so it proves nothing until the edit that it saw is owed too.
- That a plain probe would do. In a cut it is degraded on both sides, and would have excused every read of the larger side.
