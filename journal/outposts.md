---
topic: Reads and writes
summary: "keeping late writes to the stand-ins had broken the bound of 2 s above 25 members."
---

# A write goes beyond slow stand-ins, but only to two outposts

*2027-01-10. Status: current. It amends [saturated clusters](saturated-clusters.md).*

**Decision.** If fewer than W of a write's owners and stand-ins store within 300 ms, it may turn to W further members, its owner's *outposts*, even in an overload or on the small side of a cut. They have been prompt and steady for 5 s, and are not chosen again for 10 s.
An owner that suspects a cut tries its stand-ins' disks at once.

## The problem

To end a collapse, lateness took a write beyond the stand-ins only while most members were calm, and on a cut's small side only after 6 s. With both stand-ins' syncs at 2.5 s, a write then took 5.2 s beside eight healthy nodes.

## Why this

What collapsed was not that a write went further, but that each found two *new* nodes, which then told every member. So the rule now bounds the nodes, and not the distance: two more episodes for an owner in 10 s, where 600 real nodes had ended with 37 each.

| Each adds to the last, in one simulated run | That write | The story of 90 overloaded nodes, with under 55 episodes |
|---|--:|---|
| Stand-ins only | 5.2 s | Passes |
| Outposts | 2.5 s, as before the collapse was cured | Passes |
| The stand-ins' disks are tried as the cut is suspected | Under 2 s | Passes |

The half second had been the alarm: every member is probed only once the stand-ins are known to be slow, and that was first tried at 0.7 s. No run on 600 real nodes differs in this rule alone.

## Wrong guesses

- That every node may try the disks. A hot cart's 300 entries sent their stand-ins 2,000 syncs a second. Only owners do now.
- That outposts would do for every key. Each entry chooses its own, so twenty that were cut off together gave a cart 8 actors, where 5 are allowed. A busy key's writes take the first prompt member in the common order.

## What is left

If an outpost fails too while most members are slow, writes wait for its term to end. And a degraded write still waits for every member that is slow but not silent.
