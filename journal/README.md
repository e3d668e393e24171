# The journal

Each entry records one design decision: the problem, the options that were tried and their numbers, why one was chosen, and what we guessed wrong. The
decision is at the top. When a design was built and lost, the entry names the commit that has it. Superseded entries are kept, and link to their successors.

Read [the contract and the starting design](starting-design.md) first, since the entries argue with them, and keep [the journal's words](words.md) at hand.
The thirty decisions below shape today's system. If you have time for only five, read [rows and lanes](rows-and-lanes.md), [catching up](catching-up.md),
[homes and holders](homes-and-holders.md), [the simulator](simulation.md) and [600 nodes](fleet.md).

| The rest | |
|---|---|
| [Every decision](index.md) | By topic, with those that were replaced |
| [Every bug](bugs/README.md) | How each showed, its cause and its fix. [The first ones](bugs.md) share a page, with the methods that found them |
| [Past runs](results) | The careful measurements. [The manual](../docs/results.md) has the latest |

Figures are given as *median (least–greatest)*. Many were taken on a busy shared machine, and the entry then says so: trust their ratios, not their absolute values.
File paths in an entry are those of its time.

## Carts and causality

- [Rows and lanes](rows-and-lanes.md): a row is one list of dot ranges, and a busy line gets its own counter, so a hot cart stays small.
- [Receipts](receipts.md): an idempotency record is the value of a dot, so whatever moves rows moves it too.
- [Taking one off](lowering.md): a lowering takes units that it saw, where it used to be a `set` that hid adds and outlived a checkout.
- [Stamps](stamps.md): each line says when it was made and which cart it joined, so expiry needs one row and the time.
- [Grafts](grafts.md): a merged unit's dot is worked out from the guest's, so merges count once with no plan and no idempotency key.
- [A checkout's record is its claim](exclusive-checkouts.md): it reads back and cedes what a rival has, with no lock and no clock. Why merges do not commit with a record first.

## Reads and writes

- [Fixed deadlines](deadlines.md): after six bugs in which slow nodes blocked writes, lateness now only brings in more nodes.
- [Homes and holders replace the coordinator's rounds](homes-and-holders.md): all at once, and where that departs from the model.
- [Edits take turns by a claim on their read](turns.md): the home checks and holds, and the commands still run at the entry.
- [Ballots](ballots.md): one poll for all the reads of a turn, and a row that goes ahead of its question in a rejoin.
- [A turn's writes are saved as one shipment](shipments.md): a ninth of the messages, whether writes are full or short. It splits where a replica tells them apart.
- [Saturated clusters](saturated-clusters.md): 600 real nodes stopped for good in any overload, until a node with no time to spare slowed its clock too.

## Membership and repair

- [Mirrors](mirrors.md): members are placed by a number within their data center, which takes a node's peers from 135 to 2.
- [Catching up](catching-up.md): one stored bit for each partition decides when a restarted, wiped or new node may serve reads.
- [Two owners promise each other](pairs.md), so that either can restart while the third is away.
- [Pulls](pulls.md): a log of changed keys replaced handoff, and the walks of trees after a restart.
- [Returning nodes](returning-nodes.md): a node that restarts in a busy cluster catches up before it opens, and pulls give way on a saturated one.
- [Levels](levels.md): an upgrade rolls and can go back until it is finished, and the finish spreads with every message.

## Network and disk

- [The link](link.md): Noise over UDP and TCP costs about half of QUIC's CPU time for a message, and each node has its own key.
- [The channel](channel.md): one layer orders, resends and judges peers, and a receiver's queue sets its senders' credit.
- [The storage engine](storage-engine.md): RocksDB behind our own log takes under half the CPU of plain RocksDB, and a third of fjall's, to rewrite a row.
- [Disk damage](disk-damage.md): a node rebuilds its database from every block that is still readable.
- [A backup is a power cut](backup-cut.md): one barrier in the disk's writer replaced the holds for merges and handoffs, which could not cover a shop's own moves.

## Clients

- [Jobs](jobs.md): a connection's waiting commands for one key share a read and a write, and are worked out in a pure crate.
- [The change feed](change-feed.md): every copy lists the names that change, and a page reads those carts. Its bugs: [an old end came last](bugs/feed-told-an-old-end.md), [changes went with nodes](bugs/feed-lost-changes-with-nodes.md), [it caught up too soon](bugs/feed-caught-up-too-soon.md), [it guessed how a cart ended](bugs/feed-guessed-how-a-cart-ended.md), [an expiry lacked its deadline](bugs/feed-expiry-lacks-its-deadline.md), [reused names ended it](bugs/feed-ended-when-names-were-reused.md), [one cart held it up](bugs/one-cart-held-up-the-feed.md), [leavers' changes had no limit](bugs/leavers-changes-had-no-limit.md).

## Testing and speed

- [The simulator](simulation.md): the production protocol runs from a seed under two checkers, and planted bugs prove that the checks can fail.
- [The history checker](history-checker.md): clients' answers are judged by bounds on each quantity, with no knowledge of the store's code.
- [What no store can do: the proofs](proofs.md): each trigger of the known issues against its argument, and two that the arguments did not cover.
- [600 nodes](fleet.md): pings and fallback searches multiplied into storms, and mirrored placement cut the packets.
- [What an operation costs](cost-of-an-operation.md): a longer turn and huge pages gave most of the gain, and new data structures gave little.
