---
topic: Reads and writes
---

# A long row goes to its reader as a patch of the last

*2027-01-10. Status: current. It amends [second rounds](second-rounds.md).*

**Decision.** A replica keeps the last row of 512 bytes or more that it sent each reader, for half a second. It sends the next compressed against that, or nothing if it is the same. The reader decodes, compares and renders each form once.
