---
topic: Speed and scale
summary: "holders no longer spread on too few cores, but a hot cart there never works off a cut's backlog. Fewer ticks did not help."
---

# What an overload on too few cores still does

*2027-01-10. Status: open.*

**Decision.** Lateness may still make a write short, since holders [no longer pile up](holdings-that-end.md). Waking starved nodes less often was tried, and left out.

## The problem

With 300 nodes on ten cores, a hot cart at 10,000 requests a second, kills and a cut, the hot cart got no answers and other carts a tenth of theirs.

These are single runs of the development profile, on a machine whose other cores were far overloaded. Only large differences mean anything.

| Nodes, cores | Offered: others, hot | What happened |
|---|---|---|
| 150, 5 | 3,000 and none | Idle, the nodes took 1.5 cores. This load took 4.5, so there was no room for more |
| 150, 5 | 3,000 and 10,000 | Reads and writes together stayed at 5,000 to 10,000 a second through kills, a cut and the heal. At most 10 episodes began a second, and a read asked at most 0.21 holders |
| 150, 5 | The same, with no fault | The other carts fell from 3,000 to 1,100 a second |
| 150, 5 | A closed loop of writes, and 10,000 | Writes went on at 750 to 6,700 a second. The hot cart's reads fell to 2. Not traced |
| 45, 3 | 900 and 10,000 | Other carts fell to 310 in the cut, and were back at 640 to 830 after it. No hot request that was due after the cut's first ten seconds was answered in time, though nodes finished 5,000 to 17,000 a second |

The hot cart's context stayed under 6 KB, and no function took over 1.5% of the time but the kernel's and `memmove`. So neither its row nor holders were the cause.

The hot cart's owners got 0.04 to 0.12 of a core, little more than any other node. Every entry has requests waiting for them, ticks every 2 ms, and so is always ready to run. The kernel shares the cores equally.
All clocks then run slow, which also stretches the wait for silence and the pauses between a hot key's convoys. Over 300,000 requests were inside the nodes, where the door is meant to keep 64 in each.

## Options

| | Result |
|---|---|
| Sleep by the slow clock's rate, and up to 20 ms longer while waiting for a processor | The plain load took 3.7 cores in place of 4.5. With the hot cart nothing was better, and in two of three runs it was worse. The owners' share did not grow |
| Count a slow clock as a queue at the door | Not built. It would keep the backlog outside, but other carts share the door's line |
| Only silence makes a write short, and the slow clock goes | Not built. It needs an idle machine to judge, and a run on many |
