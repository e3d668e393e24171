# Reads pass over holders whose disks have failed

*2027-01-09. Status: open.*

**Found by** independent testing by a model, of the operator's tools.

**How it showed.** A data center took 60 degraded adds in a cut. Every disk that held them then failed its writes, and the cut healed. 52 strict reads answered with an empty cart, also 26 s later, and `can-stop` said yes. All 60 came back once the disks worked.
That was so in 4 runs of 4, and in 3 of 4 where another program kept filling the volume. With one holder's disk working, or with disks that were only full, every read was right. 0.2.0 does the same.

**Cause.** This is from reading the code, and was not traced. A member with no disk counts as silent (`Peers::standing`), and a read does without a silent holder. So this is [the choice about copies that are out of reach](bug-reads-miss-degraded-writes.md), with the nodes still in reach.

**Fix.** None was tried. Such a holder could make reads of its partitions degraded, but a reader cannot tell whether another copy has since been delivered. One failed disk would then stop strict and Redis reads until it is mended.

**Cost.** None.

**Test.** `a_read_knows_of_a_write_whose_every_disk_has_failed` is expected to fail. It uses real nodes, since three simulator stories did not show the bug.
