# Where the time goes at full size

*2027-01-10. Status: current.*

## The questions, written before any machine was borrowed

1. **How many cores do a node and its load need on machines whose traffic goes through tunnels?** One machine has no tunnels, and carries only a dozen nodes at the target's rate.
   Sixty nodes on twelve machines answer it, and try the scripts.
2. **What rate do 600 nodes carry, and what gives way first, healthy, cut and rejoining?** They have never had more than 900,000 operations a second, and this design only 90,000.
   At 7 million some twenty carts are at the cap of 5,000 writes a second, and a cut-off node has 60 stand-ins and not two. Nothing smaller shows either.
3. **Does the highest rate that they carry hold through a 20-minute outage, with a hot cart and churn, and how soon do the replicas agree?**
