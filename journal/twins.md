# Retries find each other afterwards

*2027-01-04. Status: current. Aliases [now pair dot with dot](lowering.md#aliases-pair-dot-with-dot).*

**Decision.** A keyed write no longer agrees on its dots first. It is stored with a record of them, every record is made to reach a majority
of the key's owners, and a replica that gets two records of one write makes their dots aliases. This supersedes
[idempotency.md](idempotency.md). The rules are at the top of `protocol/src/idempotency.rs`.

## The problem

In 0.1 the attempts at one write claimed their dots on a majority of owners before storing anything. With no majority in reach, an attempt had
to go ahead anyway, because a write is never refused, and it could then double for good. We wrote that down as an exception for splits. But to a
coordinator on a congested network the owners often *seem* out of reach: at 600 nodes our own checker found 4 and 25 doubled or revived items
in two runs. Across a real split it was 20 of 20. And each retry that took over another's dots left its own as a gap, so a hot cart's context
grew with every retry.

No agreement beforehand can be right when the attempts can reach no node in common. So the cure has to come afterwards.

## What to do with two copies

Killing one is a trap. A shopper who saw only that one may be removing it at that moment, and the other then brings her item back. In 0.1 there
was a second trap, that a `set` killed part of an add, and [assignments](assignments.md) removed it, until [lowering](lowering.md) brought it back. So both twins stay, and the row says that
they are **aliases**: they count once, and end together. An alias is dropped once they have ended.

An alias costs a few bytes while its line is neither set nor removed. So twins must be rare, and they are: the issuer gives a retry the first
attempt's dots if it has the record, and the nearest owner nearly always does.

## How the records meet

These were weighed on paper. The last was model-checked, and built.

| Option | Why not |
|---|---|
| Tag the dots in the row with their key | Dead dots must keep their tags for hours, so a hot cart grows with its writes |
| Keep the claims, and alias only the attempts that went ahead unsure | Two mechanisms, and a second round trip for every keyed write |
| Send each record wherever its dots go: hints, repair, moves | A sender does not know which dots its peer lacks. And after a 20-minute outage it is 2.4 billion records, where the rows are 80 million |
| Hold each record until *all* owners have it, like a hint | The same 2.4 billion |
| **Hold it until a majority has it; failing that, deliver it to all** | Chosen |

Any two majorities meet. So on the large side of a split nothing is replayed, and on the small side only its own keyed writes are. A replica
logs every record that it stores, and strikes it off when the coordinator says that it is safe. If the coordinator dies first, the replica
delivers the record itself, which is what finds a first attempt that hid on one disk.

A keyed write is now one round trip instead of two, and six messages between three owners instead of eight.

## Four rules that the first sketch lacked

- **A majority is not enough after a wipe.** The first attempt is on A and B; B is wiped and catches up on rows; the retry is on B and C. Both
  are "on a majority", and they never meet. Fetching three hours of records at every restart would be far too much. Instead an owner counts toward
  a majority only after 65 minutes of being ready, which is longer than an attempt can be late. Until then all N are needed, or the record is
  delivered. We first chose three minutes, from the two that a client may wait. But an attempt can sit in a paused node's socket for the whole
  hour, and looks new when the node wakes; a story with such a pause doubled the item for good. The price is that an outage within an hour
  of another owner's restart has that partition's records replayed.
  A new cluster paid that price too, for its whole first hour: a data center's rejoin sent 4.2 to 4.5 times what had changed, against a target of
  3. We blamed the deliveries to owners that had the records already, but those are over before the rejoin. The cure is that a node which finds a
  partition empty when it catches up can have forgotten nothing (2.55). That holds only if a majority's reports come within two seconds of each
  other, like acknowledgements, so later ones do not count.
- **Nor is it enough for a write at W = 3.** One seed in 384,000 saved an add on two owners and a fallback, called its record safe, and wiped
  both owners. The fallback handed on the dots, and not the record. A record is now safe only on W owners or more.
- **Owners change.** Going from three nodes to six gives one partition in eight all new owners. So an owner that gives up a partition delivers
  all its records.
- **Dots must not be seen before their record is on disk.** Otherwise a reader removes the item, a power cut erases the only record, and the
  retry brings it back. We first meant to hold back every message that carries such a row, which is five places and would have slowed reads of a
  hot cart. Merging the dots one fsync after the record is one place.

`idempotency/model.rs` has two twins, three owners and a fallback, one removal and one wipe or change of every owner. It finds no wrong cart in
any of its 363,338 states, and finds one when any of six rules is dropped. It was written after the code, not before, and found nothing new. Each
rule but one also has a story and a planted bug in the simulator; that records with twins are delivered even when safe is held by the model alone.

## A bug that took 320,000 seeds

An object is read in pages, and twin versions may lie on different ones. The first rule was to show the lowest of them. Five seeds broke it in the
same way: page 1 is read; the retry's twin arrives, and sorts into page 1; page 2 then hides the saved version as a duplicate of one that was never
shown. Preferring the highest fails the other way round, when page 2's replicas lack it. No rule that sees only the row can be right, so the
cursor now carries the twins of what has been shown (`causal/src/pages.rs`).

## What it costs, and what is left

- A record is kept for 190 to 380 minutes, at about 90 bytes before compression. A node whose 10,000 stores a second all had keys would hold
  10 to 20 GB of them. That is arithmetic, not a measurement.
- **Twins do make a row grow, and that is a miss.** It takes no fault: a client that races each add through two data centers makes a twin of each,
  and 1,500 such adds to one line left a row of 34,663 bytes. Coding each alias against the one before brought that to 3 bytes a twin. It lasts
  until the line is set or removed, and never reaches a context. We see no way to nothing. A context is exact at any age, so one that saw any one
  twin must still end its partner, and when attempts arrive in different orders the pairing is that much information. Folding old twins into fresh
  units would revive them for a shopper who is removing them. What would work is one issuer for all of a key's keyed writes, which costs two data
  centers of three a second round trip on every one, and still fails in a split.
- The twins in one message are merged into their row together. One merge each cost the square of their number.
- Rows and records travel apart. After a split, a read can bring one twin's dots to a replica before its record has been delivered, and shows
  both until it is. Records go before any other background work, and a node that owes some is not `settled`. An owner
  does not count those whose coordinator has yet to say whether they are safe, since under load there are always some. That is three seconds at
  most, if the coordinator has died.
- An undelivered record expires with the rest. Until then the log grows with every keyed write that is not safe, as hints do.
- An owner that gives up a partition sends hours of its records to all N owners. Only the new one needs them; that is not built.
- "The same key on another write" was always a 422. Now it is one only if the first has reached the issuer. Otherwise both are applied, once each.

## Two other ways in which a row grew with its writes

**A fallback took a new actor at every handoff**, since its row was its only record of what it had issued. With a coordinator cut off from the
owners, that was an actor for nearly every write. A fallback now remembers what it issues, in the bounded table that already held dots in flight.

**Returned dots waited for the same line's next add**, and were a gap for good if none came. They now wait a second for a write that needs the
very same, and are then declared dead. Declaring them dead at once would be simpler, but splits a busy line's run each time that an issuer is slow.
