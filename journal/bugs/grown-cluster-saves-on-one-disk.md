---
topic: Saved data is lost, or a node is stuck
---

# A grown cluster confirmed a write on one disk

*2027-01-09. Status: fixed where the note exists.*

**Found by** a review of the design by a model.

**How it showed.** A cluster was founded with one copy, and grew to three. A node that started alone, on an empty disk or one from before that, saved writes with W = 1.

**Cause.** W was kept only in the member list, which goes with the disk.

**Fix.** Each node adds every W that a change of data centers sets to `cluster.toml.quorum`, beside the cluster file. While its member list is older than that note, it uses the greater W.
It stops once every seed agrees with that list. At first it did not, and independent testing by a model showed that a cluster which was restored from before its growth refused every write: `a_cluster_that_is_put_back_to_before_it_grew_has_its_old_w`.
A least W in the cluster file would also do, but every operator would have to edit it. Refusing whenever a node has met no seed would stop clusters that really have one copy.
**What is left:** a node that cannot write there, as under the systemd unit, only logs the line to add. An old disk that lists other members could still answer stale reads, [until reads heeded the note too](../proofs.md#refuted-reads-beside-the-note-of-w).

**Test.** `a_lone_node_on_an_empty_disk_saves_nothing_once_w_has_risen`, `a_lone_node_on_a_disk_from_before_w_rose_saves_nothing`
