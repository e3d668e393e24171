# What the fixes since `fc66c4a` cost

Right answers come first, so each of these fixes is kept whatever it costs. Each journal entry has the details.

## Speed

`bench/holiday --threads 6 --warm-up 8 --seconds 15`, with each commit's defaults, on an idle machine with 32 cores. The two commits ran in turn, three times each.
Figures are *median (least–greatest)*, and a p99 is that of the worst 10 s. No run had a wrong, refused or unanswered request.

| | `fc66c4a` | `49f8020` |
|---|---|---|
| Operations per server CPU-second | 28,780 (26,744–28,917) | 23,410 (23,044–24,669) |
| Read p99, ms | 4.3 (4.3–4.5) | **56.6** (55.8–58.1) |
| Write p99, ms | 71.7 (71.2–73.2) | 44.5 (43.8–44.5) |

The first commit had local reads and the second has quorum reads. These runs do not tell that change from the others. The workload sets no deadlines and makes no merges, so it does not show what those now cost.

The fixes from [the witness for dots](#each-fix) on were measured in the same way, on another machine:

| | `9648f46` | `309ac51` |
|---|---|---|
| Operations per server CPU-second | 25,715 (25,056–26,042) | 20,565 (19,650–20,900) |
| Read p99, ms | **56.6** (56.3–56.8) | **59.4** (59.1–59.4) |
| Write p99, ms | 43.8 (43.8–44.0) | 51.5 (51.5–52.0) |

An earlier try, against `c55397a`, was disturbed: in three of its six runs the machine's processors waited 54 to 118 s for their host. Read p99 was then 124 ms at `9648f46`, and
840 and 1,638 ms at `c55397a`. The disturbances were unequal, but the later build may suffer more when processors are short. Its undisturbed run gave 17,199 against 21,575 and 20,839. No run of either try had a wrong answer.

The fixes after `99779d2` were measured in the same way, in a third sitting, so compare figures only within a table:

| | `99779d2` | `6f02adf` |
|---|---|---|
| Operations per server CPU-second | 18,543 (18,168–19,592) | 17,771 (17,637–19,330) |
| Read p99, ms | **61.2** (59.4–61.2) | **60.7** (59.4–68.6) |
| Write p99, ms | 54.3 (52.2–56.3) | 57.3 (52.7–62.0) |

The median of operations per CPU-second is 4% lower, but the ranges overlap in every row, so three runs do not establish a cost. No run was much disturbed: the processors waited
0.3 to 4.7 s for their host. No run had a wrong, refused or unanswered request. The workload has no faults, deadlines or local reads, so it does not show what the fixes to those cost.

And so were those after `a316d8b`, in a fourth:

| | `a316d8b` | `8c85026` |
|---|---|---|
| Operations per server CPU-second | 19,324 (19,204–20,295) | 18,939 (18,521–19,077) |
| Read p99, ms | **59.9** (59.1–62.2) | **59.4** (58.4–60.7) |
| Write p99, ms | 52.5 (52.2–53.0) | 52.7 (52.0–53.5) |

That is 2% fewer operations per CPU-second, and no change in latency. No run was disturbed, or had a wrong, refused or unanswered request.

And those after `7c4a4ab`, in a fifth:

| | `7c4a4ab` | `00d5cbf` |
|---|---|---|
| Operations per server CPU-second | 19,096 (17,573–19,453) | 18,555 (18,433–18,690) |
| Read p99, ms | **59.9** (59.4–60.2) | **60.9** (59.4–61.4) |
| Write p99, ms | 53.5 (52.2–55.0) | 53.5 (53.2–54.0) |

The ranges overlap in every row, so three runs establish no cost. No run was disturbed, or had a wrong, refused or unanswered request. The workload has no deadlines, idempotency keys, backups or faults, which is where those fixes cost.

## Each fix

| Fix | Speed | Availability | Format or protocol |
|---|---|---|---|
| [Quorum reads by default](../bugs/suspended-machine-reads-stale.md) | Every read crosses to another data center, and misses 50 ms at p99 | | |
| [No degraded Redis reads](../bugs/redis-reads-were-stale-in-silence.md) | | They fail on the small side of a cut. With one of nine nodes down and another restarted, 106 of 300 failed | `-TRYAGAIN` |
| [Quorums that overlap](../bugs/six-owners-read-stale.md) | With six owners, requests leave their data center | With six owners, a write needs four nodes | |
| [Hiding before destroying](../bugs/renewals-were-lost.md) | One more write for a cart that is read after its deadline, or for a deadline on a missing key | Erasure waits for members that are away | Stored deadlines, pongs and reads |
| [Dated Redis writes](../bugs/sessions-came-back.md) | A write that reads first cannot use a lease | | A record in carts that have deadlines |
| [Dated deletes](../bugs/deadline-from-before-a-delete.md) | `DEL` of a missing key is a write | It fails without W nodes | About 8 bytes in a deleted key |
| [Exact merges](../bugs/merge-of-a-guests-cart.md) | Eight round trips, not four | Refused while any owner of the guest's cart is away | A claim in the guest's cart |
| [Rows of any size](../bugs/large-row-never-travels.md), and [the limit on a cart](../bugs/writes-pass-the-limit.md) | Bursts of large writes may wait over 2 s | A cart at four times its limit may refuse a retry | Syncs, handoffs and allocations |
| [Failing reads](../bugs/failing-reads.md) | | A bad sector may need an operator | A message between admin APIs |
| [Backups](../bugs/backup-counts-empty-nodes.md) and [transfers](../bugs/export-omits-carts.md) | A backup reads all data once, and a transfer costs a round of repair | They fail where they cannot vouch for every cart | A backup's statement, and the admin API |
| [W copies after a handoff](../bugs/handoff-below-w.md) | | `leave` is refused below W members | |
| [Revocation](../bugs/revoked-machine-through-a-joiner.md) | | An empty disk joins only through a seed | Gossip; `admit --after-removal` replaces `--issued` |
| [Abandoned commands](../bugs/abandoned-command.md) | | A client that half closes gets an error for a write that could remove something | |
| [Peers without TCP](../bugs/large-writes-hang-without-tcp.md) | | Such a peer counts as unreachable | An idle connection sends an empty record |
| [A witness for dots](../bugs/revert-loses-a-write.md) | A write first takes a round trip to the nearest node on another machine | | Five messages. A row can have three actors for each issuer |
| [Exact decrements](../bugs/concurrent-decrements.md) | A decrement needs an issuer | | Three kinds of label, which older builds cannot read. A busy line takes up to 523 bytes, not 88 |
| [Marks](../bugs/reads-miss-degraded-writes.md) | A degraded write takes up to 1.2 s as a cut begins. A read that lacks one takes another round trip | `HINCRBY` may answer nil | Four messages |
| [Waiting for slow owners](../bugs/read-gives-up-on-slow-owners.md) | A read waits up to 8.8 s a round, not 1 s | | |
| [Records travel with rows](../bugs/retry-counts-twice.md), and [whole requests](../bugs/request-seen-in-part.md) | A read that races a write may take one or two more round trips | New owners vote later | Reads, pages and syncs |
| [No answers before catching up](../bugs/owners-answer-before-catching-up.md) | | If two owners restart while the third is away, all reads of their keys fail | Syncs |
| [Doubting a minority](../bugs/ousted-owners-read-stale.md) | Up to 20 more pings every 750 ms in an outage | With half of the cluster out of reach, most reads are degraded, and strict and Redis reads fail | Pings |
| [A connection's own order](../bugs/connection-loses-its-order.md) | | A connection may be closed after degraded writes to 2,000 keys | |
| [Right answers to `HINCRBY`](../bugs/hincrby-answers-wrongly.md) | Pipelined adds to one line take up to two round trips | It answers nil when the quantity is not known | Allocations |
| [Reading ahead for a close](../bugs/close-behind-a-full-socket.md) | Up to half a second after a stall | Removals are refused if memory is short then | |
| [Dated contexts](../bugs/deadline-from-before-a-delete.md) | | | Eight more characters in a context |
| [Merges that agree on a winner](../bugs/merge-misses-or-blocks.md) | Two more round trips | | A new form of claim |
| [Hearings](../bugs/revoked-machine-through-a-joiner.md) | The news of a removal takes a round trip more at each hop | In a minority, an order must be given to two nodes | |
| [Relayed marks](../bugs/answered-before-its-mark.md) | In a cut, a degraded write sends up to four more messages, and may wait 150 ms | | Two messages |
| [Waiting behind a full link](../bugs/slow-link-taken-for-a-cut.md) | A first degraded read takes about 5 s when two owners have died | | |
| [Sixteen holders](../bugs/reads-ask-every-holder.md) | | A read that would need more is degraded, or fails | |
| [Tokens that keep a removal](../bugs/merged-tokens-lose-a-removal.md) | | A read with several tokens may be degraded for lack of a write that one of their contexts had seen | |
| [A calmer founding](../bugs/founding-runs-away.md) | While rings differ, a mark may reach its owners later | A read may be refused then, where it was degraded | |
| [Hot carts that stay small](../bugs/overload-grows-a-hot-cart.md), and [on few fallbacks](../bugs/collapse-at-300-nodes.md) | Their writes take about a second when owners or a witness fall silent | | Allocations. A busy cart's mark can take 32 KB, not 4 |
| [Waiting for a quantity](../bugs/nil-with-owners-in-reach.md) | `HINCRBY` may take 1.6 s | | |
| [Removals that see every copy](../bugs/removal-passes-over-an-owner.md) | A second read while owners catch up | | |
| [Looks](../bugs/line-outlives-its-cart.md) | While any cart has a deadline, a removal with a context reads first, and a degraded add is followed by a read | | Pongs, sightings and lapses |
| [Sweeping in time](../bugs/sweep-outlasts-erasure.md) | A late sweep ignores `--pace-ceiling` | | |
| [Burials](../bugs/request-seen-in-part.md), and [dormant records](../bugs/retry-counts-twice.md) | | An owner that restarts after another's outage votes later | Rows, cursors, a table on disk, and up to 1,400 characters in a degraded context |
| [Refills of records](../bugs/retry-counts-twice.md) | | A wiped node, and the heirs of a removed one or of one that has ever lost a disk, vote only once they have hours of idempotency records | A field in the message that begins a sync |
| [Rows that wait for records](../bugs/settled-twin-travels-alone.md) | Their repair waits up to 60 s after a heal | | |
| [Two writes with one dot](../bugs/revert-loses-a-write.md) | Each merge compares labels, and each put hashes its value | | Four more bytes for each row in a handoff's offer. About ten for each of an object's versions, up to 128 |
| [Settled after a start](../bugs/settled-with-one-copy.md) | Every member syncs once after any start | | Two messages |
| [Checked and timed leases](../bugs/leases-read-stale.md) | A local read asks a second machine. Simulated, that is 29,000 packets a second where it was 19,000, and a p99 of 13 ms where it was under 1 | | Four messages |
| [Witnesses after a pause](../bugs/ousted-owners-read-stale.md) | Reads may wait for slow owners after a pause | A node may have to catch up after a long pause | |
| [Marks in reserve](../bugs/held-write-is-missed.md) | About 2 MiB a node. Beyond that, or after a restart, reads also ask the holder | | |
| [No records settled on a small side](../bugs/retry-twice-beside-a-replaced-node.md) | More idempotency records are delivered after a heal | | |
| [Every time of emptying](../bugs/late-clear-hides-an-emptying.md) | | A line may outlive its cart, where it could be lost | Rows and lapses. Up to 5 bytes in a key that was emptied twice |
| [Lifetimes that are counted late](../bugs/late-lifetime-takes-later-adds.md) | | Lines that are added later can stay until the deadline is set again | |
| [Removals from partial copies](../bugs/removal-undoes-a-decrement.md) | Making a context decodes each account twice | | A shorter form of account, which older builds cannot count |
| [No quantity from previous owners](../bugs/previous-owners-give-a-quantity.md) | | `HINCRBY` answers nil while all of a key's owners are new | |
| [Objections to a quantity](../bugs/one-owners-quantity.md) | Such an add takes up to 1.6 s | A degraded `HINCRBY` answers nil if an owner that is catching up has more | A field in the confirmation of a write |
| [Passing over a hung disk](../bugs/reads-wait-for-a-hung-disk.md) | Such a node's reads go to both other data centers. Other nodes' reads of its keys ask all three owners | | |
| [Resends](../bugs/requests-wait-on-a-full-link.md) and [news of a start](../bugs/saturated-link-never-settles.md) by stream | Up to two more small messages for each knock, and a silent member may be dialled | | |
| [A third clock](../bugs/third-clock-is-late.md) | One more question for each overdue reply, beside a wrong clock | | |
| [Orders that are forgotten](../bugs/order-to-a-replaced-process.md) | | An order to a process that is then replaced must be given again | |
| [Emptyings at the time of a look](../bugs/old-context-revives-a-deadline.md) | | | A few bytes in a cart that is cleared with a context, and about eight in a merged guest's |
| [The order of a request's changes](../bugs/swap-drops-the-deadline.md) | A request that removes a line and adds it again waits for a look | | |
| [Dating edits in an outage](../bugs/line-outlives-its-cart.md) | While an owner is down, an edit of a cart with a deadline is followed by a read and a write | | |
| [No idempotency key on a deadline](../bugs/deadline-ignores-its-key.md) | | Such a request gets a 400 | |
| [Backups that hold merges back](../bugs/backup-loses-a-merge.md), and [leaves](../bugs/backup-across-a-leave.md) | Merges wait while the copies are made | After 5 s they fail. A removal meanwhile fails the backup | The admin API, and a file in a copy that is [not counted](../bugs/late-copy-is-restored.md) |
| [An inventory of tables](../bugs/lone-node-misses-lost-tables.md) | Each flush syncs one more small file | A lone node that may lack a table refuses reads | A new file. Old disks get it when they are opened |
| [Records in degraded reads, and recent records](../bugs/settled-twin-travels-alone.md) | A degraded read can take 2 s longer. Keyed writes send up to a quarter more bytes in and after an outage | | A field in rows that travel, and in pages |
| [Records in every context](../bugs/power-cut-undoes-a-reads-sharing.md) | | | A context is up to 1,400 characters longer while keyed writes are in flight |
| [Hashes in a pile](../bugs/revert-loses-a-write.md) | A merge into an object with over 128 versions takes 17 µs, not 2 | | About 600 bytes in such an object |
| [Exact counts](../bugs/dbsize-estimates-too-soon.md) | `DBSIZE` goes through up to twice as many keys | | |

The wire version is now 9, so an upgrade needs every node to be stopped. Old data directories are still read. [The changelog](../../CHANGELOG.md) says what an operator must do.
