---
topic: The network
summary: "the handshake states the wire version, and the newer build decides whether the two can work together."
---

# The newer build decides whether two versions can talk

*2027-01-05. Status: the handshake is current; [levels](levels.md) replace the rule for what may change.*

**Decision.** A node states in its handshake its wire version, and the oldest version that it can work with. Two nodes make a link if each is at least as new as the other requires.
A build may accept an older version only if it has merely added kinds of message, and keeps its promises while older peers drop those unread.

## The problem

The wire version was mixed into the key of the handshake. So two versions met each other with the silence that is meant for strangers, no upgrade that changed a message could be rolled, and no log said why.
This had to change before the formats are frozen, because a released build cannot be taught to accept its successor afterwards.

## The options

| Option | Verdict |
|---|---|
| Neighbouring versions always talk | It promises for changes that nobody has designed yet. |
| Agree on the lower version for each link, and encode every message for it | Not built. Messages wait for a link before its version is known, and the protocol would need a version for each peer. It can be added later, since the handshake has the numbers. |
| Messages that describe themselves, as in Protocol Buffers | Not built. Every message would pay in bytes and time for a change that comes once a release. |
| **Each build names the oldest version that it accepts** | Chosen. It is two bytes and one comparison. |

To change an existing message then takes two releases. The first learns to read the new kind, and the second sends it and drops the old one.

## What was tried

There is only one real version so far, so we made a second for the trial. It had version 5, accepted 4, and sent a new kind of message beside every ping. `scripts/upgrade` took six nodes from 4 to 5 under load,
once: 4,364 writes were saved, none was refused, and the checker found no anomaly. A third build accepted only 5. Its node was refused, was not ready 12 s later, and the log named both versions.

The trial says nothing of a change to the disk format, for which there is no rule yet.
