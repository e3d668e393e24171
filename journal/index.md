# Every decision

Oldest first within each topic. An entry is current unless it says otherwise.
`scripts/journal-index` writes this page from the entries, so do not edit it.

## Carts and causality

- [What `set` means](assignments.md): concurrent sets are all kept and the largest is shown, where they used to add up.
- [A cart has a size limit, and one form](cart-limit.md): a cart is always one row, and a write that would grow it past 1 MiB is refused.
- [Applying a retried write once, by agreeing on its dots first](idempotency.md) (superseded by merging the attempts afterwards): claiming dots on a majority cost a round trip, and doubled writes when no majority was in reach.
- [Hashing clients' bytes under a secret key](keyed-hashes.md): a chosen item name could hide a write from repair, so clients' bytes are hashed with SipHash under a secret key.
- [Carts of any size, with their fields stored beside the row](large-carts.md) (superseded by the cart's size limit): carts of any size were served by storing their fields beside the row.
- [Setting a damaged large cart aside](lost-labels.md) (superseded by the cart's size limit, which removed the form of cart that needed): a damaged large cart was set aside until its missing fields were fetched.
- [Taking one off](lowering.md) (replaced by tickets and accounts, except for what it says of aliases): a lowering takes units that it saw, where it used to be a `set` that hid adds and outlived a checkout.
- [How a row is stored, and how a hot cart stays small](rows-and-lanes.md): a row is one list of dot ranges, and a busy line gets its own counter, so a hot cart stays small.
- [Why a row never forgets its old actors](shedding.md): forgetting old tombstones can lose or revive a write, so rows keep them.
- [The contract, and the starting design](starting-design.md) (historical).
- [Applying a retried write once, by merging its attempts afterwards](twins.md) (current for twins and aliases): replicas that meet two attempts at one write make them count once.
- [Expiry](expiry.md) (partly superseded): no clock is believed alone, and an expiry is an ordinary write.
- [A leaver's idempotency records go only to its successor](records-in-a-leave.md) (superseded by receipts): a leaver sent each idempotency record once, to its successor.
- [Stamps are decoded, merged and encoded without sorting](cheaper-stamps.md): no sorts, which takes a fifth to a half off decoding, merging and encoding a row.
- [A checkout drops the deadlines that it missed](missed-deadlines.md) (from level 12, footings are replaced by flags and drops): a checkout drops a renewal that it could not see, so that takes no later add.
- [A line keeps its own price](prices.md): sets that came with text show together, and a line that survives a removal keeps its details.
- [An idempotency record is the value of a dot](receipts.md): an idempotency record is the value of a dot, so whatever moves rows moves it too.
- [A revert is told by the hypervisor, where it can be](reverts-with-the-witness.md).
- [A context leaves out what has ended on every owner](spent-dots.md): contexts leave out what has ended on every owner's disk.
- [Lines carry their own times](stamps.md): each line says when it was made and which cart it joined, so expiry needs one row and the time.
- [A degraded read leaves out the copies that it cannot compare](uncompared-copies.md): a degraded read leaves out a copy that may hide a retry, and its context has the receipts of removed writes.
- [Tickets carry their views](views.md): a decrement is exact until it is older than 32 others, and no removal undoes it.
- [Where two carts meet in a key, a new line joins the one with the deadline](carts-that-meet.md): a new line joins the one with the deadline, and a dropped deadline lends no time.
- [A removal of details takes its turn, and nothing is rescued](details-take-turns.md): a removal is put in order with its data center's adds, where dates used to guess and could bring back an old price.
- [An edit with a degraded context expects all that it saw](expected-causes.md): an edit with a degraded context has rows await all that it saw, until the horizon.
- [`expires_in` is saved in the same delta as its write](expires-in-as-one-write.md): the receipt covers the deadline, so a retry need not guess whether it was given.
- [A degraded write says what a deadline may have missed](flags-and-drops.md): a degraded write says what a deadline may have missed.
- [Four losses after a revert that no proof excused](reverts-that-can-be-mended.md) (current, but for the refused set or put, which a later mechanism now mends along with saved ones): a refused edit, a twin, a decrement and a put in a pile are kept. A saved edit under a removed dot is not.
- [A renewal that made no read waits for a second owner](seconding-renewals.md) (current, from level 13): one that made no read is turned back if its cart has expired there.
- [Open bugs about deadlines, and what each would take](deadlines-that-stay-open.md): for six open bugs about deadlines, what a cure would take, or why there is none.
- [Details end only with the last unit that a write can learn of](details-and-the-last-unit.md): a write that cannot spare them leaves a copy, and a removal that cannot look waits until it can.
- [Receipts in a cut, and at its heal](receipts-at-a-heal.md): a busy cart's receipts move once, in bulk, and mostly before anyone waits for them.
- [Seals and attestations](seals-and-attestations.md): two kinds of derived dead dots bound a hot cart's context through restarts, and its row through a cut.
- [An edit that a revert has stranded is set aside, and saved again on proof](stranded-edits.md): a peer's cursor proves a revert, even across restarts.
- [Every removal leaves a trace, so a deadline holds through a split](traces-of-removals.md): how a deadline outlives the lines that it saw, in a split.
- [A hot cart with idempotency keys, through cuts, stalls and retries](troubled-hot-carts.md): four ways in which idempotency keys grew a hot cart are closed; twins across a cut, and abandoned offers, still grow one.
- [A read vouches for a renewal, which then waits in no line](vouched-renewals.md) (current, from level 13): in a split or a rejoin, `EXPIRE` waits in no line.

## Reads and writes

- [Limiting how many requests a node takes on](admission.md) (superseded by busy nodes): a node limits its requests in flight only when they stay slow, which stopped a collapse under overload.
- [Batching the requests for a hot cart](convoys.md) (current for writes, which now also wait for a departure): requests for a hot cart share one read or one delta, which took it from 1,200 to 75,000 operations a second.
- [Fixed deadlines for a write, and no starting again](deadlines.md): after six bugs in which slow nodes blocked writes, lateness now only brings in more nodes.
- [Each node judges its peers for itself](failure-detection.md) (partly superseded): each node judges its peers by its own unanswered requests, and gossip carries no verdicts.
- [One model of each peer's health, and one budget for asking again](health-and-budget.md) (mostly superseded by homes and holders): limits for each sender added up to storms, so every retry and ping was paid for by receiver.
- [A hot cart waits for its issuers](hot-carts.md): coordinators wait for a slow issuer, where all 600 used to number their own writes.
- [Keeping reads fast through packet loss and pauses](slow-requests.md): sending datagrams twice on lossy links took read p99 from 64 to 37 ms, but a paused node's clients still miss the target.
- [A data center that is cut off is left alone](rejoins.md): pinging a data center that was cut off broke every link to it, so it is now left alone.
- [A busy node answers first, and admits by its queues](busy-nodes.md): bounded turns, and a door that goes by queues, since credit alone let in too much.
- [A home buries only witnessed dots, and leaves few unused](dots-at-the-home.md): when unused dots may be buried, and how a hot cart comes to leave few of them.
- [Leases at the home](leases-at-the-home.md): every write waits out the leases that lack it, and the next has a late holder's revoked. Also hurried looks.
- [No lease without a timekeeper](no-lease-without-a-timekeeper.md) (current, but writes now wait every lease out): a data center's only machine reads by quorum. [A patch](no-lease-without-a-timekeeper.patch) that waits every lease out took writes past 2 s.
- [A starved node slows its clock, and closes its door early](overloads-that-end.md): a starved node slows its clock and closes its door early, which took 120 nodes from 600 writes a second to 25,000.
- [One poll for the reads of a turn](ballots.md): one poll for all the reads of a turn, and a row that goes ahead of its question in a rejoin.
- [A holding ends once enough voters have its writes](holdings-that-end.md): a holder fences its writes on W voters, so a read's cost in an outage follows present trouble only.
- [A write goes beyond slow stand-ins, but only to two outposts](outposts.md): keeping late writes to the stand-ins had broken the bound of 2 s above 25 members.
- [A long row goes to its reader as a patch of the last](patched-answers.md): a hot cart was in nearly every answer, and now takes a tenth of the bytes.
- [A saturated node of a large cluster slows its clock, and lateness keeps a write near its owners](saturated-clusters.md): 600 real nodes stopped for good in any overload, until a node with no time to spare slowed its clock too.
- [A read seldom takes a second round trip](second-rounds.md): why reads took them in an outage, and how a crowd backs off from a hot cart.
- [No command waits to be first on its connection](shared-connections.md): transactions, scripts and reads of large carts.
- [The door renders a cart once, and hands requests over through a slab](the-door.md): a slab for requests, replies that are rendered once, and carts that need no timeline.
- [A side that is cut off prepares its requests while it waits](the-first-seconds-of-a-cut.md): the door took a cut for an overload.
- [A healed link warms up, and fewer rows go ahead of reads](the-tail-of-a-heal.md): what the slowest reads waited for, and why repair no longer gives way.

## Membership, catching up and repair

- [Cutting the bytes that repair, moves and hint replay send](background-bytes.md): repair and hint replay send under three times the data that differs, down from four to six times.
- [What a backup covers](backup-coverage.md) (its rule is replaced by counting voters, and the copies are now of one cut): a backup counts the nodes that may have let it down, where it used to fail if there were any.
- [When a replica's answers may be trusted again](catching-up.md) (current, except that a newcomer now usually asks a voter for the previous owners, and not its whole data center): one stored bit for each partition decides when a restarted, wiped or new node may serve reads.
- [Detecting a process that was reverted or replaced](incarnations.md) (partly superseded): peers detect a process that was paused, put back to a snapshot or replaced.
- [Keeping copies on different machines and racks](machines-and-racks.md): within a data center, copies share a machine or a rack only when they must.
- [Spreading the member list](member-lists.md): founding 600 nodes takes a twentieth of the gossip, and a join costs a node the same at any size.
- [Mirrors by number](mirrors.md): members are placed by a number within their data center, which takes a node's peers from 135 to 2.
- [Capping and pacing background traffic](pacing.md): whoever asks pays for the request and its reply, which made the cap on each link hold.
- [Placing partitions on nodes](placement.md): consistent hashing with bounded loads keeps the fullest node within 1.16 times the mean.
- [A voter tells a newcomer whom to catch up from](previous-owners.md): a voter tells a newcomer whom to catch up from, so that a dead stranger holds nobody up.
- [A restored backup is a new cluster](restoring.md): a restore makes a new cluster, after a drill took over production's node names.
- [A silent peer shows nothing](silent-peers.md): a pause costs a round trip whoever is down, and any disk can take its name from a silent holder.
- [Reads that stay in their data center](leases.md) (current, but no longer the default): owners lease their votes to each other, and a write waits for every holder or has its lease revoked.
- [The coordinator stores its own copy last](own-copy-last.md) (superseded by dots at the home): a reverted node has nothing to undo, which closed three ways to lose a write.
- [A backup is a power cut](backup-cut.md): one barrier in the disk's writer replaced the holds for merges and handoffs, which could not cover a shop's own moves.
- [An export merges stopped disks in one pass](export-from-disks.md): carts come out of a backup, or out of formats 1 and 2, with no cluster.
- [Finding held writes](finding-held-writes.md): how a reader learns of every holder after restarts, old disks and slow links, and the one case that is left.
- [A host name is a changing set of addresses](host-names.md): one name counted as one seed, so new nodes founded a second cluster. Each address is now a seed.
- [Absent disks are records in the member list](absent-volumes.md).
- [A previous owner counts toward reads until its successor relieves it](caretakers.md).
- [Backups in a bucket](backups-in-buckets.md) (current, but a copy is now read back, and sent from its cut): chunks named by their hashes, so that each backup sends only what is new.
- [Catching up has a clock of its own, and waiting moves wait for a lull](moves-at-a-heal.md): saturation no longer slows catching up, and moves that sat out an outage go after the hints, one data center at a time.
- [A backup is read back](reading-backups-back.md): a copy counts only once all of it has been read from the bucket, after the last deletion.

## The network

- [One link to each peer, on Noise](link.md) (current, except that a short pause or a full stream no longer resets a link): Noise over UDP and TCP costs about half of QUIC's CPU time for a message, and each node has its own key.
- [Telling a lost background request from a late one](markers.md) (replaced by walks on the channel): a background request is resent only when it is proved lost, so a slow link no longer stops catching up.
- [Path MTU, with no probes on a healthy path](path-mtu.md) (replaced by a simpler rule, in the link): datagrams start large, and shrink only when they seem to vanish. The link has a simpler rule now.
- [A send window for large writes](send-windows.md): large writes wait for room in each stream, where they used to be resent until they were refused.
- [Datagrams for requests, streams for bulk](transport.md) (partly replaced): datagrams beat TCP for requests, with read p99 of 38 ms against 70 under packet loss.
- [A link outlives a short pause and a burst](fewer-resets.md): the clock in each nonce lets links outlive a short pause, and a full stream drops one message where it dropped the link.
- [The newer build decides whether two versions can talk](mixed-versions.md) (the handshake is current): the handshake states the wire version, and the newer build decides whether the two can work together.
- [Removing a node revokes its credential](revocation.md) (current, except that a removal no longer goes by time, and removals and refusals are signed): removing a node revokes the credentials that its name had until then, and the node is told why it is refused.
- [Data centers come and go in steps](changing-data-centers.md).
- [One channel copes with loss, lateness and overload](channel.md): one layer orders, resends and judges peers, and a receiver's queue sets its senders' credit.
- [A cut and its heal no longer multiply a read's work](faults-that-made-work.md): why a heal stalled, and what each cure gained.
- [A full disk keeps a reserve, and indexes have a limit](full-disks.md): a reserve of room keeps a full disk readable, and indexes have a limit.
- [Merkle leaves divide, and walks travel on the channel](growing-trees.md): leaves divide, walks are on the channel, and an idle share of the link's cap is lent.
- [Homes and holders replace the coordinator's rounds](homes-and-holders.md): all at once, and where that departs from the model.
- [A command keeps to its owner, and an add's answer is sifted there](keeping-turns.md).
- [An upgrade rolls at the old level, and its finish spreads with every message](levels.md): an upgrade rolls and can go back until it is finished, and the finish spreads with every message.
- [Messages move to the channel as they are replaced](moving-to-the-channel.md): messages move as they are replaced, and what the layers above can rely on.
- [Two owners promise each other, so that either can restart while the third is away](pairs.md).
- [Nodes pull what they missed, by a log](pulls.md) (current, but their state is now kept by the group): a log of changed keys replaced handoff, and the walks of trees after a restart.
- [Saving a write in time, on any W nodes](saving-in-time.md): all waits for silence begin at 100 ms, and homes widen with age.
- [The admission key signs every leave and removal](signed-orders.md): no count of witnesses tells two thieves from two survivors, so the admission key signs each leave and removal.
- [Edits take turns by a claim on their read](turns.md) (current, but keys are no longer crowded): the home checks and holds, and the commands still run at the entry.
- [A join or a leave waits for absent owners](waiting-moves.md).
- [A pull has a goal, and a holder gets its backer again](rejoins-that-end.md): a pull has a goal and a holder gets its backer again, but a saturated cluster still falls behind at a heal.
- [A link keeps its keys through a silence, and has a connection only while it needs one](links-that-last.md): a link keeps its keys through a cut and has a connection only while it needs one, so a heal makes no handshake and an idle member costs no packet.
- [Pulls work on groups of partitions, in slices](pulls-by-the-group.md): cursors and confirmations as sets of bits, and slices of half a millisecond. Warming healed links gained nothing.
- [A returning node catches up before it opens, and repair gives way](returning-nodes.md): a node that restarts in a busy cluster catches up before it opens, and pulls give way on a saturated one.
- [An empty disk is filled with tables](shipping-tables.md): an empty disk is filled with sorted tables, past the log and the write buffer.
- [The heal of a long outage costs clients what a short one does](the-heal-of-a-long-outage.md): after three minutes the log is cut and a heal is walks. They now wait for clients, keep to slices, and spare the hints.

## The disk

- [A node never waits for its disk](cold-reads.md): a step that needs the disk is abandoned and run again, so a slow disk cannot freeze its node.
- [Salvaging a damaged disk](disk-damage.md): a node rebuilds its database from every block that is still readable.
- [Serving data that is larger than memory](larger-than-memory.md) (current, except for the prefetcher, which cold reads replaced): 20 GB on a node with 2 GiB showed two faults, both caused by the number of rows.
- [Choosing the storage engine](storage-engine.md) (current, except that the write buffer is now a hash table): RocksDB behind our own log takes under half the CPU of plain RocksDB, and a third of fjall's, to rewrite a row.
- [Erasure](erasure.md): rows are stored under a keyed hash, so a delete erases the name too, and old versions leave the files within a day.
- [Nobody votes on a copy with holes, unless enough others are whole](holes.md).
- [A long value is logged as a patch of its last one](patches-in-the-log.md): an add to 5,000 lines logs 12 KB where it logged 304, but still walks the whole row.
- [One slot for each key in use](slots.md): rows stay decoded, and reach their batch with no allocation. Fetching slots ahead gained nothing.

## Clients and operators

- [Proving that a Redis client is still there](abandoned-commands.md) (superseded by late commands, because these proofs refused good commands): a Redis command had to prove that its client was still there before it removed anything.
- [The first limits on clients, and keeping web pages out](client-bounds.md) (mostly superseded): one memory budget, idle timeouts, and checks that keep web pages out.
- [Reserving memory for a reply before its size is known](client-memory.md) (current, except for the turns by address, which sharing by credential replaced): memory is reserved before a read, after 13.5 KB of requests took a node to 3 GiB.
- [Rotating the key that signs contexts](context-key-rotation.md): it changes with the secret, and old contexts work until it is retired.
- [An honest view of a large cluster](honest-view.md): a rejected node is not ready, hints are not a warning, and the charts open with their past.
- [A fast path for plain HTTP requests](http-shortcut.md): plain requests bypass hyper, for 16 to 32% more throughput.
- [Late Redis commands: look once after a pause, and prove nothing](late-commands.md) (current for writes that need no read): those proofs refused good commands, so a node only looked for closed connections after a pause.
- [One command for a machine, and one script for a release](machines.md): one command runs a node on each core, and a test runs a cluster from the package.
- [Merging a guest's cart with a stored plan](merging-carts.md) (superseded by grafts): the merge first stored what it would move, so that a retry repeated exactly the same add.
- [Operating the whole cluster through any one node](operating.md): any node gathers the whole cluster's state on demand, and nothing is sent while nobody looks.
- [Running a Redis pipeline](redis-pipelines.md) (current, except for `MULTI`, which became a real transaction, and for commands that wait, which are now gathered into jobs): commands run concurrently and stay in order for each key, and a queue beat futures by about a fifth.
- [Strings and details as reserved fields](reserved-fields.md): they are fields that no client can name, and a key that got both a `SET` and an `HSET` shows both.
- [Sharing a node by credential](sharing.md): whoever has least goes first, so a thousand connections count as one.
- [Working with stock Redis Cluster clients](stock-clients.md) (current, but a second port now has redirects): pinging before giving out the cluster's map cut failover to about a second.
- [Unauthenticated connections can push out only each other](strangers.md): they have their own limits, and the oldest is closed first.
- [A mistake in the tokens file never keeps a revoked token working](tokens-file.md): a mistake in the file never keeps a revoked token working.
- [`MULTI` is a transaction on one key](transactions.md): `MULTI` works on one key, after refusing it let discarded writes through.
- [Merging carts by deriving their dots](grafts.md) (current, but grafts alone were not enough): a merged unit's dot is worked out from the guest's, so merges count once with no plan and no idempotency key.
- [Importing by copying changed keys again](import.md): Redis names the keys that change and each is copied again, so no command is ever replayed.
- [Listing keys with a cursor that no node remembers](listing.md): a cursor is a partition and a position, so a scan can go on through any node while the ring changes.
- [Removing old details with a second write](old-details.md) (withdrawn): a second write removed a line's oldest details, which let a clock choose what is kept.
- [The change feed lists names, and reads the carts](change-feed.md): every copy lists the names that change, and a page reads those carts.
- [A checkout leaves a record in its cart, and a merge's terms only leave dots unsent](checkouts-and-moves.md): `take` leaves a record in its cart, and a merge's terms only leave a part of its graft unsent.
- [A second port for cluster clients](cluster-port.md): one `MOVED` there announces a change of the map, and no plain client meets it.
- [A merge is saved in a split, and corrected afterwards](correcting-merges.md) (superseded, since a merge takes nothing back): a merge is saved on both sides of a split and only hides the guest's lines, so that the sweep can take back what it should not have moved.
- [An edit that meets a merge takes nothing from the shopper](edits-after-a-merge.md) (superseded, since a merge takes nothing back): a replica that has the move turns the edit back, and its entry spares the shopper's units. With the proof of what a split hides.
- [An emptied guest gives nothing back](emptied-guests.md) (superseded, since a merge takes nothing back): a clear leaves shadows in the row, so a shop's tidying up never costs the shopper a line.
- [A connection's waiting commands for one key are one job](jobs.md): a connection's waiting commands for one key share a read and a write, and are worked out in a pure crate.
- [A connection's old writes become notes of their dots](own-writes-when-full.md): old writes become notes of their dots, and no connection is closed.
- [Routine work asks about one node's partitions](routine-work.md).
- [Scripts, `WATCH`, `RENAME` and transactions on several keys](scripts-and-watch.md): each is built of jobs on one key, which already take turns.
- [Sets, sorted sets, lists and counters are ordinary fields](sets-lists-and-counters.md): they are ordinary fields, and an amount adds up because each of its digits is added as units.
- [Small switches are off unless they are safe for everyone](switches.md): why each that belongs to no larger design is off by default.
- [Errors, statuses and commands keep the meanings that clients give them](words-that-clients-know.md): stock clients act on them unasked.
- [After a stall, a removal waits for its client to acknowledge a byte](acknowledged-bytes.md): after a stall, a removal waits for proof that its client is there.
- [A graft carries receipts](carried-receipts.md) (current, from level 13): the shopper's cart pairs the twins of a retried add itself.
- [A checkout's record is its claim](exclusive-checkouts.md) (current for merges and rivals): it reads back and cedes what a rival has, with no lock and no clock. Why merges do not commit with a record first.
- [A transaction that has written one key writes the rest](finishing-transactions.md): once one key is written the rest are, from reads that were made in time.
- [A checkout hides its lines](hiding-taken-lines.md) (current, from level 13): what only one attempt took keeps its dots, so a removal still finds it.
- [A merge sends every line](sending-every-line.md) (current, from level 13): `max` and `plain` counted on a line of the shopper's that might have gone. They now decide only what yields to it.
- [A merge takes nothing back](taking-nothing-back.md): corrections guessed which came first, and a wrong guess lost a line. A merge now takes the tokens of the writes that it is to follow.
- [A checkout's attempts agree by Paxos](agreed-checkouts.md): why a seal is not enough, and what two more rounds buy.
- [A checkout with a context takes whole lines, or their older units](buying-what-was-seen.md).
- [`INFO` estimates the number of keys](counting-keys-for-info.md): monitors get an estimate from about 4,000 keys, once a minute, and clients' handshakes list nothing.
- [Doubt about a client delays its write](doubt-delays.md): a write whose client may have gone waits for it, and only a close that has been seen refuses it.
- [A cut-off side fails one check, and goes on selling](failing-over.md): a check for balancers, stale reads by prefix, and how a proxy is known.
- [After its first write, a checkout or a merge finishes or says "unconfirmed"](finishing-or-unconfirmed.md): a strict checkout cedes what is in doubt before its verdict, so that no doubt is left for its answer.
- [Level 14, and searching unfinished upgrades](level-14.md): upgrades roll from 0.4.0, and the random search now runs at the level that an unfinished upgrade has.
- [Tokens that are limited to some keys](limited-tokens.md): the doors check each parsed request against the token's prefixes, and refuse whatever they cannot narrow.
- [A half-moved line counts once, however it comes back](lines-that-go-round.md) (current, from level 13): a retry copied a plain number that held its own first copy. It now first ends what has been passed on.
- [A look with no memory reads ahead into a file](reading-ahead-into-a-file.md): a look for a close that has no memory goes on into a nameless file, since waiting for memory deadlocks with clients.
- [Seconds behind](seconds-behind.md): a node counts from when it last had all that a source had, since the log has no times.
- [Commands are timed at the door](timing-commands.md): what clients wait for, with their time in the socket.

## Testing

- [Bugs found, and what found them](bugs.md) (a running log): every bug found, and the method that found it.
- [Checking what the tests excuse](checking-the-excuses.md): a review found one excuse with no end, and a limit that random search never reached.
- [Injecting faults into real processes](fault-runs.md): millions of recorded operations gave no wrong answer, though an independent recorder found late and refused ones.
- [Checking histories without looking inside the store](history-checker.md): clients' answers are judged by bounds on each quantity, with no knowledge of the store's code.
- [A load generator that checks every answer](load-generator.md): every benchmark answer is checked, in bounded memory.
- [One launcher, one admin client and one plotter](one-of-each-tool.md): one cluster launcher, admin client and plotter replaced three or four copies of each.
- [Simulating slow links, disks and processors](simulating-slowness.md): links, disks and processors got rates and queues, after a million clean runs had missed three real bugs.
- [Simulating storms at 600 nodes](simulating-storms.md): 600 nodes under load on machines that share a finite link, scaled down to fit one core.
- [Simulating the real node](simulation.md): the production protocol runs from a seed under two checkers, and planted bugs prove that the checks can fail.
- [A holder tells only the members that read its partitions](followers.md): a holder tells only the members that read its partitions, so a cut of 600 nodes heals.
- [A heal no longer waits for half the cut's length](heal-stall.md): a frame that was lost with its stream waited for half the length of the cut.
- [Stories pick traffic by meaning, and fail if their fault never happened](honest-stories.md): stories pick traffic by meaning, and fail if their fault never happened. Before, two thirds passed with their messages renamed.
- [The simulator excuses only what the contract does, and names the rest](narrowing-the-excuses.md): the simulator excused any missed degraded write beside a cut, and anything after a revert. It now names five known bugs instead.
- [Making the stories of records need their rules again](planted-bugs-of-records.md) (most of these rules went with receipts): copies that wait in the channel brought records along at a heal, so stories now let a cut be noticed first.
- [The promises, checked with the channel](promise-check-with-the-channel.md): 39 recorded runs lost no write, and showed an older bug that refuses writes after jumps of the clock and a heal.
- [Reads keep 50 ms through an outage, at a low rate](reads-through-an-outage.md): what kept the slowest read in a hundred over 50 ms, even with processor time to spare.
- [The tests that changed with the data path](review-of-changed-tests.md): a review of which are less strict, and whether the design allows it.
- [The last tests that changed for 0.2](review-of-tests-for-0-2.md): the search and two planted bugs prove less, and two bugs in deadlines that a checkout missed.
- [The tests that changed for format 6](review-of-tests-for-format-6.md): which are less strict, and why nine planted bugs were no longer caught.
- [The benchmark sends what a shop sends, and judges each answer a moment later](shop-workload.md): hash commands cannot say `degraded`, so their answers are judged once the nodes' counters are in.
- [Telling a slow link from a cut](slow-or-cut.md) (the proof holds, and the four calls are replaced by presumed round trips): it takes one round trip, and why no store can do much better.
- [Stories that no longer caught their planted bugs](stories-that-lost-their-bugs.md): holders, pulls and the roll call had come to pass them.
- [Storms on the new data path](storms-on-the-new-path.md): probes and sweeps filled the links, so a node's probes share a ration and a large cluster is seldom swept.
- [Two storms fed on holders](storms-that-fed-on-holders.md): a hot key's writes stay with its owners, and a founding's reads ask only those.
- [Every test is a job in one pool, and tests with real clocks have cores of their own](test-pool.md): every test is a job, longest first, and those with real clocks have cores of their own.
- [Tests that ask for less since the fixes of level 12](looser-tests-at-level-12.md) (open).
- [A slow pong gives links their patience at once](presumed-round-trips.md): one round trip at any size of cluster, where it took three.
- [What no store can do: the proofs](proofs.md): each trigger of the known issues against its argument, and two that the arguments did not cover.
- [Old demands stand beside the looser bounds](restored-demands.md): as expected failures.
- [The last tests that changed for format 7](review-of-tests-for-format-7.md): one rule of the checker excuses an open bug, and the rest are as strict or were wrong.
- [Random search uses every feature](searching-every-feature.md): random search had no merges, checkouts, types or feed. With them it finds fourteen old bugs, and found nine new ones.
- [Showing the open bugs of load and delay](showing-open-bugs.md): a test for each, and the two that no run shows.
- [What came of the suspicions against 0.2.0](suspicions-of-0-2.md).
- [Suspect tests were looped on crowded cores](tests-on-crowded-cores.md): one found a bug, and two need their own cores.
- [What a holder costs does not grow with how much it holds, or with how many others do](crowds-of-holders.md): a state sends each list of partitions once, and a read no longer takes the cube of its holders.
- [What a search of features in every mode found](features-in-every-mode.md) (fixed): a clock that had jumped, two wrong words of the feed, and two races of checkouts.
- [Tests that ask for less at level 13](looser-tests-at-level-13.md) (open).
- [The promises, checked at level 13](promise-check-at-level-13.md): It found a loss by twin deadlines, which is fixed, and two checkouts that both win as a cut begins, which is fixed too.
- [Tests that were replaced at level 14](replaced-tests-at-level-14.md) (open).
- [The tests that changed with the work on speed](replaced-tests-with-the-speed-work.md) (open).
- [The journal's words](words.md).

## Speed and scale

- [What made version 0.1 faster than the first complete version](baseline.md) (historical): fewer loop turns and fsyncs gained about 40%, and cheaper decoding gained nothing.
- [What the fixes after version 0.1 cost](cost-of-correctness.md) (historical): the fixes after version 0.1 cost 22 to 24% of its speed, with no single cause.
- [What running 600 nodes taught us](fleet.md) (mirrors are now made by number, and not by name): pings and fallback searches multiplied into storms, and mirrored placement cut the packets.
- [Waiting briefly so that work is batched](gathering.md) (current, except for the prefetcher, which cold reads replaced): a busy node waits a millisecond or two, so that packets and fsyncs are shared.
- [What an operation costs](cost-of-an-operation.md) (current, but for the turn): a longer turn and huge pages gave most of the gain, and new data structures gave little.
- [What the fixes of level 12 cost](cost-of-level-12.md): about 4% more CPU, which at the target's rate is seconds of queue.
- [A test puts ceilings on what a request costs](ceilings-on-costs.md): a test counts what each kind of request takes.
- [A write waits less for memory](cheaper-writes.md): fetching memory ahead took a ninth off a write, where the aim was half.
- [A connection is fetched before its turn, and keeps no buffer](cold-connections.md): a connection's state is fetched before its turn, for 7% over HTTP. A quarter of the node is the kernel's, and nothing that we tried moved that.
- [A busy entry's writes leave together](departures.md): a tenth less CPU for a node, for 2 to 8 ms of gathering. Why the loopback and convoys stay.
- [Flushes and compactions run in idle time](flushes-in-idle-time.md): a flush took a fifth of a busy node's core for over a second.
- [Packets leave in the middle of a turn, and the disk is synced half as often](halves-of-a-turn.md): packets leave twice in a turn, syncs come half as often, and fat LTO gained nothing that we could show.
- [Why hot rows are long, and what was made cheaper](hot-rows.md): concurrent sets get a lane of their own, and unused dots no longer split a context.
- [Rows merge in place](merging-in-place.md): a merge costs what its delta does. Encoding and decoding still cost what the row does.
- [The owners of hot carts](owners-of-hot-carts.md): a hot cart's owner did work for each request that grew with the row, and the row grew with the backlog. Sharing that work doubled what an overloaded cart takes, and saved a fifth of its owner's time at the cap.
- [Release builds are guided by a recorded profile](profile-guided-builds.md): a recorded profile takes a sixth off a node's CPU, and is kept in the repository so that every release build has it.
- [A read through an owner that is catching up takes one round](reads-without-a-vote.md): it keeps what its two voters differ in, and marks the context.
- [A crowded cart is read through a few relays, and its writes stay with its owners](relays.md): one cart through 600 nodes cost its owners 17 packets a request, and a stall of theirs became a storm.
- [Large rows get room by their bytes](room-for-large-rows.md): a write that meets a row of over 64 KiB is turned back, and waits at its entry for room in bytes.
- [A turn's writes are saved as one shipment](shipments.md) (current, from level 13): a ninth of the messages, whether writes are full or short. It splits where a replica tells them apart.
- [What an overload on too few cores still does](starved-clusters.md) (open): holders no longer spread on too few cores, but a hot cart there never works off a cut's backlog. Fewer ticks did not help.
- [What the fixed third of a core is made of](the-fixed-cost.md): turns, packets and syncs take 14% of a core, where 8% is their limit. The rest of the fixed 37% is ordinary work that runs cold.
- [Where an unmodified shop's slow writes come from](the-shops-hottest-cart.md): edits no longer starve a cart's adds, and few take a third round. The hottest cart's line is still the limit.
- [Twenty minutes without a data center, on many machines](the-twenty-minute-outage.md) (open): 54 nodes carry 95% of their load through the outage, and 68% through its heal. Machines that lose half their time hold up the rest, so 600 were not run.
- [A read waits less for turns, repeats and the processor](waits-of-a-read.md): shorter turns, sooner repeats and short time slices, at the price of idle CPU.
- [What stands between the main job and its limit](what-stands-in-the-way.md): a healthy node holds 23,000 operations a second. A heal's first seconds, cache misses and hot carts keep an outage far below that.
- [Where the time goes at full size](where-the-time-goes.md) (current for 600 nodes): 600 nodes answer 5.7 million requests a second, and the owners of hot carts are the tail. An outage with a hot cart through every node stopped them.
