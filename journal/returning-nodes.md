# A returning node catches up before it opens, and repair gives way

*2027-01-10. Status: current. It follows [pulls by the group](pulls-by-the-group.md).*

**Decision.** A node that restarts in a busy cluster keeps its ports closed until it votes, for up to 20 s, and a data center's nodes open together.
A node with no idle time does repair at a quarter of its floor, for up to 10 s. A strained source holds a pull to four floors, and sends rows without decoding them.
