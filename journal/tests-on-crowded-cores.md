---
topic: Testing
summary: "one found a bug, and two need their own cores."
---

# Suspect tests were looped on crowded cores

*2027-01-09. Status: current.*

**Decision.** A test that must act within some time tries its set-up at most 20 times, and then fails. It never tries again after a wrong answer. How soon something happens is checked in the simulator.

The runs shared three cores with compilers, at a load of 100 to 250 on the machine.

| Tests | Runs of each | Outcome |
|---|---|---|
| 25 live tests that were new or changed, eight at a time | 8 | One failure, which was [the product's](bugs/transfers-wait-in-vain.md) |
| Ten live tests that had failed before or have little time to spare, three at a time | 4 | None failed |
| Six stories that once needed luck, and those of thieves | 20 seeds | None failed |
| The scenario of a rejoin, and joins and leaves with six owners | 4 | Each run failed, with writes unanswered for 5 s. No answer was wrong |

The last two offer a fixed load. In the suite they keep two and three cores busy. Here the rejoin's nine nodes got 0.8 of a core, and served 1,444 of 2,000 requests a second, so queues grew to 10 s.
Its ratio of bytes then rose to between 4.4 and 7. We take the other for the same saturation: its nodes were kept from running some 45 times a run. Both still need the cores that the suite reserves for them.

The test of a stopping node demanded that a neighbour had read one datagram within 0.3 s. It now demands that the port stays open for so long, and asks for the map after the neighbour has heard from every member.
A story demands the word within 10 ms. It showed that [a pong can undo the word](bugs/slot-map-names-a-closed-port.md).
