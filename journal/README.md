# The journal

Each entry records one design decision: the problem, the options that were tried and their numbers, why one was chosen, and what we guessed wrong. The
decision is at the top. When a design was built and lost, the entry names the commit that has it. Superseded entries are kept, and link to their successors.

Read [the contract and the starting design](starting-design.md) first, since the entries argue with them, and keep [the glossary](words.md) at hand.
The entries are in reading order. If you have time for only five, read [rows and lanes](rows-and-lanes.md), [catching up](catching-up.md),
[fixed deadlines](deadlines.md), [the simulator](simulation.md) and [600 nodes](fleet.md).

Figures are given as *median (least–greatest)*. Many were taken on a busy shared machine, and the entry then says so: trust their ratios, not their absolute values.
[The past runs](results) are the careful measurements, and [the manual](../docs/results.md) has the latest. File paths in an entry are those of its time.

## Carts and causality

- [Rows and lanes](rows-and-lanes.md): a row is one list of dot ranges, and a busy line gets its own counter, so a hot cart stays small.
- [What `set` means](assignments.md): concurrent sets are all kept and the largest is shown, where they used to add up.
- [Retries, by agreeing first](idempotency.md) (superseded): claiming dots on a majority cost a round trip, and doubled writes when no majority was in reach.
- [Retries, by merging afterwards](twins.md) (in part superseded): replicas that meet two attempts at one write make them count once.
- [Records in a leave](records-in-a-leave.md) (superseded): a leaver sent each idempotency record once, to its successor.
- [Receipts](receipts.md): an idempotency record is the value of a dot, so whatever moves rows moves it too.
- [Uncompared copies](uncompared-copies.md): a degraded read leaves out a copy that may hide a retry, and its context has the receipts of removed writes.
- [Taking one off](lowering.md): a lowering takes units that it saw, where it used to be a `set` that hid adds and outlived a checkout.
- [A line keeps its own price](prices.md): sets that came with text show together, and a line that survives a removal keeps its details.
- [Details take turns](details-take-turns.md): a removal is put in order with its data center's adds, where dates used to guess and could bring back an old price.
- [Tickets carry their views](views.md): a decrement is exact until it is older than 32 others, and no removal undoes it.
- [Expiry](expiry.md): no clock is believed alone, and an expiry is an ordinary write.
- [Stamps](stamps.md): each line says when it was made and which cart it joined, so expiry needs one row and the time.
- [Cheaper stamps](cheaper-stamps.md): no sorts, which takes a fifth to a half off decoding, merging and encoding a row.
- [Flags and drops](flags-and-drops.md): a degraded write says what a deadline may have missed.
- [Carts that meet](carts-that-meet.md): a new line joins the one with the deadline, and a dropped deadline lends no time.
- [Traces of removals](traces-of-removals.md): how a deadline outlives the lines that it saw, in a split.
- [A read vouches for a renewal](vouched-renewals.md): in a split or a rejoin, `EXPIRE` waits in no line.
- [A renewal waits for a second owner](seconding-renewals.md): one that made no read is turned back if its cart has expired there.
- [Missed deadlines](missed-deadlines.md): a checkout drops a renewal that it could not see, so that takes no later add.
- [`expires_in` as one write](expires-in-as-one-write.md): the receipt covers the deadline, so a retry need not guess whether it was given.
- [Expected causes](expected-causes.md): an edit with a degraded context has rows await all that it saw, until the horizon.
- [Old actors](shedding.md): forgetting old tombstones can lose or revive a write, so rows keep them.
- [Spent dots](spent-dots.md): contexts leave out what has ended on every owner's disk.
- [Keyed hashes](keyed-hashes.md): a chosen item name could hide a write from repair, so clients' bytes are hashed with SipHash under a secret key.
- [Large carts](large-carts.md) (superseded): carts of any size were served by storing their fields beside the row.
- [Lost labels](lost-labels.md) (superseded): a damaged large cart was set aside until its missing fields were fetched.
- [The cart's size limit](cart-limit.md): a cart is always one row, and a write that would grow it past 1 MiB is refused.

## Reads and writes

- [Failure detection](failure-detection.md) (partly superseded): each node judges its peers by its own unanswered requests, and gossip carries no verdicts.
- [Admission](admission.md): a node limits its requests in flight only when they stay slow, which stopped a collapse under overload.
- [A busy node answers first](busy-nodes.md): bounded turns, and a door that goes by queues, since credit alone let in too much.
- [Saturated clusters](saturated-clusters.md): 600 real nodes stopped for good in any overload, until a node with no time to spare slowed its clock too.
- [Overloads that end](overloads-that-end.md): a starved node slows its clock and closes its door early, which took 120 nodes from 600 writes a second to 25,000.
- [Ballots](ballots.md): one poll for all the reads of a turn, and a row that goes ahead of its question in a rejoin.
- [Second rounds](second-rounds.md): why reads took them in an outage, and how a crowd backs off from a hot cart.
- [The first seconds of a cut](the-first-seconds-of-a-cut.md): the door took a cut for an overload.
- [No command waits to be first on its connection](shared-connections.md): transactions, scripts and reads of large carts.
- [The door](the-door.md): a slab for requests, replies that are rendered once, and carts that need no timeline.
- [Batching by key](convoys.md): requests for a hot cart share one read or one delta, which took it from 1,200 to 75,000 operations a second.
- [Slow requests](slow-requests.md): sending datagrams twice on lossy links took read p99 from 64 to 37 ms, but a paused node's clients still miss the target.
- [Fixed deadlines](deadlines.md): after six bugs in which slow nodes blocked writes, lateness now only brings in more nodes.
- [Health and the retry budget](health-and-budget.md) (mostly superseded): limits for each sender added up to storms, so every retry and ping was paid for by receiver.
- [Rejoins](rejoins.md): pinging a data center that was cut off broke every link to it, so it is now left alone.
- [Dots at the home](dots-at-the-home.md): when unused dots may be buried, and how a hot cart comes to leave few of them.
- [Hot carts](hot-carts.md): coordinators wait for a slow issuer, where all 600 used to number their own writes.

## Membership, catching up and repair

- [A previous owner counts toward reads until its successor relieves it](caretakers.md), so moves may overlap.
- [Placement](placement.md): consistent hashing with bounded loads keeps the fullest node within 1.16 times the mean.
- [Mirrors](mirrors.md): members are placed by a number within their data center, which takes a node's peers from 135 to 2.
- [Keeping copies apart](machines-and-racks.md): within a data center, copies share a machine or a rack only when they must.
- [Host names](host-names.md): one name counted as one seed, so new nodes founded a second cluster. Each address is now a seed.
- [Spreading the member list](member-lists.md): founding 600 nodes takes a twentieth of the gossip, and a join costs a node the same at any size.
- [Catching up](catching-up.md): one stored bit for each partition decides when a restarted, wiped or new node may serve reads.
- [Previous owners](previous-owners.md): a voter tells a newcomer whom to catch up from, so that a dead stranger holds nobody up.
- [Incarnations](incarnations.md) (partly superseded): peers detect a process that was paused, put back to a snapshot or replaced.
- [A silent peer shows nothing](silent-peers.md): a pause costs a round trip whoever is down, and any disk can take its name from a silent holder.
- [The coordinator stores its own copy last](own-copy-last.md) (superseded): a reverted node has nothing to undo, which closed three ways to lose a write.
- [Reads that stay in their data center](leases.md): owners lease their votes to each other, and a write waits for every holder or has its lease revoked.
- [Finding held writes](finding-held-writes.md): how a reader learns of every holder after restarts, old disks and slow links, and the one case that is left.
- [What a backup covers](backup-coverage.md): a backup counts the nodes that may have let it down, where it used to fail if there were any.
- [A backup is a power cut](backup-cut.md): one barrier in the disk's writer replaced the holds for merges and handoffs, which could not cover a shop's own moves.
- [Backups in a bucket](backups-in-buckets.md): chunks named by their hashes, so that each backup sends only what is new.
- [Exporting from disks](export-from-disks.md): carts come out of a backup, or out of formats 1 and 2, with no cluster.
- [Absent disks](absent-volumes.md) are records in the member list, which any node closes on evidence, and an operator without it.
- [Restoring a backup](restoring.md): a restore makes a new cluster, after a drill took over production's node names.
- [Background bytes](background-bytes.md): repair and hint replay send under three times the data that differs, down from four to six times.
- [Pacing](pacing.md): whoever asks pays for the request and its reply, which made the cap on each link hold.

## The network

- [Transport](transport.md): datagrams beat TCP for requests, with read p99 of 38 ms against 70 under packet loss.
- [The link](link.md): Noise over UDP and TCP costs about half of QUIC's CPU time for a message, and each node has its own key.
- [The channel](channel.md): one layer orders, resends and judges peers, and a receiver's queue sets its senders' credit.
- [Saving a write in time](saving-in-time.md): all waits for silence begin at 100 ms, and homes widen with age.
- [Moving to the channel](moving-to-the-channel.md): messages move as they are replaced, and what the layers above can rely on.
- [Homes and holders replace the coordinator's rounds](homes-and-holders.md): all at once, and where that departs from the model.
- [Two owners promise each other](pairs.md), so that either can restart while the third is away.
- [A join or a leave waits for absent owners](waiting-moves.md), partition by partition.
- [Data centers come and go](changing-data-centers.md) in steps, of which only neighbours are in force together.
- [Edits take turns by a claim on their read](turns.md): the home checks and holds, and the commands still run at the entry.
- [A command keeps to its owner](keeping-turns.md), and an add's answer is sifted there: seven ways in which turns were lost.
- [Fewer resets](fewer-resets.md): the clock in each nonce lets links outlive a short pause, and a full stream drops one message where it dropped the link.
- [Links that last](links-that-last.md): a link keeps its keys through a cut and has a connection only while it needs one, so a heal makes no handshake and an idle member costs no packet.
- [Signed orders](signed-orders.md): no count of witnesses tells two thieves from two survivors, so the admission key signs each leave and removal.
- [Revocation](revocation.md): removing a node revokes the credentials that its name had until then, and the node is told why it is refused.
- [Levels](levels.md): an upgrade rolls and can go back until it is finished, and the finish spreads with every message.
- [Mixed versions](mixed-versions.md): the handshake states the wire version, and the newer build decides whether the two can work together.
- [Path MTU](path-mtu.md): datagrams start large, and shrink only when they seem to vanish. The link has a simpler rule now.
- [Send windows](send-windows.md): large writes wait for room in each stream, where they used to be resent until they were refused.
- [Pulls by the group](pulls-by-the-group.md): cursors and confirmations as sets of bits, and slices of half a millisecond. Warming healed links gained nothing.
- [Returning nodes](returning-nodes.md): a node that restarts in a busy cluster catches up before it opens, and pulls give way on a saturated one.
- [Pulls](pulls.md): a log of changed keys replaced handoff, and the walks of trees after a restart.
- [Faults that made work](faults-that-made-work.md): why a heal stalled, and what each cure gained.
- [Rejoins that end](rejoins-that-end.md): a pull has a goal and a holder gets its backer again, but a saturated cluster still falls behind at a heal.
- [Growing trees](growing-trees.md): leaves divide, walks are on the channel, and an idle share of the link's cap is lent.
- [Shipping tables](shipping-tables.md): an empty disk is filled with sorted tables, past the log and the write buffer.
- [Full disks](full-disks.md): a reserve of room keeps a full disk readable, and indexes have a limit.
- [Markers](markers.md): a background request is resent only when it is proved lost, so a slow link no longer stops catching up.

## The disk

- [One slot for each key in use](slots.md): rows stay decoded, and reach their batch with no allocation. Fetching slots ahead gained nothing.
- [A long value is logged as a patch](patches-in-the-log.md): an add to 5,000 lines logs 12 KB where it logged 304, but still walks the whole row.
- [The storage engine](storage-engine.md): RocksDB behind our own log takes under half the CPU of plain RocksDB, and a third of fjall's, to rewrite a row.
- [Disk damage](disk-damage.md): a node rebuilds its database from every block that is still readable.
- [Data larger than memory](larger-than-memory.md): 20 GB on a node with 2 GiB showed two faults, both caused by the number of rows.
- [Erasure](erasure.md): rows are stored under a keyed hash, so a delete erases the name too, and old versions leave the files within a day.
- [Cold reads](cold-reads.md): a step that needs the disk is abandoned and run again, so a slow disk cannot freeze its node.

## Clients and operators

- [Jobs](jobs.md): a connection's waiting commands for one key share a read and a write, and are worked out in a pure crate.
- [A full memory of own writes](own-writes-when-full.md): old writes become notes of their dots, and no connection is closed.
- [Redis pipelines](redis-pipelines.md): commands run concurrently and stay in order for each key, and a queue beat futures by about a fifth.
- [Stock Redis clients](stock-clients.md): pinging before giving out the cluster's map cut failover to about a second.
- [A cut-off side fails one check, and goes on selling](failing-over.md): a check for balancers, stale reads by prefix, and how a proxy is known.
- [Seconds behind](seconds-behind.md): a node counts from when it last had all that a source had, since the log has no times.
- [Commands are timed at the door](timing-commands.md): what clients wait for, with their time in the socket.
- [A checkout with a context takes whole lines, or their older units](buying-what-was-seen.md).
- [A second port for cluster clients](cluster-port.md): one `MOVED` there announces a change of the map, and no plain client meets it.
- [Errors, statuses and commands keep the meanings that clients give them](words-that-clients-know.md): stock clients act on them unasked.
- [Transactions](transactions.md): `MULTI` works on one key, after refusing it let discarded writes through.
- [Strings and details](reserved-fields.md): they are fields that no client can name, and a key that got both a `SET` and an `HSET` shows both.
- [Sets, lists and counters](sets-lists-and-counters.md): they are ordinary fields, and an amount adds up because each of its digits is added as units.
- [A checkout's attempts agree by Paxos](agreed-checkouts.md): why a seal is not enough, and what two more rounds buy.
- [A checkout's record is its claim](exclusive-checkouts.md): it reads back and cedes what a rival has, with no lock and no clock. Why merges do not commit with a record first.
- [Checkouts and moves](checkouts-and-moves.md): `take` leaves a record in its cart, and a merge's terms only leave a part of its graft unsent.
- [Merging a guest's cart](merging-carts.md) (superseded): the merge first stored what it would move, so that a retry repeated exactly the same add.
- [Grafts](grafts.md): a merged unit's dot is worked out from the guest's, so merges count once with no plan and no idempotency key.
- [Correcting merges](correcting-merges.md) (superseded): a merge is saved on both sides of a split and only hides the guest's lines, so that the sweep can take back what it should not have moved.
- [An emptied guest gives nothing back](emptied-guests.md) (superseded): a clear leaves shadows in the row, so a shop's tidying up never costs the shopper a line.
- [Edits after a merge](edits-after-a-merge.md) (superseded): a replica that has the move turns the edit back, and its entry spares the shopper's units. With the proof of what a split hides.
- [A merge takes nothing back](taking-nothing-back.md): corrections guessed which came first, and a wrong guess lost a line. A merge now takes the tokens of the writes that it is to follow.
- [A merge sends every line](sending-every-line.md): `max` and `plain` counted on a line of the shopper's that might have gone. They now decide only what yields to it.
- [A half-moved line counts once, however it comes back](lines-that-go-round.md): a retry copied a plain number that held its own first copy. It now first ends what has been passed on.
- [A graft carries receipts](carried-receipts.md): the shopper's cart pairs the twins of a retried add itself.
- [A checkout hides its lines](hiding-taken-lines.md): what only one attempt took keeps its dots, so a removal still finds it.
- [Details that pile up](old-details.md) (withdrawn): a second write removed a line's oldest details, which let a clock choose what is kept.
- [Listing keys](listing.md): a cursor is a partition and a position, so a scan can go on through any node while the ring changes.
- [Writes that fit were refused as full](bug-refused-as-full.md): a rival's string and expired lines counted against them.
- [The change feed](change-feed.md): every copy lists the names that change, and a page reads those carts. Its bugs: [an old end came last](bug-feed-told-an-old-end.md), [changes went with nodes](bug-feed-lost-changes-with-nodes.md), [it caught up too soon](bug-feed-caught-up-too-soon.md), [it guessed how a cart ended](bug-feed-guessed-how-a-cart-ended.md), [an expiry lacked its deadline](bug-feed-expiry-lacks-its-deadline.md), [reused names ended it](bug-feed-ended-when-names-were-reused.md), [one cart held it up](bug-one-cart-held-up-the-feed.md), [leavers' changes had no limit](bug-leavers-changes-had-no-limit.md).
- [Scripts, `WATCH`, `RENAME` and transactions on several keys](scripts-and-watch.md): each is built of jobs on one key, which already take turns.
- [Importing from Redis](import.md): Redis names the keys that change and each is copied again, so no command is ever replayed.
- [Abandoned commands](abandoned-commands.md) (superseded): a Redis command had to prove that its client was still there before it removed anything.
- [Late commands](late-commands.md): those proofs refused good commands, so a node only looked for closed connections after a pause.
- [A fast path for HTTP](http-shortcut.md): plain requests bypass hyper, for 16 to 32% more throughput.
- [First limits on clients](client-bounds.md) (mostly superseded): one memory budget, idle timeouts, and checks that keep web pages out.
- [Memory for replies](client-memory.md): memory is reserved before a read, after 13.5 KB of requests took a node to 3 GiB.
- [Unauthenticated connections](strangers.md): they have their own limits, and the oldest is closed first.
- [Sharing a node by credential](sharing.md): whoever has least goes first, so a thousand connections count as one.
- [The tokens file](tokens-file.md): a mistake in the file never keeps a revoked token working.
- [An honest view](honest-view.md): a rejected node is not ready, hints are not a warning, and the charts open with their past.
- [Machines and releases](machines.md): one command runs a node on each core, and a test runs a cluster from the package.
- [Rotating the context key](context-key-rotation.md): it changes with the secret, and old contexts work until it is retired.
- [Operating the cluster](operating.md): any node gathers the whole cluster's state on demand, and nothing is sent while nobody looks.
- [Small switches](switches.md): why each that belongs to no larger design is off by default.
- [Routine work asks about one node's partitions](routine-work.md), and never waits for the whole cluster to settle.
- [Finishing transactions](finishing-transactions.md): once one key is written the rest are, from reads that were made in time.
- [An acknowledged byte](acknowledged-bytes.md): after a stall, a removal waits for proof that its client is there.

## Testing

- [What came of the suspicions against 0.2.0](suspicions-of-0-2.md).
- [Suspect tests were looped on crowded cores](tests-on-crowded-cores.md): one found a bug, and two need their own cores.
- [Old demands stand beside the looser bounds](restored-demands.md): as expected failures.
- [Tests that ask for less since the fixes of level 12](looser-tests-at-level-12.md).
- [Tests that ask for less at level 13](looser-tests-at-level-13.md), and what would restore each.
- [The simulator](simulation.md): the production protocol runs from a seed under two checkers, and planted bugs prove that the checks can fail.
- [Simulating slowness](simulating-slowness.md): links, disks and processors got rates and queues, after a million clean runs had missed three real bugs.
- [Honest stories](honest-stories.md): stories pick traffic by meaning, and fail if their fault never happened. Before, two thirds passed with their messages renamed.
- [Planted bugs of records](planted-bugs-of-records.md): copies that wait in the channel brought records along at a heal, so stories now let a cut be noticed first.
- [Narrowing the excuses](narrowing-the-excuses.md): the simulator excused any missed degraded write beside a cut, and anything after a revert. It now names five known bugs instead.
- [Searching every feature](searching-every-feature.md): random search had no merges, checkouts, types or feed. With them it finds fourteen old bugs, and found nine new ones.
- [Simulating storms](simulating-storms.md): 600 nodes under load on machines that share a finite link, scaled down to fit one core.
- [The history checker](history-checker.md): clients' answers are judged by bounds on each quantity, with no knowledge of the store's code.
- [Faults on real processes](fault-runs.md): millions of recorded operations gave no wrong answer, though an independent recorder found late and refused ones.
- [Storms on the new data path](storms-on-the-new-path.md): probes and sweeps filled the links, so a node's probes share a ration and a large cluster is seldom swept.
- [Followers](followers.md): a holder tells only the members that read its partitions, so a cut of 600 nodes heals.
- [Crowds of holders](crowds-of-holders.md): a state sends each list of partitions once, and a read no longer takes the cube of its holders.
- [Two storms fed on holders](storms-that-fed-on-holders.md): a hot key's writes stay with its owners, and a founding's reads ask only those.
- [Telling a slow link from a cut](slow-or-cut.md): it takes one round trip, and why no store can do much better.
- [A slow pong gives links their patience at once](presumed-round-trips.md): one round trip at any size of cluster, where it took three.
- [The stall at a heal](heal-stall.md): a frame that was lost with its stream waited for half the length of the cut.
- [Reads through an outage](reads-through-an-outage.md): what kept the slowest read in a hundred over 50 ms, even with processor time to spare.
- [The promises, checked with the channel](promise-check-with-the-channel.md): 39 recorded runs lost no write, and showed an older bug that refuses writes after jumps of the clock and a heal.
- [The load generator](load-generator.md): every benchmark answer is checked, in bounded memory.
- [The shop workload](shop-workload.md): hash commands cannot say `degraded`, so their answers are judged once the nodes' counters are in.
- [One pool of tests](test-pool.md): every test is a job, longest first, and those with real clocks have cores of their own.
- [One of each tool](one-of-each-tool.md): one cluster launcher, admin client and plotter replaced three or four copies of each.
- [Checking what the tests excuse](checking-the-excuses.md): a review found one excuse with no end, and a limit that random search never reached.
- [The tests that changed with the data path](review-of-changed-tests.md): a review of which are less strict, and whether the design allows it.
- [The tests that changed for format 6](review-of-tests-for-format-6.md): which are less strict, and why nine planted bugs were no longer caught.
- [The last tests that changed for 0.2](review-of-tests-for-0-2.md): the search and two planted bugs prove less, and two bugs in deadlines that a checkout missed.
- [The last tests that changed for format 7](review-of-tests-for-format-7.md): one rule of the checker excuses an open bug, and the rest are as strict or were wrong.
- [Bugs](bugs.md): every bug found, and the method that found it.
- [What no store can do: the proofs](proofs.md): each trigger of the known issues against its argument, and two that the arguments did not cover.

## Speed and scale

- [What the fixes of level 12 cost](cost-of-level-12.md): about 4% more CPU, which at the target's rate is seconds of queue.
- [Letting work gather](gathering.md): a busy node waits a millisecond or two, so that packets and fsyncs are shared.
- [From the baseline to version 0.1](baseline.md): fewer loop turns and fsyncs gained about 40%, and cheaper decoding gained nothing.
- [600 nodes](fleet.md): pings and fallback searches multiplied into storms, and mirrored placement cut the packets.
- [What the fixes cost](cost-of-correctness.md): the fixes after version 0.1 cost 22 to 24% of its speed, with no single cause.
- [The waits of a read](waits-of-a-read.md): shorter turns, sooner repeats and short time slices, at the price of idle CPU.
- [The halves of a turn](halves-of-a-turn.md): packets leave twice in a turn, syncs come half as often, and fat LTO gained nothing that we could show.
- [Rows merge in place](merging-in-place.md): a merge costs what its delta does. Encoding and decoding still cost what the row does.
- [Why hot rows are long](hot-rows.md): concurrent sets get a lane of their own, and unused dots no longer split a context.
- [Ceilings on costs](ceilings-on-costs.md): a test counts what each kind of request takes.
- [A busy entry's writes leave together](departures.md): a tenth less CPU for a node, for 2 to 8 ms of gathering. Why the loopback and convoys stay.
- [A turn's writes are saved as one shipment](shipments.md): a ninth of the messages, whether writes are full or short. It splits where a replica tells them apart.
- [What an operation costs](cost-of-an-operation.md): a longer turn and huge pages gave most of the gain, and new data structures gave little.

## Bugs, worst first

### Saved data is lost, or a node is stuck

- [A retry with `expires_in` through a lagging owner made later adds expire](bug-retry-through-a-lagging-owner-expires-adds.md) (fixed): only its home was asked whether it was a retry.
- [A unit that a removal could not see loses its line's details](bug-unseen-unit-loses-its-details.md) (superseded): the removal's date tells it from a new line. [So did an add just ahead of one](bug-add-beside-a-removal-loses-its-details.md) (fixed).
- [A retried checkout left a line in no order and no cart](bug-retried-checkout-loses-a-line.md) (fixed): what only some attempts took is put back.
- [Tidying a guest's cart took the shopper's line](bug-tidying-takes-a-line.md) (fixed): a removal saved its time, and now nothing is taken back.
- [Clearing a guest took a nameless item from the shopper](bug-clear-takes-a-nameless-line.md) (fixed): the empty name was taken for an object's.
- [A grown cluster confirmed a write on one disk](bug-grown-cluster-saves-on-one-disk.md) (fixed where nodes can write beside the cluster file).
- [`RENAME` splits an add from its `expires_in`](bug-rename-splits-expires-in.md) (fixed).
- [A retry with `expires_in` gave its lifetime to the shopper's next cart](bug-retry-renews-the-next-cart.md) (fixed): it now gives only what its first attempt may owe.
- [A machine started nodes of the old cluster beside a restore](bug-machine-passes-over-a-restore.md) (fixed): it now refuses, and new nodes that their seeds reject take no writes.
- [An export lacked a value that was renamed onto another key](bug-export-misses-a-rename.md) (fixed): its second pass now takes changed values too.
- [A replaced twin's trace passed for a line](bug-trace-passes-for-a-line.md) (fixed): a store now ends it.
- [A move could leave a line in neither cart](bug-move-leaves-a-line-in-neither-cart.md) (fixed): a line now leaves its cart only if the other has it.
- [A memory snapshot can lose a saved write](bug-revert-loses-a-write.md) (fixed, unless the node's witness is put back too: then writes that look alike, which no bounded row can tell apart, can be lost, and an older removal can miss its item).
- [After a revert, a saved decrement is undone where its units have moved](bug-moved-units-come-back.md) (fixed).
- [After a revert, a pile with many issuers loses even its last put](bug-pile-of-many-lanes-loses-a-put.md) (fixed): they share 64 hashes.
- [After a revert, a removal raised a quantity](bug-removal-mistakes-another-write-for-its-units.md) (fixed): it took another line's write for the units that a decrement had seen.
- [One large cart stopped a node from ever catching up](bug-large-row-never-travels.md) (fixed): a row of any size now travels, and goes last.
- [Paying for a large row stopped the repair of other keys](bug-arrears-stop-repair.md) (fixed): a sync steps aside while it waits, and hints are paid by instalments too.
- [Failing reads made a node erase a healthy disk](bug-failing-reads.md) (fixed): a failed read is no longer damage, and a sector is given up only if the other owners are sound.
- [Wrong bytes for a while cost a node its rows for good](bug-wrong-bytes-for-a-while.md) (fixed): what a salvage cannot read is kept, and taken back when it can be.
- [A restart hid the holes that a salvage had left](bug-salvage-mark.md) (fixed): a flush with no commit cleared the flag of a salvage.
- [A log with no readable record passed as whole](bug-blank-log.md) (fixed): each file now keeps a record that no commit writes over.
- [Expiry destroyed carts whose renewal was saved](bug-renewals-were-lost.md) (fixed): a cart is now hidden at its deadline, and destroyed only when no renewal can turn up.
- [An emptied cart or a plain `SET` took another write's deadline](bug-deadline-of-another-write.md) (fixed): a deadline counts only while something that was seen under it is left.
- [An edit with an old context brought back a deadline that had been dropped](bug-old-context-revives-a-deadline.md) (fixed by [stamps](stamps.md)).
- [The retry of a deadline deleted a later add](bug-deadline-ignores-its-key.md) (fixed): its idempotency key was ignored, and is now refused.
- [A deadline from before a delete took later adds](bug-deadline-from-before-a-delete.md) (fixed): a write that empties a cart now says when.
- [A lifetime that was counted late took later adds](bug-late-lifetime-takes-later-adds.md) (fixed): it now takes only what its writer saw, or what surely came in time.
- [A wrong clock and a slow owner left a lifetime without a time](bug-third-clock-is-late.md) (fixed): another machine is now asked.
- [What a search of features in every mode found](features-in-every-mode.md) (fixed): a clock that had jumped, two wrong words of the feed, and two races of checkouts.
- [One machine's wrong clock expired carts](bug-one-machines-clock.md) (fixed): clocks and notes count by machine.
- [Adds expired on a machine that started with a slow clock](bug-slow-clock-at-a-start.md) (fixed): they get a birth that no earlier deadline is for.
- [Two empty volumes had a renewed cart destroyed](bug-empty-volumes-destroy-a-renewal.md) (fixed): the sweep waits for disks that go together.
- [A late clear hid that a cart had been emptied in time](bug-late-clear-hides-an-emptying.md) (fixed): a row keeps every time of emptying, or a stretch that has it.
- [A removal undid a decrement that it had not seen](bug-removal-undoes-a-decrement.md) (fixed).
- [Concurrent decrements count as one](bug-concurrent-decrements.md) (fixed).
- [An abandoned command removed a later add](bug-abandoned-command.md) (fixed): a node now looks at the connection between a request's read and its write.
- [A TLS close was not seen](bug-tls-close-is-not-seen.md) (fixed): the node now asks the TLS session as well as the kernel.
- [A planned restart made stock clients add twice](bug-restart-doubles-adds.md) (fixed): a node closes between pipelines, and opens its ports once it has its name.
- [A close behind a full socket is not seen](bug-close-behind-a-full-socket.md) (fixed): after a stall, a connection now reads ahead to find it.
- [A handoff left fewer than W copies](bug-handoff-below-w.md) (fixed): stand-ins keep rows while the owners are too few.
- [A stand-in kept a row to itself](bug-stand-in-misses-a-row.md) (fixed): its handoff began before the row was on its disk.
- [The cluster was "Settled" while a saved write had one copy](bug-settled-with-one-copy.md) (fixed): owners now compare after a disk is lost, and after any start.
- [An export left out saved carts, and said that all matched](bug-export-omits-carts.md) (fixed): it now waits until no member can hold a write that reads would miss.
- [An import brought back carts that had been checked out](bug-import-revives-carts.md) (fixed): its own degraded writes surfaced after its deletes.
- [An import missed a failover, `SWAPDB` and the deadlines of fields](bug-import-misses-changes.md) (fixed): it exited with 0 in each case, and now fails and says what to do.
- [An import took its own pause for quiet in Redis](bug-import-takes-a-pause-for-quiet.md) (fixed): quiet counts only up to when it last asked.
- [An import deleted a key because of a change in another Redis database](bug-import-follows-another-database.md) (fixed): it deletes only keys that it has seen in its own.
- [A full cart could be exported and not imported](bug-full-cart-cannot-be-imported.md) (fixed): its quantities are now added if they do not fit as values.
- [An import made its Redis evict keys](bug-import-evicts-its-source.md) (fixed): it now measures a key before it reads it, and fails if Redis evicts.
- [The scrub checked the page cache](bug-scrub-reads-the-cache.md) (fixed): it now reads the device.
- [An import forgot the carts that it could not copy](bug-import-forgets-a-refusal.md) (fixed): a refusal that came just before "Ready to switch" was wiped.
- [An import dropped live sessions on the word of its own clock](bug-import-believes-its-clock.md) (fixed): deadlines are now judged by the cluster's clocks.
- [A backup lost the lines of guests who logged in meanwhile](bug-backup-loses-a-merge.md) (fixed, for the nodes that it reaches): merges wait until every copy is made.
- [A copy that its backup had given up on lost merged lines](bug-late-copy-is-restored.md) (fixed): `restore` refuses it.
- [A backup lost the rows of nodes that left meanwhile](bug-backup-across-a-leave.md) (fixed): so do leaves, and a removal fails the backup.
- [A backup counted an empty node as a copy](bug-backup-counts-empty-nodes.md) (fixed): it now counts the voters of each partition.
- [A backup missed rows that were being handed off](bug-backup-misses-moving-rows.md) (fixed): nodes keep them until the copies are made.
- [A backup lacked rows that a voter had yet to sync](bug-backup-before-sync.md) (fixed): a node now syncs what it has before it makes its copy.
- [A restore checked no file](bug-restore-checks-nothing.md) (fixed): backup and restore now read every checksum.
- [`ZADD NX` undid a saved score](bug-zadd-nx-undoes-a-score.md) (fixed).
- [Two renames onto one list gave one's head and the other's tail](bug-renamed-lists-hide-elements.md) (fixed).
- [`MOVED` reordered a pipeline, and reached the program](bug-moved-reorders-a-pipeline.md) (fixed).
- [A closed client's `DEL` wiped a later add, behind a slow link](bug-close-behind-a-slow-backlog.md) (fixed).
- [`RENAME` and watched transactions raced with other commands](bug-commands-on-several-keys-race.md) (fixed while commands take turns).
- [A transaction moved a line into a full key, and it was in neither](bug-move-into-a-full-key.md) (fixed).
- [An import or export went on in another cluster](bug-transfer-strays-into-another-cluster.md) (fixed): each request now names its cluster.
- [An import that was refused wrecked the live cart](bug-refused-import-wrecks-a-cart.md) (fixed): it cleared the cart before a later write was refused.
- [A damaged backup id, or a reused name, restored a stray cluster](bug-restore-makes-a-stray-cluster.md) (fixed): both are now refused.

### Security

- [A leave revokes no credential](bug-leave-revokes-nothing.md) (open): the name must be removed as well.
- [A flood pushed out a client in its handshake](bug-flood-pushes-out-a-client.md) (fixed): the address with the most strangers now loses one.
- [A deleted token went on working while its file's disk hung](bug-tokens-file-hangs.md) (fixed): the file now counts as unreadable after 30 s.
- [A salvage took a client's value for rows](bug-salvage-believes-a-value.md) (fixed): a block is now believed only for its place in the table.
- [One token's scripts kept all others waiting](bug-scripts-hold-every-slot.md) (fixed): no token gets every slot, and time is checked between instructions.
- [A revoked machine stopped the cluster through a joiner](bug-revoked-machine-through-a-joiner.md) (fixed in part): a node asks what is revoked before it believes callers, and before it takes one peer's word for a removal.
- [A removed machine's last message was believed](bug-last-word-of-a-removed-machine.md) (fixed): a removed member's word dismisses nobody.
- [A removal left a credential valid](bug-removal-leaves-a-credential.md) (fixed, but for two removals that are dated by wrong clocks): a removal closes the name, and only its number opens it again.
- [One token can slow the others, and a readable credential is accepted](bug-one-token-stalls-others.md) (fixed, but for floods of handshakes).
- [Recorded packets can be replayed just after a revert](bug-replay-after-a-revert.md) (open): the node has forgotten that it took them.
- [A flood of `/metrics` slowed every other token](bug-metrics-flood.md) (fixed): requests that wait together share one page.
- [A salvage kept deleted objects for good](bug-values-without-rows.md) (fixed): values whose rows were lost are now deleted.
- [Expired carts outstayed `--erase-within`](bug-sweep-outlasts-erasure.md) (fixed): a sweep that is late leaves its pace behind.
- [A deleted cart can keep a hash of an item's name](bug-burial-outlasts-erasure.md) (open): a burial waits for dots that were lost. Keying the hash by the cart's name failed.
- [A restored node undid a rotation of its secret](bug-restored-node-undoes-a-rotation.md) (fixed): its own cluster file now counts once it is changed.
- [`--addr http://` with `--tls-ca` sent the token in the clear](bug-token-in-the-clear.md) (fixed): it is now an error.

### Wrong answers

- [A retried put shows beside what replaced it](bug-retried-put-shows-beside-its-successor.md) (fixed): an object's context has the receipts of its last sixteen puts.
- [Two retries beyond a split take the next cart's deadline](bug-retries-drop-the-next-deadline.md) (fixed): a blank deadline leaves no sign on another.
- [A renewal that raced with an edit left its cart no deadline](bug-renewal-races-a-swap.md) (fixed).
- [The systemd unit hid the device that tells of snapshots](bug-unit-hides-vmclock.md) (fixed, untried).
- [`can-stop` took silence for yes, and a new disk for the old one](bug-can-stop-takes-silence-for-yes.md) (fixed).
- [`can-stop` relied on full disks](bug-can-stop-relies-on-full-disks.md) (fixed).
- [The feed called an expiry from before the upgrade a delete](bug-old-expiry-passes-for-a-delete.md) (fixed): an old row gets the lowest epitaph, and its entries' order decides.
- [The feed missed what leavers had passed on to an earlier build](bug-feed-misses-old-inherited-changes.md) (fixed).
- [Reads pass over holders whose disks have failed](bug-reads-pass-over-failed-holders.md) (fixed): a holder names who else got its writes.
- [A read passes over holders behind a full link](bug-reads-pass-over-far-holders.md) (fixed): one slow answer earns a wait.
- [Two leaves at once can leave fewer than W members](bug-two-leaves-go-below-w.md) (open).
- [A retry left its cart a short deadline that had never seen it](bug-retry-leaves-a-short-deadline.md) (fixed).
- [A retry can shorten a renewal that a checkout has voided](bug-retry-shortens-a-void-renewal.md) (fixed).
- [An add can expire with a deadline that a checkout beyond a cut should have dropped](bug-add-expires-after-a-checkout-beyond-a-cut.md) (fixed): it lent its time to another.
- [A closed client's `EXPIRE` can take a later add](bug-closed-expire-takes-a-later-add.md) (fixed): the node looks for the close again as the write's dots come.
- [An add that overflowed showed until it was taken back](bug-overflow-shows.md) (fixed): its home holds it back, or else it stays and answers nil.
- [Five bugs that were given tests, and no fix](bugs-left-in-the-doors.md) (open).
- [A removal behind a slow link lost its `expires_in`](bug-slow-removal-drops-its-lifetime.md) (fixed): a slow read passed for a repeat.
- [An export held carts that had never existed](bug-export-mixes-two-reads.md) (fixed): it laid one read over another.
- [A renewal that saw no cart cost the cart its deadline](bug-blind-renewal-shakes-a-deadline.md) (fixed).
- [A cut-off side saved every edit twice](bug-edits-saved-twice-in-a-cut.md) (fixed for carts with no deadline).
- [A merge was refused while its connection wrote to the guest](bug-merge-refused-on-a-shared-connection.md) (fixed): it now looks only for writes from before it began.
- [Two checkouts both got the cart as its owner changed](bug-two-keepers-in-a-move.md) (fixed): the former keeper hands its turns over.
- [A rolling change of R and W read stale](bug-rolling-change-of-quorums.md) (fixed): members tell each other their quorums.
- [A bought item came back after an outage of a night](bug-receipts-age-in-a-long-outage.md) (fixed for up to 40 hours).
- [Two checkouts can get one line under two ids](bug-one-line-has-two-ids.md) (fixed for a resent add): one id for a line cannot show every overlap.
- [A line that two sides had merged came back, or counted twice](bug-bought-line-comes-back.md) (fixed): a correction now knows which copy is the double.
- [An add turned another type into a hash](bug-adds-change-a-keys-type.md) (fixed): a read now decides whenever the home has another type.
- [Adds to text or to another type were saved](bug-add-misses-a-type.md) (partly fixed): reports have the type, and such an add answers nil. Taking it back made the error untrue.
- [An add was told of units that had been removed](bug-add-counts-removed-units.md) (fixed): an edit says which removals it only repeats.
- [A read left out an owner that was in reach](bug-read-leaves-out-an-owner-in-reach.md) (fixed): it compares receipts in pages.
- [A trim or a pop could be undone](bug-trim-is-undone.md) (fixed): it repeats the removals that it has read.
- [Adds were told the sums of other turns](bug-adds-are-told-other-sums.md) (fixed): the home takes out the new units, and one tally puts them back.
- [Adds were told other sums as their key's owners changed](bug-adds-in-a-move-get-other-sums.md) (fixed): seven causes, of which the first was a handover that did not wait for answers.
- [A read beside an unawaited `CART.ADD` showed it too early](bug-read-shows-own-add-too-early.md) (fixed): such a read is made again.
- [No node gives turns beside a full disk, or in a data center with no partitions](bug-no-node-gives-turns.md) (fixed): the first owner elsewhere that has room gives them.
- [An add that is removed at once can answer nil](bug-removed-add-answers-nil.md) (open): the read of its line comes too late.
- [A retry with `expires_in` took the deadline from its cart](bug-retry-drops-a-deadline.md) (fixed): saving it again made it look late.
- [A slow write can split a watched move](bug-slow-write-splits-a-move.md) (fixed): the second key is held for less time than the first may take to save.
- [Two shortcuts let a read pass over a holder](bug-reads-pass-over-a-holder.md) (fixed): both are deleted.
- [A gap in the change log let an old disk vote](bug-gap-in-the-change-log.md) (fixed): a dropped range now takes the batch's own entries.
- [An owner showed both attempts after fetching from a stand-in](bug-backfill-without-receipts.md) (fixed): no row travels without its receipts.
- [A retry brought back an item that a read had shown among many](bug-many-attempts-shown-from-memory.md) (fixed): such a read waits for the disk.
- [With an owner down, a login leaves lines with the guest](bug-login-leaves-lines-with-the-guest.md) (fixed from level 13): its answers now say so. Dropping them at the next login lost lines.
- [A merge's retry took the next guest's line](bug-merge-retry-takes-a-later-line.md) (no store can avoid it): to give it back did more harm.
- [A chain of merges kept a removed line](bug-second-merge-outruns-a-correction.md) (superseded): a move from a split now stays open for 20 s longer.
- [A line that was saved for later missed its removal](bug-saved-for-later-keeps-a-removed-line.md) (superseded): a move of some items no longer takes that for an emptying.
- [A merge with `max` kept units that the guest had removed](bug-max-is-not-corrected.md) (superseded): a move now records what was not sent.
- [A login that was sent twice brought a retried add twice](bug-double-login-doubles-an-add.md) (fixed): an attempt now claims anew when a twin turns up.
- [A merge with `max` left details that outlived their line](bug-max-leaves-details.md) (superseded): it now sends them only with a unit.
- [A merge with a reused key got 200 and moved nothing](bug-reused-key-skips-a-merge.md) (fixed): it now gets 422.
- [A large checkout's token could not be sent back](bug-token-of-a-large-checkout.md) (fixed): it named every line.
- [Retiring a data center let an old disk vote](bug-retiring-lets-an-old-disk-vote.md) (fixed).
- [`can-stop` let the only copies of saved writes go](bug-can-stop-lets-holders-go.md) (fixed).
- [`cjson` changed arrays and numbers](bug-cjson-changes-shapes.md) (fixed): it now follows Redis's rules.
- [A script lost confirmed updates](bug-script-goes-out-of-turn.md) (fixed): an edit that depends on its read is never merged out of turn.
- [At a heal, two strict checkouts both got the cart](bug-turn-ends-before-its-merge.md) (fixed): a turn lasts until its delta is merged.
- [A strict checkout got a retried add twice](bug-overtaken-edit-gets-twins.md) (fixed): an overtaken edit compares receipts.
- [A read can miss a degraded write](bug-reads-miss-degraded-writes.md) (fixed).
- [A degraded Redis read answered anyway](bug-redis-reads-were-stale-in-silence.md) (fixed): it now waits, and then fails with `-TRYAGAIN`.
- [A suspended machine read stale data](bug-suspended-machine-reads-stale.md) (fixed): quorum reads are now the default.
- [A lessee that was put back by 26 ms read stale](bug-lessee-put-back-reads-stale.md) (fixed): questions to the timekeeper go on the channel.
- [Local reads can be stale without saying so](bug-leases-read-stale.md) (fixed, but for a data center of one machine and some late writes): a holder asks a second machine the time, and a grantor checks that its holders have each write.
- [One Redis connection can lose its own order](bug-connection-loses-its-order.md) (fixed): it now remembers its writes, and merges them into its reads.
- [Two owners on old or empty disks answer before they have caught up](bug-owners-answer-before-catching-up.md) (fixed): only an owner that votes can vouch for another.
- [With six owners, the default quorums did not overlap](bug-six-owners-read-stale.md) (fixed): `init` now chooses R + W > N.
- [Replaced, removed or reverted owners give stale reads that are not flagged](bug-ousted-owners-read-stale.md) (fixed in part): the small side of a cut flags its reads, and a node that wakes waits or catches up.
- [A lone node shows carts as empty while their rows read wrong](bug-lone-node-shows-lost-rows-as-empty.md) (fixed): it refuses reads until the rows are back, or are given up.
- [A lone node hid its holes after a lost table, and in a backup](bug-lone-node-hides-its-holes.md) (fixed): a missing table counts as unread, and the backup fails.
- [No lease without a timekeeper](no-lease-without-a-timekeeper.md): a data center's only machine reads by quorum. [A patch](no-lease-without-a-timekeeper.patch) that waits every lease out took writes past 2 s.
- [Leases at the home](leases-at-the-home.md): every write waits out the leases that lack it, and the next has a late holder's revoked. Also hurried looks.
- [Four losses after a revert that no proof excused](reverts-that-can-be-mended.md): a refused edit, a twin, a decrement and a put in a pile are kept. A saved edit under a removed dot is not.
- [An edit that a revert has stranded is set aside, and saved again on proof](stranded-edits.md): a peer's cursor proves a revert, even across restarts.
- [A revert is told by the hypervisor](reverts-with-the-witness.md), where it can be. Puts with one dot are compared by value, and slow witnesses are waited for.
- [Nobody votes on a copy with holes](holes.md), unless enough others are whole: lost tables are not shown as empty carts.
- [A lone node still hid its holes](bug-lone-node-misses-lost-tables.md) (fixed for N = 1): a salvage knows which tables there should be, and a new owner does not catch up from holes.
- [Merging a guest's cart revived, doubled and dropped lines](bug-merge-of-a-guests-cart.md) (fixed): a merge now reads every owner, and claims the lines first.
- [A merge can miss a removal, or be refused for good](bug-merge-misses-or-blocks.md) (fixed): attempts now agree on a winner. A missed removal was thought to have no cure.
- [A merge ignored a huge negative number, and drops a line that was lowered to zero](bug-merge-of-odd-numbers.md) (fixed).
- [A retry counted twice, or brought a removed item back](bug-retry-counts-twice.md) (fixed in part): dots no longer travel ahead of their records, and an owner catches up on records. Two narrow cases with lost disks are left.
- [A write that was stored again travelled without its record](bug-stored-again-without-its-record.md) (fixed): a third attempt could count too.
- [A read showed a retry before its aliases had come](bug-leased-read-before-the-aliases.md) (fixed): they now come with the word that its record is safe.
- [One dot stands for a whole record](bug-one-dot-stands-for-a-record.md) (fixed): after an edit of one of a retried request's lines, a strict read could count the others twice.
- [A failing Redis read made clients repeat the adds beside it](bug-tryagain-repeats-adds.md) (fixed): it gets `-TRYAGAIN` only where a resend is harmless, and fails before the client times out.
- [A power cut undid a read's sharing of a record](bug-power-cut-undoes-a-reads-sharing.md) (fixed in part): with a lost disk as well, a retry brought a removed item back. Any read's context now carries about sixteen records.
- [A power cut and a lost disk left half of a request](bug-power-cut-leaves-half-a-request.md) (fixed): burials overflow sooner than was thought, and a quorum read is no shield.
- [A request was seen in part](bug-request-seen-in-part.md) (fixed): an edit repeats removals only in the lines that it replaces.
- [A retried put showed on two pages](bug-twins-on-two-pages.md) (fixed): a cursor carries the dots that its pages showed.
- [An add to text can be saved and never show](bug-add-to-text-in-a-cut.md) (fixed for slow owners, and a limit in a cut).
- [`HINCRBY` can give a wrong answer](bug-hincrby-answers-wrongly.md) (fixed): it is now refused on text, answered in turn, and nil when the quantity is not known.
- [Expired sessions came back, and overwritten strings showed again](bug-sessions-came-back.md) (fixed): a Redis write now carries the time of two clocks.
- [A line can outlive its cart's deadline](bug-line-outlives-its-cart.md) (fixed by [stamps](stamps.md), but for deadlines from before an upgrade).
- [Racing first adds lost the deadline](bug-racing-first-adds.md) (fixed): two writes in one delta passed for one.
- [A write at the deadline left its key with none](bug-write-at-the-deadline.md) (fixed): it rested on the old key, and began a new one.
- [A login after a checkout expired with the old cart](bug-login-after-a-checkout-expires.md) (fixed): a graft never knew which cart it joined.
- [A retry that began a new cart expired with its first attempt](bug-retry-expires-with-its-first-attempt.md) (fixed): the later attempt now counts, so a line can be late.
- [A merge with `max` or `plain` lost units as the shopper's cart expired](bug-max-at-the-shoppers-deadline.md) (fixed): it now sends the rest to her next cart.
- [A merged line expired with a deadline that no read showed](bug-merged-line-beside-an-expired-cart.md) (fixed): an earlier cart's lines passed for that deadline's.
- [The token of a write with `expires_in` lacked its deadline](bug-token-omits-the-deadline.md) (fixed): it was that of the changes alone.
- [`expires_in` missed its own add](bug-expires-in-misses-its-add.md) (fixed): the deadline came from a read that lacked the add.
- [A retry with `expires_in` made later adds expire](bug-retry-with-expires-in.md) (fixed): it replaced whatever deadline the key had by then.
- [A checkout across the upgrade kept its deadline](bug-checkout-across-the-upgrade.md) (fixed): an old context's time passed for a deadline that was over.
- [A cart lost its deadline, and expired lines came back](bug-deadline-lost-with-a-node-down.md) (fixed): footings took silence for a checkout.
- [A line that was saved for later and moved back expired](bug-line-moved-back-expires.md) (fixed): the deadline of the emptied cart was only idle.
- [An add expired with a guest's cart that a login had emptied](bug-add-expires-after-a-login.md) (fixed): a merge left the deadline live.
- [An add beside a login expired, and a checkout beside one sold a line twice](bug-requests-race-with-a-merge.md) (fixed): a merge took no turn.
- [A checkout got lines that a merge was moving](bug-checkout-gets-moving-lines.md) (fixed): waiting was not enough, and taking sold lines back lost some.
- [Edits during a merge were miscounted, or got the wrong deadline](bug-edits-during-a-merge.md) (fixed): it moved only what its first read had shown.
- [Lines expired from a cart that showed no deadline](bug-deadline-that-no-read-shows.md) (fixed): reads went by the latest birth.
- [A checkout in a split undid a renewal](bug-degraded-read-spares-a-void-deadline.md) (fixed): old drops could not be told from new.
- [A retried add outlived its cart](bug-late-attempt-outlives-its-cart.md) (one cause fixed): a stalled attempt amended its stamp.
- [A checkout undid a renewal, and an add expired](bug-clear-undoes-a-renewal.md) (fixed): a shorter deadline from beyond a split was all that was left.
- [An add expired with a cart that had been emptied](bug-add-expires-with-an-emptied-cart.md) (fixed): its deadline could not tell that it had missed a removal.
- [A removal just after the deadline brought the cart back](bug-removal-revives-an-expired-cart.md) (fixed): the answer to its look was thrown away.
- ["Add a pen, remove the mug" dropped the deadline](bug-swap-drops-the-deadline.md) (fixed): the order of a request's changes now counts.
- [`DBSIZE` estimated far below its limit](bug-dbsize-estimates-too-soon.md) (fixed): its ranges now share their budget.
- [An `EXPIRE` that answers 0 can still give a deadline](bug-expire-answers-zero.md) (fixed): after a degraded read it now says `-UNCONFIRMED`.
- [A read gives up on slow owners](bug-read-gives-up-on-slow-owners.md) (fixed).
- [A read kept the votes of owners that had been replaced](bug-read-keeps-ousted-votes.md) (fixed): it now begins again when it hears of that.
- [Reads missed a write that a node held while it took its name](bug-held-write-is-missed.md) (fixed): what a node stored under a false ring is now marked.
- [A retry counted twice just after replaced owners were back](bug-retry-twice-beside-a-replaced-node.md) (fixed in part): the small side of a cut settles no record, and those that it had settled are woken to go with their rows.
- [A link that has just become slow is taken for a cut](bug-slow-link-taken-for-a-cut.md) (fixed, from when anything has crossed it).
- [A degraded write was answered before its mark had arrived](bug-answered-before-its-mark.md) (fixed): its replicas relay the mark, and it waits for that.
- [A read misses a holder that reaches no owner](bug-holder-reaches-no-owner.md) (fixed): a relay for marks helped, and holders that tell every member ended it.
- [A degraded read showed half of a request](bug-degraded-read-shows-half.md) (fixed): a later edit's context brought the removal without the add.
- [An edit shows before the request that it built on](bug-edit-shows-before-its-cause.md) (fixed): a read knows that it lacks one, and says so.
- [`HINCRBY` answered with the previous owners' quantity](bug-previous-owners-give-a-quantity.md) (fixed): only owners report, and while all are new the add reads its line.
- [`HINCRBY` answered with one owner's quantity](bug-one-owners-quantity.md) (fixed, unless every copy of the earlier add is out of reach): it answers nil if an owner that is catching up has more.
- [A `DEL` left what an owner that was catching up held](bug-removal-passes-over-an-owner.md) (fixed): the read before it now takes such copies in.
- [A degraded read counts a retry twice just after a heal](bug-settled-twin-travels-alone.md) (fixed in part): rows wait for the records that a cut has stranded, and bring those that were settled in the last two minutes.
- [A degraded read compared too few records](bug-degraded-read-compares-few-records.md) (fixed): it now asks for those that a page had no room for, and waits for slow replicas.
- [A strict read missed a removal, when two tokens had been merged](bug-merged-tokens-lose-a-removal.md) (fixed): the merge dropped a burial, for want of the dot's field.
- [The decoder took a row that no merge makes](bug-row-with-two-forms.md) (fixed): it expected the end of a dot that had ended.
- [Four wrong answers about odd names and very large numbers](bug-odd-names-and-largest-numbers.md) (fixed): in `cart get`, `HSCAN` and `EXPIRETIME`.
- [A `DEL` of several keys said that it wrote nothing, and had removed some](bug-refused-del-removes-keys.md) (fixed).
- [A hung disk passed for a healthy one](bug-hung-disk-passes-for-healthy.md) (fixed): `status` and `can-stop` now count it as failed.

### Hangs, crashes and refusals

- [`can-stop` keeps refusing a full node after a removal](bug-can-stop-waits-for-a-full-holder.md) (open).
- [A full owner cannot help to read a cart that is in use](bug-full-owner-fails-reads.md) (open).
- [A confirmed order was lost in a power cut](bug-confirmed-order-was-lost.md) (fixed): the answer waits for a disk.
- [A full disk that held a backup lost more room](bug-reclaiming-beside-a-backup.md) (fixed).
- [One owner holds up a leave, or a new data center](bug-changes-wait-for-one-owner.md) (open).
- [`upgrade finish --without` a full node reported failure](bug-finish-without-a-full-node-failed.md) (fixed).
- [`upgrade finish` shut out a node whose disk was full](bug-finish-shuts-out-a-full-node.md) (fixed): nobody asked whether it could write.
- [Full disks stayed full after nodes were added](bug-full-disk-keeps-handed-over-rows.md) (fixed): a few large deletions started no compaction.
- [An expired cart could not be read while its writes were degraded](bug-degraded-expiry-fails-reads.md) (fixed).
- [A full node lost every vote for one missed write](bug-full-node-loses-every-vote.md) (fixed).
- [Adding nodes never relieved full disks](bug-full-disks-stop-a-join.md) (fixed).
- [An owner behind a very slow link kept a cluster from settling](bug-slow-owner-makes-endless-pairs.md) (fixed).
- [Joins or leaves in two data centers stopped reads](bug-overlapping-moves-stop-reads.md) (fixed).
- [Adding or retiring a data center during moves stopped reads](bug-datacenter-order-ends-caretakers.md) (fixed).
- [The caretaker of a spare seat made a stale quorum](bug-spares-caretaker-reads-stale.md) (fixed).
- [With four owners, a read that heard more was refused](bug-four-owners-refuse-reads.md) (fixed).
- [Moves in two data centers stopped scans, and any move held up exports](bug-moves-stop-scans.md) (fixed, but for imports, and exports with a member away).
- [Joins, leaves and restarts in quick succession refused reads](bug-routine-changes-refuse-reads.md) (fixed, with one copy in each data center).
- [`can-stop` said yes although the owners that stayed could not reach each other](bug-can-stop-ignores-links.md) (fixed).
- [The slot map named a node whose port was closed](bug-slot-map-names-a-closed-port.md) (fixed).
- [Writes were refused or late when a clock jumped again and again in a cut](bug-clock-jumps-refuse-writes.md) (fixed).
- [A node that could not relabel its disk heard no peer](bug-unlabelled-disk-deafens-its-node.md) (fixed).
- [Each change of owners failed the reads that were under way](bug-ring-change-fails-reads-under-way.md) (fixed).
- [A pause beside a restart stopped reads for a whole outage](bug-pause-beside-a-restart-ends-a-pair.md) (fixed).
- [`can-stop` said yes, and checkouts then failed](bug-cover-cannot-tell-the-time.md) (fixed): a cover could not tell the time.
- [Transactions and scripts took memory that nothing counted](bug-memory-outside-the-budgets.md) (fixed): a `read` token could run a node out of memory.
- [One script aborted a node](bug-script-overflows-the-stack.md) (fixed): the compiler overflowed its stack.
- [A node went on answering itself](bug-node-answers-itself.md) (fixed): a question to itself was repeated at once.
- [A blip left requests waiting for minutes](bug-a-blip-left-requests-waiting.md) (fixed): the retry budget now refunds a resend that made up for a loss.
- [A pipeline that was sent whole could deadlock](bug-pipeline-deadlocks.md) (fixed): a large reply waited for the client to read the one before.
- [A Redis connection stalled itself](bug-connection-stalls-itself.md) (fixed): queued commands kept their turns, and its memory of a shared cart was quadratic.
- [A transaction of 40 KB took gigabytes](bug-keepttl-takes-gigabytes.md) (fixed): each `SET` with `KEEPTTL` removed every field of the cart again.
- [Some writes are refused or late with W nodes in reach](bug-writes-refused-with-w-in-reach.md) (open).
- [A write to a hot cart waited for a witness that was behind a queue](bug-hot-write-waits-for-its-witness.md) (fixed).
- [A hot cart's writes took ten seconds with healthy nodes in reach](bug-hot-write-waits-for-its-first-fallbacks.md) (fixed): they now leave its first fallbacks in time.
- [A write can be late after its coordinator's clock has jumped](bug-late-write-after-a-clock-jump.md) (not fixed): the node catches up, for which a starved one has no time.
- [300 nodes with a hot cart stop answering](bug-collapse-at-300-nodes.md) (open): four causes are mended, but traffic between 300 real nodes still grows after a heal.
- [Founding 600 nodes under load ran away](bug-founding-runs-away.md) (fixed, but slow): marks went round while rings differed, and reads asked the previous owners of each.
- [A read's second round never ends behind a narrow stream](bug-second-round-never-ends.md) (fixed).
- [A strict read never ended on a very slow stream](bug-reread-pages-pile-up.md) (fixed): copies of a reply piled up ahead of it.
- [A full cart refused wrongly](bug-full-cart-refuses-wrongly.md) (fixed): a degraded read holds a cart only to four times the limit.
- [A full cart refuses a retry whose first attempt is out of reach](bug-full-cart-refuses-a-retry.md) (open): it cannot be told from a new write.
- [`HINCRBY` answers nil with healthy owners in reach](bug-nil-with-owners-in-reach.md) (fixed): it reads its line for as long as its 2 s allow.
- [A line's details could make its cart unreadable](bug-unparsable-details.md) (fixed): they are now refused if a strict JSON parser would refuse them.
- [`HDEL` and `DEL` were refused for a whole outage](bug-removals-refused-after-a-restart.md) (fixed): they now take their context from a restarted owner's disk.
- [A node that was cut off refused late](bug-late-refusal.md) (fixed in part): a node that hears nobody asks everybody, but waits longer after a slow pong. A fix for that refused writes on slow links, and was undone.
- [A strained node was slow to find a holder or reader that had come back](bug-strain-hides-a-return.md) (fixed): the probes that reads need keep their pace.
- [A read missed a degraded write if one end had not heard of the other's join](bug-reads-miss-a-joiner.md) (fixed): whoever speaks on the channel is told and asked.
- [`status --wait` said "Failing" of a settled cluster](bug-status-counts-past-refusals.md) (fixed): it waits for past refusals to stop counting.
- [Showing the open bugs of load and delay](showing-open-bugs.md): a test for each, and the two that no run shows.
- [A large cluster did not settle across a link that stayed full](bug-upkeep-keeps-a-link-full.md) (fixed in part): hints were put off for ever, pings bred, and upkeep ignored the link.
- [A new owner listed its rows to the other owners](bug-new-owner-lists-its-rows.md) (fixed).
- [The churn test killed its new node before anything was saved](bug-churn-test-kills-too-soon.md) (fixed): the test was wrong.
- [A line outlives the deadline that came with it](bug-a-line-outlives-its-own-deadline.md) (fixed): addenda went to the wrong deadlines, which could also lose a line.
- [A slow pong bore out a slow clock](bug-slow-pong-bears-out-a-clock.md) (fixed in part): an add just after a deadline expired with it.
- [An empty slot hid a deleted cart](bug-an-empty-slot-hides-a-delete.md) (fixed): a move never ended, and one copy forgot a delete.
- [Fresh seeds for renewals find wrong answers](bug-fresh-renewal-seeds.md) (fixed in part): 3 of 515, of which one is probably the checker's.
- [Writes waited for what they could do without](bug-late-seeds.md) (fixed in part): four causes behind the late seeds.
- [Reads are degraded just after an owner's clock has jumped](bug-degraded-after-a-clock-jump.md) (open): they were reads of all three owners, of which one was catching up.
- [A write was refused without a try of a member that was back](bug-refused-without-a-try.md) (fixed).
- [One dead member keeps new owners from voting](bug-dead-member-stops-new-owners.md) (fixed, unless the ring changes again while all who take part in a move restart): the last voters go on guiding.
- [A bad sector and a restart stop two owners until an operator acts](bug-bad-sector-and-restart.md) (open): each waits for the other to vote.
- [Reads waited for a disk that hung](bug-reads-wait-for-a-hung-disk.md) (fixed): a node passes its own disk over, and a hedge past another owner's is refunded.
- [Large writes hung when TCP failed and UDP worked](bug-large-writes-hang-without-tcp.md) (fixed).
- [Two backups at once, or a bad name, stopped every merge](bug-backups-stop-merges.md) (fixed): no attempt begins twice.
- [Records of very wide writes stalled a node](bug-wide-records-stall-a-node.md) (fixed): they are not kept as recent.
- [Replies from a link that was slow can delay a resend by four seconds](bug-queued-replies-delay-a-resend.md) (superseded): each was taken for the latest news.
- [Membership got stuck](bug-membership-gets-stuck.md) (fixed, except that the member list fills after eight years).
- [A cluster was not Settled while retries kept racing](bug-racing-retries-never-settle.md) (fixed): a record that every owner has is not delivered, twins or not.
- [A replaced node started again with a retired secret](bug-retired-secret.md) (fixed): each run of a node begins with the secrets that were read last.
- [Nodes made each other catch up without end](bug-nodes-keep-doubting-each-other.md) (fixed): a late message began a new life, which made others doubt theirs.
- [A cluster never settles across a link that its gossip fills](bug-saturated-link-never-settles.md) (fixed): the news of a start is repeated by stream.
- [Requests wait for ever on a link that passes only streams](bug-requests-wait-on-a-full-link.md) (fixed, but for sweeps): some resends follow the knocks.
- [A replaced process that was given an order never stops](bug-order-to-a-replaced-process.md) (fixed): it now forgets an order that the members will not take.
- [An order that only a replaced process has can stop the member that it names](bug-stranded-order-stops-a-member.md) (fixed): the order is now signed, and passed on. An earlier fix let a removed node go on serving, and was undone.
- [A thief could join under made-up names](bug-thief-joins-under-made-up-names.md) (fixed): a name with a suffix is never a member.
- [A cluster with a data center drained is not settled under keyed writes](bug-drained-cluster-does-not-settle.md) (fixed): after a restart, no record counted as safe for an hour.
- [A starved node may never catch up](bug-slow-node-never-catches-up.md) (open).
- [A large row on a slow link holds up the repair of other keys](bug-large-row-holds-its-stream.md) (open): they share one ordered stream.
- [Ctrl-C could fail an import that it was meant to finish](bug-ctrl-c-fails-an-import.md) (fixed): the signal interrupted a read from Redis.
- [`cartwheel join` failed if its node started at the same moment](bug-join-fails-as-its-node-starts.md) (fixed): it now goes on to watch.
- [A join or leave failed the writes of ioredis](bug-ioredis-drops-writes.md) (fixed, but for a pipeline that has run in part).
- [With a certificate for a host name, no command outlived its node](bug-certificate-by-name-stops-failover.md) (fixed): another member may now show a certificate for that name.
- [A restore failed on an empty volume](bug-restore-onto-a-volume.md) (fixed): it now fills a directory that exists from within.
- [TLS and config files with a byte-order mark were refused](bug-tls-files-as-saved.md) (fixed): they are now decoded like the other files.
- [A read failed beside its own connection's write to a large cart](bug-read-fails-beside-a-large-write.md) (fixed).
- [Two examples failed in a rolling restart](bug-examples-fail-in-a-rolling-restart.md) (fixed).

### Bounds

- [Read p99 passes 50 ms](bug-reads-pass-50-ms.md) (open).
- [A cart's metadata can grow without bound](bug-metadata-grows.md) (open).
- [Three fixes have passed limits that were promised](bug-fixes-pass-three-limits.md) (open): on the cost of a pause, the runs of a line, and what a deleted cart leaves.
- [Overload grew a hot cart for good](bug-overload-grows-a-hot-cart.md) (fixed, unless nodes give up on each other).
- [Adds grew a large cart without end](bug-large-cart-runs-out-of-lanes.md) (fixed).
- [Requests and hints outlasted an overload](bug-overload-outlasts-its-clients.md) (fixed).
- [Values that replaced nothing grew a row without bound](bug-values-pile-up.md) (fixed): their number has a bound of its own.
- [Concurrent and keyed writes passed the limit on a cart without bound](bug-writes-pass-the-limit.md) (fixed): issuers count what is on its way, and doubt has a ceiling.
- [Equal details counted once towards a cart's size](bug-equal-details-count-once.md) (fixed): each copy is stored, so each counts.
- [A read asked any number of holders](bug-reads-ask-every-holder.md) (fix withdrawn): beyond sixteen it was degraded. It now asks each holder once.
- [Replay and repair can move far more than differs](bug-repair-moves-too-much.md) (open).
- [Marks doubled what a move sends](bug-marks-in-every-sync.md) (fixed): only a sync that needs marks now gets them.
- [Slow disks drew a burst of resends](bug-slow-disks-draw-resends.md) (fixed): it made a storm's test pass or fail by chance.
- [A slightly slower fsync caused a burst of resends](bug-slower-fsync-resends.md) (fixed): a slow disk's time is kept until a write has waited a quarter longer.

### Tests and examples

- [The test of a stopping node could run out of commands](bug-stop-test-runs-out-of-commands.md) (fixed).
- [The checker called a stranded write a stale read](bug-checker-dates-a-removal-too-early.md) (fixed).
- [A test of the memory budget failed now and then](bug-test-of-full-pools.md) (fixed): it waited for a state that lasted 2.5 s, and never came again.
- [Three tests took names for mirrors](bug-tests-took-names-for-mirrors.md) (fixed): they now ask the cluster.
- [The test of equal details failed on a fast machine](bug-test-of-equal-details.md) (fixed): two of its writes shared a millisecond.
- [Exports and imports waited for what could not come](bug-transfers-wait-in-vain.md) (fixed): a slow question, a late move, a full disk or two dead members.
- [A test of backups waited for a move that was already over](bug-test-of-a-slow-join.md) (fixed): its joiner never got the slow pace.
- [Storm tests shared a limit on memory](bug-storms-shared-a-memory-limit.md) (fixed): each now runs in a process of its own.
- [Stories that no longer caught their planted bugs](stories-that-lost-their-bugs.md) (fixed): holders, pulls and the roll call had come to pass them.
- [The example with node-redis could hang after a node was killed](bug-node-redis-hangs-after-a-kill.md) (fixed): the library's own bug, which a later version mends.
