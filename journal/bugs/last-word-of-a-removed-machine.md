---
topic: Security
summary: "a removed member's word dismisses nobody."
---

# A removed machine's last message was believed

*2027-01-05. Status: fixed.*

## How it showed

`a_thief_at_the_address_of_a_seed_is_outvoted` failed when new messages shifted its timing. A thief's forged removals were on their way as the victim heard that the thief was revoked.
The victim passed them on, and every member was removed.

## Cause

A hearing drops what a peer has said if the peer is revoked *after* it spoke (`protocol/src/gossip/hearing.rs`). This peer was listed as revoked already, so no witness had news of it.
The protocol counted on the transport to stop such a message, but one that is already queued gets through.

## Fix

A node takes no dismissal from a member that it lists as removed.

## Tests

- `a_thief_at_the_address_of_a_seed_is_outvoted`, unchanged

## Cost

An order that only a removed node has taken is lost, as it was whenever the transport was in time.
