---
topic: Hangs, crashes and refusals
summary: "no lease, time or backing is asked at the usual pace of a peer whose answers take seconds."
---

# Leases and the panel kept a starved node's queue full

*2027-01-10. Status: eased. Such a node is still slow.*

The simulator's search found it, at seed 4500000000097.

## How it showed

Two of nine nodes could handle about 70 events a second. Degraded writes through healthy nodes took up to 73 s, since those two had to hear of their holders.

## Cause

Much of what the two handled was of no use. Peers asked them for leases ten times a second, which ran out long before they came. They asked their timekeepers as often, and pinged their panels 28 times a second. Each answer then waited behind the others.

## Fix

A peer whose last answer took 2 s or more is *swamped*. It is asked for no lease and no time, and as a seat of the panel only every 2 s.

| | The seed's longest write that no slow member excuses |
|---|--:|
| Before | 73 s |
| No leases or time | 35 s |
| And fewer pings | none |

Each row is one run, and each change draws the run again. The starved nodes still have queues of seconds, and their own clients' writes still end some 45 s after the last began.

## Cost

A read that needs the panel may learn up to 2 s later that a swamped seat agrees. Local reads resume once the peer has been timed again.

## Test

That seed, in the search.
