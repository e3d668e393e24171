# Bugs found, and what found them

| What | Found by | Fix |
|---|---|---|
| A read error closed the store in the middle of an event. Until the event ended, the node could lease to itself from an empty row under its old actor, and so issue a dot twice. | Reading the code; and the simulator, in its first 7,000 seeds | The failure is acted on before each message that the node sends itself |
| Three attempts at one idempotent write, one already saved: the other two swapped dots with each other until they ran out of rounds, then took the lowest, which were not the saved one's. The add counted twice. | Simulator, 2 seeds in 30,000 (history checker) | A replica names the rival whose delta it already has; failing that, all take the dots of the rival that has stood still longest |
| A leaver took another leaver's word that the cluster knew it had left. Both exited, and it stayed listed as leaving for ever, which blocks every census. | Simulator, 1 seed in 60,000 (never settled) | Only an active member's echo counts |
| A node with an empty disk that had yet to meet the cluster took itself for a key's only home, so its own claim was a majority and a retry through it doubled. | Simulator, 3 seeds in 150,000 (history checker) | The majority is of N; the claim follows the ring, and holds out while the node does not know the cluster |
| A node back on an old disk, and so on an old ring, confirmed writes as a home before catching up. They were not marked degraded, yet no reader would ask that node. | Simulator, 1 seed in 150,000 (ledger) | Only a home that votes confirms as a home |
| On a full disk, compaction failed quietly and RocksDB then stalled the next flush for ever. Commits hung, and never failed. | The storage test that fills a small file system | RocksDB's stalls are off. Our own wait for compaction ends with an error |
| The scrub took every compressed block for a damaged one, and a salvage would have dropped them all: a constant in the checksum was wrong. | The storage test on compacted tables | The constant; and a test that scrubs and salvages blocks of many shapes |
| A data directory that had just been closed was refused as in use, because a child process being started still shared its lock. | Storage tests running side by side | Unlock, rather than only close |
| A node that had left waited for a moment with no request in flight before exiting, and under load there is none. | Fault run on real processes | It exits as soon as the cluster knows; the runtime drains the requests |
| The pacer was told only of replies that had not been hedged, and a reply is hedged before it is late enough to matter. So it never heard of slow reads. | Reading the code, after a profile showed 47 hedges to 100 requests | It is told the time of each whole read |
| `cartwheel status --wait` could answer "settled" from an overview gathered up to a second before it was asked, and so before a cut or a restart. | The README's examples, run as a test | An overview is always gathered after the request for it |
| `cartwheel remove` did not warn of partitions whose other homes had died in the last few seconds. | Trying it by hand | The preview asks every member, not the failure detector |
| An object row that claimed trillions of versions made the check of a salvaged disk run for days. | Fuzzing stored rows | The check goes by the values that are on the disk |
| A request refused before its body was read lost its connection with no `Connection: close`, so a client that keeps connections saw its next request fail. Looking into it showed that admin routes had no time limit on a body. | `tests/clients/bad_input.rs`, on a busy machine | Bodies are read in one place, before routing, and an early refusal says that it closes |
| After a refused `MULTI`, the writes sent with it ran after all if one read of the socket happened to end between two of them. | Reading the code | The refusal lasts until the socket has been drained |
| After a split healed, pings to members that others called unreachable each named 16 more, and multiplied: 510 MB/s of gossip at 600 nodes for as long as any disagreed. Requests waited up to 11 s, and one write went unanswered for 5. | 600 nodes on twelve machines (history checker, `WronglyRefused`) | Two such pings a beat |
| A node whose cluster file had an edited partition count, replica count or list of data centers was accepted by its disk and by its peers. It would have looked for rows in the wrong places. | Reading the code | The layout is part of the identity that data directories and peers must match |
| At saturation, nodes that were only slow became suspects, and suspicion was enough to refuse: 4,913 writes and 173,000 reads in a 20-minute run. That breaks P2. | The rejoin scenario, on an overloaded machine | A refusal needs the others to be unreachable, which takes seconds of ignored probes |
| Every write that could not find W nodes doubled its own search. On a machine whose network was full, that spread 48,000 hints over hundreds of nodes and made it fuller. | Rehearsal at 600 nodes | After two waves the node pings everyone once, for all its writes, and they go to those that reply |
| A partition healed between a keyed write's claim and its store. The claim was on stand-ins alone, so a twin was possible, yet the homes stored it and the answer was not degraded. | Simulator, 3 seeds in 140,000 (history checker) | A write whose claim had no majority is answered as degraded |
| While a data center's last node was leaving, a wiped home caught up from the one other home alone. A write saved on the wiped disk and the leaver was then missing from reads that were not degraded. | Reading the code, then a story | With too few homes and a leaver, it takes a census |
| Scans showed rows that had been released until that was synced. A node that became a home again meanwhile took them for its own, did not fetch them, and voted without them. It could have acknowledged their handoff too. | Reading the code, then a story | Scans show each entry as it is now |
| A node with 64 MB waiting to be synced declined writes just as a broken one does, so a burst of large puts was refused after 1.8 s with every node well. | Reading the code, then a story | It says that it is only behind, and still counts as reachable |
| With one home dead, a write that only stand-ins got stayed on them for as long as it was, unless they had seen the other homes go away themselves. Reads that were not degraded lacked it. | Reading the code, then a story | Hints that cannot be released are offered again: after 10 s if they are few, and within 30 minutes |
| Three ways to scan much of a partition in one event, while requests waited: a peer that listed a few rows where this node had many (and repair then compared every pair of them); a survey from a brief home with a few scattered rows; 64 leaves described at once. The pacer saw none of it. | Reading the code; stories then scanned 12,000, 10,755 and 3,013 of 12,000 rows at once | Each stops early, at the end of a leaf at the latest, and describing costs credit. `rows_scanned` counts them |
| A cut-off home, pushed out by thirty joins and restored by their removal, voted without the writes made meanwhile: a stale read, not degraded. | On paper, then a hand-written story; never by random search | A newcomer syncs with its whole data center, not the nearest five |
| An issuer copied the whole row for each line that a write added to. One request of 1,000 adds to a cart of 10,000 lines held the node for 0.7 s, or 5.9 s with the longest names. | Reading the code, then timing it | The row is walked once: 0.7 ms and 6 ms |
| A cart went between replicas whole, and peers take no message over 64 MiB. A home that had missed a write to such a cart could never have caught up on its partition. | Reading the code | A cart over 16 MiB goes in pages, as an object does |
| Opening the disk again after an I/O error took an unreadable last record for a torn write, and a missing folder for a new disk. It dropped synced commits that were still in memory, and did not say it had salvaged. | Review of the storage engine; then a test that flips the last record under a running engine | The engine remembers its last synced commit, and a log that ends before it is damage |
| A salvage, or a start, took every failed read for a bad sector. Had the device been away for a second, whole tables would have been left out and then deleted. | The same review; then a test with failing reads | A page is given up only if it fails twice while the device takes a synced write |
| A crash between naming the engine's folder and syncing that name left it unsynced for good, while the damaged original was deleted. (ext4 happens to order these; no test shows it.) | The same review | The name is synced at every open |
| After a salvage, all four million regrown tree leaves went into one batch. With 2 GB of carts that took over 2 GiB, and the kernel killed the node before the batch that would have ended the salvage. | Reading the code; then `bench/scenario larger-than-memory --parts salvage` | They are stored over 1,024 batches, and a mark on the disk has the audit done again if that is cut short |
| Lanes opened in a burst were never closed, so one hiccup left the hottest cart large and slow for good. No wrong answer. | The 600-node run | Lanes beyond 32 go only to lines that stay |
| A newcomer or wiped home turned to the other homes only after every neighbour that was not a suspect. One with a broken disk answers pings, so it kept them empty for as long as it was broken. | Reading the code, then a story | A neighbour is not waited for once a sync with it has come to nothing. It is still needed for a vote |
| If a member died in a cluster's first three seconds, the census could not end, and every read of every key was refused until it came back or was removed. | Reading the code, then a story | A home answers, degraded, once it has synced with another home and with every member that it can |
| A disk from before a partition was lost and regained still said "moved in". Its node voted, and vouched for a wiped home, without asking the leaver that had replaced it and held the last copy of a write. Reads lacked it and were not degraded. | Reading the code, then a story | A node that hears of a change in its data center before it has caught up moves in again |
| A stand-in with a slow disk merged a write, handed the row to the homes and let it go, all before its next batch, and then confirmed a write that its disk never held. With a data center empty, W=3 was met by two disks. | Simulator, 6 seeds in 400,000 (ledger) | A row that is waiting for the next batch is not released |
| `cartwheel backup` with the last backup's name copied nothing and said "Complete", even if that copy had been deleted. A nightly job with a fixed name would have kept its first night for ever. | Following the runbook by hand | Each run of the command is a numbered attempt, and a node reports only on that one |
| A wiped node and three new ones that were half of its seeds founded a second cluster while the old nodes were down: a stale read. | Simulator, 1 seed in 400,000 | Founding needs every seed, unless a young cluster file with no note beside it shows that this is the first ([catching up](catching-up.md#founding)) |
| A leaver exits when one member echoes its last record, and the echo does not wait for that member's disk. If it then crashes, having told nobody, the leaver stays listed as a dead member. No write is lost and no answer is wrong. | Checking a correction to the simulator, then a story with a slow disk: 3 seeds in 8 | A pong to a member that has gone waits for the sync, and only a pong counts |
| With W=3 and R=1, two homes that lost their disks together caught up from each other while the third was down: a stale read, not degraded. | Simulator, 1 seed in 835,000 (ledger) | A node syncs with all the other homes before it votes, whatever W is |
| A node that woke from a pause answered its oldest requests first. Peers took that for health, and its stale round trips put off their hedges: reads of 600 ms in other data centers. | The holiday benchmark, second by second | It drops what waited, and reads go around a lagging home ([slow requests](slow-requests.md)) |
| A hot cart of ever-new items that fell behind grew with the writes in flight, fell to no answers, and refused writes. That breaks P2. No wrong answer. | The hot cart scenario, on starved cores | [Convoys](convoys.md) |
| A write was refused when its only possible stand-ins were too slow to be chosen, though they were reachable. | Reading the code, then a story | Members that have not been asked count as reachable |
| A write whose confirmations all took over two seconds was refused after 15, though the nodes and their disks worked. | Reading the code, then a story | Late confirmations keep it alive |
| Background traffic passed the cap on a link threefold: only rows were paid for, and an offer that was turned down came again. | A story with a cap low enough to bind | Whoever asks pays for the request and its reply ([pacing](pacing.md)) |
| Reads that had to go around new homes counted as late, and so held the move that would end that at its slowest. | Logging each late read in a burst of churn | They are not counted |
| A node paused while two homes were down, and woke after they were back, still taking them for dead. It gave up a retry's claim at once and stored it on stand-ins with new dots: units counted twice, through the pause of one node. | Simulator, 1 seed in 1,000,000 | After a long pause every peer's silence starts again |
| A replica that was behind filled its page with versions that the others had deleted. The merged page ended where that one did, so a live object read as no versions, with a `next`. | Cutting off one owner of an object with large siblings | The coordinator asks again, and names the dead versions to pass over. The ledger rejects any such page |
| One chosen item name left a cart's digest unchanged, and hid a saved write from repair for good. Chosen keys cancelled in the tree, and shared a bucket in every table. | An attack on XXH3, run against real nodes | [Keyed hashes](keyed-hashes.md) |
| A slow disk froze its whole node when the data was cold, so its clients' writes went unanswered with every other node healthy. A log that nobody read did the same. | Holding a disk to 40 reads a second | [A read that needs the device is an event](cold-reads.md) |
| The wait for an owner grew with its estimate, past the two seconds after which the write began again. Links or disks that slowed by degrees so blocked writes, with healthy fallbacks beside them. The sixth bug of its kind. | Delaying an uplink in two steps; now also by random search | [Fixed deadlines, and nothing starts over](deadlines.md) |
| Large values were sent again into streams that still held them: 150 of 200 puts refused on a 100 Mbit/s link with no fault. Large pages were too. | Limiting the links of real nodes | [A window for each stream](send-windows.md) |
| A malformed delta was answered like a slow disk, and so was sent again and again. | Reading the code | Three reasons to decline, each with its counter |
| With no time limit on reads, one that awaited a member that had left waited for ever: a forgotten peer is never a suspect. | Simulator, within 135 seeds | Only members are waited for |
| "I have no disk", seconds old when it arrived over a slow link, refused a write after that disk was mended. | Simulator, 1 seed in 2,500 | It counts only in answer to a request made since the write began |
| A link that streams kept full dropped every ping, and the nodes behind it were given up on. | Simulator, 1 seed in 24,000 | A silent peer that a request needs is also asked by stream |
| A `DEL` that its client had abandoned ran when its node woke, with a fresh read, and destroyed adds saved since. | Pausing a node under a Redis client | [It shows that the client is there](abandoned-commands.md) before it writes |
| The first fix took a `DEL` that the network had held up for a fresh one: the client's kernel keeps the FIN until the command is acknowledged. | Attacking the fix with a firewall rule: 20 carts of 20 | The node acknowledges, and waits a round trip |
| `MULTI`, `HINCRBY`, `DISCARD`, sent one at a time, applied the write. | Typing it | [Transactions are real](transactions.md) |
| 13.5 KB of pipelined reads took a node to 3 GiB: replies were charged a guess. | Pipelining reads of a 2 MB cart | [A read is reserved for first](client-memory.md) |
| Idle health checks took every connection, and unfinished headers the whole budget, with no token. | Trying it | [Strangers have their own](strangers.md) |
| An emptied, mistyped or readable tokens file left revoked tokens working, with no alert. | Deleting the last token | [The file fails closed](tokens-file.md) |
| Every write to a cart decoded, merged, hashed and stored all of it on the node's thread. A dozen clients adding to one of 50 MB had other carts' writes refused. At 7 MB its own context was too large to send back. | Growing one cart while using others | [Large carts](large-carts.md) |
| `HINCRBY` answered from any replica that confirmed it, so a node on an old disk that refused `HGET` reported 40 deleted units. | Rolling back a disk behind a cut | Only a replica fit to answer reads reports, and only the field in question |
| An attempt waited minutes at a paused node while its retry was saved on two owners, one of which was then wiped. The wiped one vouched for having met no twin, and the item was doubled for good. | Reading the code, then a story | An owner vouches only once it has been ready for longer than an outage ([twins](twins.md)) |
| After a split, a replica merged a hot cart's row once for each twin, and each merge sorted all of its aliases. | A story with thousands of twins | One merge for each key in a message |
| A machine put back to a snapshot issued its dots again, and saved writes were lost with every disk alive. It used GCM nonces twice too. | Reverting a real process's memory and files | Peers echo what they have heard, and a node that wakes asks before it acts ([incarnations](incarnations.md)) |
| A node that was replaced while paused woke and voted beside its successor: cleared carts came back in strict reads. A removed node that was cut off went on voting too. | Following the runbook on a node that was not dead | Quorums are of processes, not names, and a quorum of one needs another owner's recent word |
| A node that had left joined again when its supervisor started it. | Starting it | Only an empty disk joins under a name that has gone |
| Copies restored for a drill joined production and took over its names. | A drill | [A restore makes a new cluster](restoring.md) |
| Backups that were copied into place, and not restored, took the names of all three live nodes, which then stopped for good. | A drill that skipped `cartwheel restore` | A node refuses a directory that holds a backup's id |
| A background reply that took over nine seconds was thrown away and asked for again, so a node behind a slow link never caught up, and kept the link full. | One 15 MB cart at 10 Mbit/s; now 1 seed in 70 | [Markers](markers.md) |
| A handoff began only when no owner was a suspect. Behind long links that moment never came. | Simulator, 2 seeds in 3,000 | After 8 s it begins with any owners that have not been given up on |
| A peer that lagged was pinged every 90 ms. The pings alone kept a thin link full, and so kept it lagging. | Simulator, 2 seeds in 10,000 | The longer it lags, the less it is pinged |
| A removed node could not hand a large cart over a long link: the owners gave up on it as soon as its reply was overdue. | Simulator, 2 seeds in 10,000 | It gets 30 s, like any other |
| Nor over a link so thin that one reply took more than those 30 s: the owners asked again for ever. | Reading that fix | They ping it, and wait for as long as it answers |
| Under a low cap, nodes saved up for whole loads and spent them together: 4% over the cap in five seconds. | The cap's story, once streams kept their order | A load is at most half a second of the node's share |
| Two sets of one value in one millisecond are one run. A replica that had pulled that run's label, and was then sent the second set, wrote the shorter label over it. | Simulator, 2 seeds in 320,000 | Label entries that overlap are joined, assignments too |
| A salvaged large cart showed half a write, and gave it to other replicas. | Simulator, 9 seeds in 320,000 | [The row is set aside](lost-labels.md) until its lost labels are found |
| A path with a small MTU lost mid-sized messages for ever, while its pings passed. | Dropping large packets between real nodes | [Path MTU](path-mtu.md) |
| No stream could be dialled over a round trip of 1.5 s or more, and no large frame could cross a link under 0.8 Mbit/s. | Reading the code | Timeouts follow the round trip, and only a frame that stops is dropped |
| A path with a small MTU swallowed one write's datagrams for seconds before the transport noticed. | Simulator, 1 seed in 20,000 | A late delta goes by stream to a node that answers later probes promptly |
| A replaced node that woke after every machine that it knew had been replaced too never found out, and never handed its writes over. | Simulator, 5 seeds in 320,000 | Members go on pinging its last address ([incarnations](incarnations.md)) |
| A stream kept for life the timeout that it was dialled with. If its link was slow then, it sat out TCP's backoff after every later cut, and writes too large for a datagram waited for it. | [A second recorder](fault-runs.md#a-second-recorder-2027-01-04), on real nodes | The timeout follows the round trip, frame by frame |
| A replaced node took its name back: its disk had never noted its term, or its successor had been given the same term by an old list. | Simulator, 4 seeds in 320,000 | An incarnation names the disks before it, and a disk that has caught up yields a tie ([incarnations](incarnations.md)) |
| A replacement that every member listed, but that had not caught up, won a tie against its own successor. | Simulator, 1 seed | It yields once it has seen every member list it |
| Two checks accused a node wrongly: of a stale page, when the cursor left out the twin of a version already shown; and of giving up its name, when it had been replaced and had then obeyed an order to leave. | Simulator, 2 seeds in 384,000 | The ledger notes which twins pages have shown. A name counts as taken whatever its old holder did next |
| Two replaced owners that reached only each other gave a stale read. No message had come from anyone else, just as if the third owner had died, and then they must serve. | Simulator, 1 seed | None is possible. The [limit](../docs/promises.md#a-name-is-one-processs-at-a-time) was documented, and the simulator now allows that case alone |
| A node that had left and joined again took itself for replaced when its disk was rolled back to between the two. | Simulator, 3 seeds in 320,000 | The address decides, as for any old disk |
| The record of a write at W = 3 was called safe on two owners. Both were wiped, a fallback handed on the dots, and the retry doubled the item. | Simulator, 1 seed in 384,000 | A record is safe only on W owners or more ([twins](twins.md)) |
| A node reverted to before it knew any member took that for everyone's word, and later dropped a saved write as tainted. | Simulator, 1 seed | Only members with the same list can clear a long pause |
| A page too large for a datagram, but under 16 KiB, was sent again for every repeat of its question. On a slow stream the copies filled the queue, and a strict read never ended. | Simulator, 1 seed in 384,000 | After a second of repeats it is sent once more and then treated as large, and the notes that say so back off |
| On a thin link that 24 nodes shared, questions about the path kept each gossip stream from ever being empty, so every ping and pong was shed and a hint was never let go. | Simulator, 23 seeds in 384,000 | Only messages of the kind that is shed count as a backlog, so one always gets in ([path MTU](path-mtu.md)) |
| A starved coordinator gave up on peers behind a slow link while their replies waited in its own queue, and refused a write. | Simulator, seed 90782 | A silence is also explained by the last round trip to any peer, since that includes the node's own queue |
| A write too large for a datagram waited 3.7 s in streams that were still stalled after their link had recovered. | Simulator, seed 248749 | If the node answers datagrams promptly, a delta that is needed goes once more, as a hedge, on another stream |
| The simulator's own: a paused node that exited on waking had its clients' waiting requests passed to its next process, which answered requests that had ended. | Simulator, seed 109269 | They end with the process, as their connections would |
| The simulator's own: a starved node that spent over 6 s on one event, and so answered nothing, counted as reachable. | Simulator, seed 259017 | One event of 4.8 s or more, the silence after which peers give up, is recorded as a pause |
| A late message from four restarts ago recalled what its receiver had since forgotten on purpose. The receiver took that for proof of a revert, and dropped rows. | Simulator, 3 seeds in 384,000 | Only what a node echoed after it last forgot a life counts against it |
| A reverted node dropped the whole row of each write that it disowned, with any saved writes that only it had. | Reading the code, and those seeds | It forgets only the dots that the write issued or ended ([incarnations](incarnations.md#reverts)) |
