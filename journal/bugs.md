---
topic: Testing
summary: "every bug found, and the method that found it."
---

# Bugs found, and what found them

*2027-01-04. Status: a running log. Add a row for each bug, at the end of its table.*

**Decision.** We record every bug together with the method that found it, so that we can tell which methods work and
which kinds of bug keep coming back. Two lessons stand out so far. Reading the code found many bugs that a million
random simulations had missed. And one kind of bug, treating a slow node as a dead one, was patched five times before we
[changed the mechanism](deadlines.md).

Each row gives the fix as it was made at the time. Some of those mechanisms have since been replaced, and the linked
entries say so. "Simulator, 2 seeds in 30,000" means that random search failed that often. A *story* is a hand-written
simulator test. Other terms are in [the glossary](words.md).

## Dots, rows and pages

| The bug | Found by | The fix |
|---|---|---|
| A read error closed the store in the middle of an event. For the rest of that event the node saw empty rows, so it could issue a dot that it had issued before. | Reading the code, and the simulator's first 7,000 seeds | The node acts on a disk failure before it handles each message that it sends to itself. |
| A burst of writes made a cart open many lanes, and lanes were never closed. One network stall left the hottest cart large and slow for good. No answer was wrong. | The 600-node run | Beyond the first 32, [a lane goes only to a line that lasts](rows-and-lanes.md#lanes-were-never-given-back). |
| An issuer copied the whole row for each line that a write added to. One request of 1,000 adds to a cart of 10,000 lines blocked the node for 0.7 s, or 5.9 s with the longest names. | Reading the code, then timing it | The row is walked once, which takes 0.7 ms and 6 ms. |
| A replica that was behind filled its page of an object with versions that the others had deleted. The merged page was then empty, so a live object read as having no versions, with a `next` cursor. | Cutting off one owner of an object with large siblings | The coordinator asks again, and names the dead versions to skip. The ledger rejects any such page. |
| A chosen item name left a cart's hash unchanged, which hid a saved write from repair for good. Chosen keys also cancelled out in the Merkle tree, and shared a bucket in every hash table. | An attack on XXH3, run against real nodes | [Keyed hashes](keyed-hashes.md). |
| Carts went between replicas whole, and peers accept no message over 64 MiB. An owner that had missed a write to a larger cart could never have caught up. | Reading the code | A cart over 16 MiB was sent in pages. The next row's fix replaced that. |
| Every write to a cart decoded, merged, hashed and stored all of it on the node's one thread. A dozen clients adding to a 50 MB cart got other carts' writes refused. At 7 MB a cart's context was too large to send back. | Growing one cart while using others | [A second form for large carts](large-carts.md). |
| Two sets of the same value in one millisecond form one run. A replica that had fetched that run's label, and was then sent the second set, overwrote the label with a shorter one. | Simulator, 2 seeds in 320,000 | Overlapping label entries are joined, for sets as well as adds. |
| After a salvage, a large cart showed half of a write, and passed it to other replicas. | Simulator, 9 seeds in 320,000 | [The row is set aside](lost-labels.md) until its lost labels are found. |
| A replica filled a later page of an object with the twins of versions that an earlier page had shown. The coordinator left those out, so the page was empty, and asking again gave the same page. That first hung the node, and then was refused. | Simulator, 1 seed in a million | Replicas are told to pass over the cursor's twins, as they are told to pass over dead versions. |

## Retried writes

The first four rows concern [claims](idempotency.md), the first design for retries. The rest concern [its
successor](twins.md).

| The bug | Found by | The fix |
|---|---|---|
| With three attempts at one write, of which one was already saved, the other two swapped dots with each other until they ran out of rounds. They then took the lowest dots, which were not the saved attempt's, so the add counted twice. | Simulator, 2 seeds in 30,000 (history checker) | A replica names the attempt whose delta it already has. Failing that, all attempts take the dots of the one that has gone unchanged longest. |
| A node with an empty disk that had not yet met the cluster believed that it was a key's only owner. Its own claim was then a majority, and a retry through it counted twice. | Simulator, 3 seeds in 150,000 (history checker) | The majority is always of N. A claim follows changes of the ring, and waits while the node does not know its cluster. |
| A split healed between a write's claim and its storing. Only fallbacks had the claim, so a double was possible, yet the answer was not marked degraded. | Simulator, 3 seeds in 140,000 (history checker) | A write whose claim had no majority is answered as degraded. |
| A node was paused while two owners were down, and woke after they were back. Still believing them dead, it gave up on a retry's claim at once and stored it on fallbacks with new dots. So the pause of one node made an add count twice. | Simulator, 1 seed in 1,000,000 | After a long pause, a node measures every peer's silence afresh. |
| One attempt waited for minutes at a paused node. Its retry was saved on two owners, one of which was then wiped. The wiped owner reported that it had seen no other attempt, and the item was doubled for good. | Reading the code, then a story | An owner's report counts only once it has been ready for longer than an outage can last. |
| After a split, a replica merged a hot cart's row once for each twin, and each merge sorted all of the row's aliases. | A story with thousands of twins | One merge for each key in a message. |
| The idempotency record of a write at W = 3 was considered safe on two owners. Both were wiped, a fallback handed on the dots without the record, and the retry doubled the item. | Simulator, 1 seed in 384,000 | A record is safe only when W or more owners have it. |

## Slowness mistaken for failure

| The bug | Found by | The fix |
|---|---|---|
| At saturation, nodes that were only slow became suspects, and suspicion was enough to refuse a request. A 20-minute run refused 4,913 writes and 173,000 reads, which breaks P2. | The rejoin scenario, on an overloaded machine | A refusal requires the other nodes to have ignored probes for seconds. |
| A node with 64 MB waiting for fsync declined writes with the same reply as a broken node. A burst of large puts was refused after 1.8 s with every node healthy. | Reading the code, then a story | The node says that it is only behind, and still counts as reachable. |
| A write was refused when its only possible fallbacks were reachable but too slow to be chosen. | Reading the code, then a story | Members that have not been asked count as reachable. |
| A write whose confirmations all took over two seconds was refused after 15 s, though the nodes and their disks worked. | Reading the code, then a story | Late confirmations keep the write alive. |
| A hot cart whose items were always new grew as it fell behind, until it answered nothing and refused writes. That breaks P2. No answer was wrong. | The hot cart scenario, on starved cores | [Requests for one key are batched](convoys.md). |
| A write waited for an owner in proportion to that owner's usual time, but started again every two seconds. Links or disks that slowed gradually therefore blocked writes, with healthy fallbacks nearby. This was the sixth bug of its kind. | Delaying an uplink in two steps; now also by random search | [Fixed deadlines, and no starting again](deadlines.md). |
| Once reads had no time limit, a read that was waiting for a member that had left waited for ever, because a forgotten peer never becomes a suspect. | Simulator, within 135 seeds | A read waits only for members. |
| A peer's "I have no disk" arrived seconds late over a slow link, and caused a refusal after that disk had been mended. | Simulator, 1 seed in 2,500 | That reply counts only if it answers a request made since the write began. |
| A link that TCP streams kept full dropped every ping, so the nodes behind it were declared unreachable. | Simulator, 1 seed in 24,000 | A silent peer that a request needs is also asked over a stream. |
| A starved coordinator gave up on peers behind a slow link, and refused a write, while their replies sat in its own queue. | Simulator, seed 90782 | The silence allowed to a peer also includes the last round trip to any peer, since that reflects the node's own queue. |
| A background reply that took over nine seconds was discarded and asked for again. A node behind a slow link never caught up, and kept the link full. | One 15 MB cart at 10 Mbit/s; now also 1 seed in 70 | [A request is resent only when it is proved lost](markers.md). |
| A handoff began only at a moment when no owner was a suspect. Behind long links that moment never came. | Simulator, 2 seeds in 3,000 | After 8 s it begins with whichever owners have not been given up on. |
| A removed node could not hand over a large cart on a long link, because the owners gave up on it as soon as its reply was overdue. | Simulator, 2 seeds in 10,000 | It gets 30 s, like any other peer. |
| The same still happened on a link so thin that one reply took over 30 s. The owners asked again for ever. | Reading the previous fix | The owners ping the removed node, and wait for as long as it answers. |

## Overload, pacing and storms

| The bug | Found by | The fix |
|---|---|---|
| The pacer never heard of slow reads. It was told only about replies that had not been hedged, and any reply late enough to matter had been hedged. | Reading the code, after a profile showed 47 hedges for 100 requests | It is told the time of each whole read. |
| After a split healed, each ping to a member that others called unreachable named 16 more such members, which caused more pings. Gossip reached 510 MB/s at 600 nodes. Requests waited up to 11 s, and one write went unanswered for 5 s. | 600 nodes on twelve machines (history checker, `WronglyRefused`) | At most two such pings in each gossip period. |
| Every write that could not find W nodes doubled its own search. On a machine whose network was full, that spread 48,000 hints over hundreds of nodes and added to the load. | The rehearsal at 600 nodes | After two rounds the node pings every member once, on behalf of all its writes, which then go to those that reply. |
| Three kinds of message could make a node scan much of a partition in one event, while requests waited: a peer's short list of rows where this node had many (repair then also compared every pair); a comparison from a short-lived owner with a few scattered rows; and a request to describe 64 tree leaves. The pacer saw none of this work. | Reading the code. Stories then scanned 12,000, 10,755 and 3,013 of 12,000 rows at once | Each scan stops by the end of a leaf, and describing leaves costs pacing credit. `rows_scanned` counts the rows. |
| A node that woke from a pause answered its oldest requests first. Peers took that for health, and its stale round trips delayed their hedges, which gave reads of 600 ms in other data centers. | The holiday benchmark, second by second | [The node drops the requests that waited](slow-requests.md#a-pause), and reads avoid an owner that is lagging. |
| Background traffic exceeded a link's cap threefold, because only rows were charged for, and an offer that was turned down was sent again. | A story with a cap low enough to matter | [Whoever asks pays for the request and its reply](pacing.md). |
| Reads that had to go around new owners counted as late. That held the move to its slowest pace, although finishing the move was the cure. | Logging each late read during a burst of joins and leaves | Such reads are not counted. |
| A lagging peer was pinged every 90 ms. The pings alone kept a thin link full, and so kept the peer lagging. | Simulator, 2 seeds in 10,000 | The longer a peer lags, the less often it is pinged. |
| Under a low cap, nodes saved up for whole chunks of data and all spent at once, which went 4% over the cap in five seconds. | The cap's story, once simulated streams kept their order | A chunk is at most half a second of the node's share. |
| Two groups of nodes had different member lists, so each turned down the other's handoffs and records. The retries kept a thin link so full that it dropped every gossip datagram, and the lists never came to agree. | Simulator, 3 seeds in a million | A comparison of lists travels the same way as the message that showed the difference, which here is a stream. |
| A write that needed a node with a 3 s fsync kept probing for fallbacks. Each fsync released eight answers to probes and then the acknowledgement, which a thin link dropped every time. The write was still waiting after an hour. | Simulator, 1 seed in a million | Of the replies that an fsync releases, the answers to probes go last. |

## Catching up and handoff

[Catching up](catching-up.md) explains *moved in* and the *census*.

| The bug | Found by | The fix |
|---|---|---|
| A node that came back on an old disk, and so with an old ring, confirmed writes as an owner before it had caught up. Those writes were not marked degraded, yet no reader would ask that node. | Simulator, 1 seed in 150,000 (ledger) | Only an owner that has caught up confirms as an owner. |
| While a data center's last node was leaving, a wiped owner caught up from the one other owner alone. A write that had been saved on the wiped disk and the leaving node was then missing from reads that were not degraded. | Reading the code, then a story | When there are too few owners and a node is leaving, catching up takes a census. |
| Scans still showed released rows until their deletion was fsynced. A node that became an owner again in that time thought that it had those rows, did not fetch them, and voted without them. It could also have acknowledged their handoff. | Reading the code, then a story | Scans show each entry's current state. |
| With one owner dead, a write that only fallbacks had received stayed on them until that owner returned, unless they had themselves seen the other owners go away. Reads that were not degraded lacked it. | Reading the code, then a story | Hints that cannot be released are offered again: after 10 s if they are few, and always within 30 minutes. |
| A cut-off owner lost a partition to thirty joins, and got it back when those nodes were removed. It voted without the writes made meanwhile, which gave a stale read that was not degraded. | On paper, then a story; never by random search | A new owner has an exchange with every member of its data center, not just the nearest five. |
| A new or wiped owner went to the other owners only after every neighbour that was not a suspect. A neighbour with a broken disk still answers pings, so the owner stayed empty for as long as that disk was broken. | Reading the code, then a story | Once an exchange with a neighbour has failed, the node goes on without it. It still needs that neighbour before it votes. |
| If a member died in a cluster's first three seconds, the census could not end. Every read was refused until that member returned or was removed. | Reading the code, then a story | An owner answers degraded reads once it has had an exchange with another owner and with every member that it can reach. |
| A node started on a disk from before it had lost and regained a partition, so the disk still said "moved in". The node voted, and was a source for a wiped owner, without asking the leaving node that held the last copy of a write. Reads lacked the write and were not degraded. | Reading the code, then a story | A node that hears of a change in its data center before it has caught up must move in again. |
| A fallback with a slow disk merged a write, handed the row off and released it, all before its next disk batch. It then confirmed a write that its disk had never held. With one data center empty, W = 3 was met by two disks. | Simulator, 6 seeds in 400,000 (ledger) | A row that is waiting for the next batch is not released. |
| With W = 3 and R = 1, two owners lost their disks together and caught up from each other while the third was down. The result was a stale read that was not degraded. | Simulator, 1 seed in 835,000 (ledger) | A node has an exchange with all the other owners before it votes, whatever W is. |

## Membership and identity

[Incarnations](incarnations.md) explains *terms*, *echoes* and *reverts*.

| The bug | Found by | The fix |
|---|---|---|
| A leaving node took another leaving node's word that the cluster knew of its departure. Both exited, and it stayed listed as leaving for ever, which blocks every census. | Simulator, 1 seed in 60,000 (never settled) | Only an active member's confirmation counts. |
| A node that had left waited for a moment with no request in flight before it exited. Under load there is no such moment. | A fault run on real processes | It exits as soon as the cluster knows, and the runtime finishes the requests in flight. |
| A node whose cluster file had an edited partition count, replica count or list of data centers was accepted by its disk and its peers. It would have looked for rows in the wrong places. | Reading the code | Those settings are part of the identity that data directories and peers must match. |
| A wiped node and three new ones, which were half of its seeds, founded a second cluster while the old nodes were down. That gave a stale read. | Simulator, 1 seed in 400,000 | [Founding needs every seed](catching-up.md#founding), unless the cluster file is new and has no note of an earlier founding beside it. |
| A leaving node exits when one member confirms its last record, and that member did not wait for its own disk. If the member then crashed before telling anyone, the departed node stayed listed as a dead member. No write was lost and no answer was wrong. | Checking a correction to the simulator, then a story with a slow disk (3 seeds in 8) | The reply to a departed member's ping waits for fsync, and only that reply counts. |
| A machine that was put back to a memory snapshot issued the same dots again, and saved writes were lost with every disk intact. It also reused AES-GCM nonces. | Reverting a real process's memory and files | Peers echo what they have heard from a node, and a node that wakes asks them before it acts. |
| A node that was replaced while it was paused woke and voted beside its successor, so cleared carts came back in strict reads. A removed node that was cut off also went on voting. | Following the runbook on a node that was not dead | Quorums count processes and not names, and a quorum of one needs another owner's recent confirmation. |
| A node that had left joined again when its supervisor restarted it. | Restarting it | Only an empty disk may join under the name of a node that has gone. |
| Copies restored for a drill joined production and took over its node names. | A drill | [A restore makes a new cluster](restoring.md). |
| Backups that were copied into place without `cartwheel restore` took the names of all three live nodes, which then stopped for good. | A drill that skipped `cartwheel restore` | A node refuses a directory that holds a backup's id. |
| A replaced node woke after every machine that it knew had been replaced too. It never found out, and never handed over its writes. | Simulator, 5 seeds in 320,000 | Members go on pinging its last address. |
| A replaced node took its name back, either because its disk had never recorded its term, or because an old member list had given its successor the same term. | Simulator, 4 seeds in 320,000 | An incarnation names the disks before it, and a disk that has caught up loses a tie. |
| A replacement that every member listed, but that had not caught up, won a tie against its own successor. | Simulator, 1 seed | It loses ties once it has seen every member list it. |
| Two replaced owners that could reach only each other gave a stale read. They had heard from nobody else, exactly as if the third owner had died, and in that case they must keep serving. | Simulator, 1 seed | No fix was found. This is [an open bug](../docs/known-issues.md), and the simulator allows only this case. |
| A node that had left and joined again believed that it had been replaced, when its disk was rolled back to between the two events. | Simulator, 3 seeds in 320,000 | The node's address decides, as for any old disk. |
| A node was reverted to before it knew any member. It asked nobody, took that for everyone's agreement, and later discarded a saved write as unsafe. | Simulator, 1 seed | Only members with the same member list can confirm that a long pause was harmless. |
| A late message from four restarts earlier referred to something that its receiver had deliberately forgotten. The receiver took that as proof of a revert, and dropped rows. | Simulator, 3 seeds in 384,000 | Echoes from before the node last forgot such a record prove nothing. |
| When a reverted node cancelled a write, it dropped the whole row, along with any saved writes that only it had. | Reading the code, and the previous row's seeds | It forgets only the dots that the cancelled write added or removed. |
| A process that contested its name took any message in that name for the holder's answer. A ping that the holder had sent before it stopped, or a third process's answer to an earlier contest, made the challenger give up. The name was then left with no process. | Simulator, 5 seeds in a million | The holder repeats the time of each question, and only an answer to a question of the present contest counts. |

## The network

| The bug | Found by | The fix |
|---|---|---|
| Large values were resent into streams that still held the first copy. With no fault, 150 of 200 puts were refused on a 100 Mbit/s link. Large pages were resent too. | Limiting the links of real nodes | [A send window for each stream](send-windows.md). |
| A malformed delta got the same reply as a slow disk, so it was resent again and again. | Reading the code | A replica gives one of three reasons for declining, each with its own counter. |
| A path with a small MTU lost mid-sized messages for ever, while its pings got through. | Dropping large packets between real nodes | [Path MTU discovery](path-mtu.md). |
| No stream could be opened over a round trip of 1.5 s or more, and no large frame could cross a link slower than 0.8 Mbit/s. | Reading the code | Timeouts follow the round trip, and a frame is dropped only if it stops moving. |
| A path with a small MTU lost one write's datagrams for seconds before the transport noticed. | Simulator, 1 seed in 20,000 | A late delta is sent over a stream if its node answers later probes promptly. |
| A stream kept the timeout that it was opened with. If its link was slow at that time, the stream waited out TCP's backoff after every later cut, and so did writes too large for a datagram. | [An independent recorder](fault-runs.md#an-independent-recorder), on real nodes | The timeout is recomputed from the round trip for each frame. |
| A page that was too large for a datagram, but under 16 KiB, was sent again each time that its request was repeated. On a slow stream the copies filled the queue, and a strict read never ended. | Simulator, 1 seed in 384,000 | After a second of repeats the page is sent once more and then treated as large. The "already sent" notices back off. |
| On a thin link shared by 24 nodes, MTU questions kept every gossip stream from emptying. Pings are dropped when their stream has a backlog, so all were dropped, and a hint was never released. | Simulator, 23 seeds in 384,000 | Only droppable messages count as a backlog, so one ping always gets in. |
| A write too large for a datagram waited 3.7 s in streams that were still stalled after their link had recovered. | Simulator, seed 248749 | If the node answers datagrams promptly, the delta is sent once more on another stream, as a hedge. |

## Storage

| The bug | Found by | The fix |
|---|---|---|
| On a full disk, compaction failed silently, and RocksDB then stalled the next flush for ever. Commits hung instead of failing. | The storage test that fills a small file system | RocksDB's stalls are turned off. Our own wait for compaction ends with an error. |
| A wrong constant in the checksum made the scrub take every compressed block for a damaged one. A salvage would have dropped them all. | The storage test on compacted tables | The right constant, and a test that scrubs and salvages blocks of many shapes. |
| A data directory that had just been closed was refused as in use, because a child process that was starting still shared its lock. | Storage tests running side by side | The engine unlocks the file before closing it. |
| An object row that claimed trillions of versions made the check of a salvaged disk run for days. | Fuzzing stored rows | The check walks the values that are really on the disk. |
| When it reopened the disk after an I/O error, the engine took an unreadable last record for a torn write, and a missing folder for a new disk. It dropped fsynced commits that were still in memory, and did not report a salvage. | A review of the storage engine, then a test that corrupts the last record under a running engine | The engine remembers its last fsynced commit, and treats a log that ends earlier as damaged. |
| A salvage or a start took every failed read for a bad sector. Had the device been away for a second, whole tables would have been left out and then deleted. | The same review, then a test with failing reads | A page is given up only if it fails twice while the device accepts an fsynced write. |
| A crash between renaming the engine's folder and fsyncing that name left the name unsynced for good, while the damaged original was deleted. (ext4 happens to order these, so no test shows it.) | The same review | The name is fsynced at every open. |
| After a salvage, all four million rebuilt Merkle leaves went into one batch. With 2 GB of carts that took over 2 GiB of memory, and the kernel killed the node before the salvage could end. | Reading the code, then `bench/scenario larger-than-memory --parts salvage` | The leaves are stored in 1,024 batches. A mark on the disk restarts the job if it is interrupted. |
| A slow disk froze its whole node when the data was not cached, so its clients' writes went unanswered with every other node healthy. A log pipe that nobody read did the same. | Limiting a disk to 40 reads a second | [The node's thread never waits for the device](cold-reads.md). |

## Clients and operators

| The bug | Found by | The fix |
|---|---|---|
| `cartwheel status --wait` could answer "settled" from an overview gathered up to a second before it was asked, and so from before a cut or a restart. | The README's examples, run as a test | An overview is always gathered after the request for it arrives. |
| `cartwheel remove` did not warn about partitions whose other owners had died in the last few seconds. | Trying it by hand | The preview asks every member, instead of trusting the failure detector. |
| A request that was refused before its body was read lost its connection with no `Connection: close`, so a client that reuses connections saw its next request fail. We also found that admin routes had no time limit on a body. | `tests/clients/bad_input.rs`, on a busy machine | Bodies are read in one place, before routing, and an early refusal says that it closes the connection. |
| After a refused `MULTI`, the writes sent with it ran after all if one read of the socket happened to end between two of them. | Reading the code | The refusal lasted until the socket was drained. |
| `MULTI`, `HINCRBY`, `DISCARD`, sent one at a time, applied the write. | Typing it | [`MULTI` became a real transaction](transactions.md). |
| `cartwheel backup` with the previous backup's name copied nothing and said "Complete", even if that copy had been deleted. A nightly job with a fixed name would have kept only its first night. | Following the runbook by hand | Each run of the command is a numbered attempt, and a node reports only on that attempt. |
| A `DEL` that its client had abandoned ran when its node woke from a pause, and removed adds that had been saved since. | Pausing a node under a Redis client | [The node checks that the client is still there](abandoned-commands.md) before it writes. |
| Those checks cut off 4 in 10 `DEL`s of 500 keys with no fault, and refused commands on untouched keys after a pause. | Running a clean-up job beside peak load | [The checks are gone](late-commands.md). After a pause, closed connections are dropped. |
| The first fix for that took a `DEL` that the network had delayed for a fresh one, because the client's kernel holds back its FIN until the command is acknowledged. | Attacking the fix with a firewall rule: 20 carts of 20 lost an add | The node acknowledges the command, and waits a round trip. |
| 13.5 KB of pipelined reads took a node to 3 GiB, because replies were charged to the memory budget at a guessed size. | Pipelining reads of a 2 MB cart | [Memory is reserved before the read](client-memory.md). |
| With no API token, idle health checks could take every connection, and unfinished headers the whole memory budget. | Trying it | [Unauthenticated connections have their own limits](strangers.md). |
| An emptied, mistyped or world-readable tokens file left revoked tokens working, with no alert. | Deleting the last token | [The file fails closed](tokens-file.md). |
| `HINCRBY` took its reply from any replica that confirmed it. A node on an old disk, which rightly refused `HGET`, reported 40 deleted units. | Rolling back a disk behind a cut | Only a replica that may answer reads reports a quantity, and only for the field in question. |

## Mistakes in the simulator and its checks

[The simulator's entry](simulation.md#wrong-guesses) lists six earlier ones.

| The mistake | Found by | The fix |
|---|---|---|
| A full cart's refusal was called needless, because only adds and sets were taken to make lines. The cart had a line of −1, from a decrement whose adds had been cleared. | Simulator, seed 2000041003792 | A decrement that goes below zero counts as a line, until no replica can show it. An independent review replayed the seed: the cart would have had 80 bytes, with a limit of 60. |
| Two checks accused a node wrongly. One reported a stale page when the cursor had rightly left out the twin of a version already shown. The other reported that a node had given up its name, when it had been replaced and had then obeyed an order to leave. | Simulator, 2 seeds in 384,000 | The ledger records which twins the pages have shown. A name counts as taken whatever its old holder did next. |
| When a paused node exited on waking, the simulator passed its clients' waiting requests to its next process, which answered requests that had already ended. | Simulator, seed 109269 | Requests end with the process, as their connections would. |
| A starved node that spent over 6 s on one event, and so answered nothing, counted as reachable. | Simulator, seed 259017 | An event of 4.8 s or more, which is when peers give up on a silent node, is recorded as a pause. |
| A reverted node's disk held a dot under a second label for 10 ms. The ledger merged that into its record of all that the disk had held, where the dot then stayed live, so a later write seemed to be a copy short. | Simulator, seeds 789007 and 988775 | The write was on both disks. A reverted node no longer stores such dots at all, so the ledger no longer allows for them. |
| A leaver released its rows to five owners as it woke from a pause. The simulator looked for releases before it reseeded a waking node, so it went on demanding six copies. | Simulator, seed 73972 | It looks after the node's outputs have been carried out. |
| A node won a contested name in the same event in which it was told that this name should leave. The simulator put the order down against the loser, and accused the winner of leaving unasked. | Simulator, seeds 157541 and 578615 | An order follows its name. |
