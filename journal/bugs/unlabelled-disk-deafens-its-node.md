---
topic: Hangs, crashes and refusals
---

# A node that could not relabel its disk heard no peer

*2027-01-09. Status: fixed.*

**Found by** a model's reading of [the journal](../levels.md) and the code.

**How it showed.** If a node's disk took no new file when an upgrade was finished, the node refused every request, with all its peers in reach.

**Cause.** It dropped each message of the new level until the disk had that level's label.

**Fix.** It treats the disk as failed, rises in memory, and goes on saving writes on others. It takes the disk back only once the label is written, so nothing of the new level is stored under the old one.

**Cost.** The node catches up afterwards, as after any failure of its disk.

**Test.** `a_node_that_cannot_relabel_its_disk_saves_writes_on_others_until_it_can`
