---
topic: Speed and scale
summary: "whether many machines keep serving through the customer's outage."
---

# Twenty minutes without a data center, on many machines

*2027-01-10. Status: open.*

## The questions, written before any machine was borrowed

1. **Does the rehearsal that [never recovered](where-the-time-goes.md#a-rehearsal-of-the-long-run) recover, now that [holdings end](holdings-that-end.md)?** It has 54 nodes at 5,800 requests a second each, one cart that takes 5,000 writes a second through every node, and a join or a leave each minute. The outage is now 20 minutes.
   That load needs some 70 cores, so one machine cannot answer it. Nine servers and three load generators can.
2. **Only if it does: do 600 nodes keep serving, and what gives way first?** They stopped 170 s into the outage, by a trigger that nothing smaller has shown.
