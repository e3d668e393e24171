---
topic: Reads and writes
---

# A healed link warms up, and fewer rows go ahead of reads

*2027-01-10. Status: current.*

## What is left
