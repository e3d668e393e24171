---
topic: Clients and operators
summary: "the shopper's cart pairs the twins of a retried add itself."
---

# A graft carries receipts

*2027-01-09. Status: current, from level 13.*

**Decision.** A merge reads the guest's latest [receipts](receipts.md), and saves one with its graft for each field of each write that it brings. The shopper's cart then pairs twins as it does its own.
A graft no longer ends the twin that it leaves out, and sends their alias instead.

## The problem

An add is resent through both sides of a split, and both sides merge the guest. Each graft brings another twin, so the add counts twice, or comes back after it was bought.
A correction used to mend that some seconds after the heal. [Without corrections](taking-nothing-back.md) it stayed.

## Options

These were weighed on paper.

| Option | Verdict |
|---|---|
| The guest's cart passes on the alias once it has one | Even a strict read shows both until then, and the guest must remember where its lines went |
| Derive a graft's dots from the idempotency key, or alias them to such dots | No receipt need travel. But each keyed write leaves a dead run for good, and a key that is used again is lost for good |
| One receipt for each write | A merge with `items` knows only some of its fields, so two merges would give one dot two values |
| **One receipt for each field, under a derived id** | Chosen. The store, repair and reads need no change |

A carried receipt lives longer than the guest's, so the guest could use the key again while the shopper still knows it, and that add would be lost. The derived id therefore includes the hour in which the write was made.
A write from the last ten minutes of an hour gets a receipt for the next one too, so twins always share one.

## A trap

A graft used to end the image of a twin that it knew to be a duplicate. With receipts the two images become aliases, and aliases end together: the line would be lost. The same goes for two equal sets, of which a graft ended one.
A merge that stopped halfway below level 13 may have left such an end. So the check that the shopper really gets a line first applies the aliases that the graft would bring (`an_alias_takes_no_line_that_a_stopped_merge_has_left_in_neither_twin`).

## Names

A graft also carries the names of its writes' stamps, from which a checkout makes its ids. All of a graft's writes have one time, so the oldest was the one with the lowest dot, which differs between twins. Named writes now come first.
The copy of a `plain` number takes the name of its line's oldest write. Independent testing by a model found that it had none.

## Cost

A guest that has had keyed writes costs the merge one more question, to the nearest replica. The shopper's row keeps a run for each issuer, field of a request and hour, and her owners keep the receipts for some hours.

## What remains

- Two sides that each copy one twin of a `plain` number make two standbys. One shows, and both have one id. But a removal of one leaves the other.
- A merge carries no more than the latest 2,048 receipts, so the twins of earlier writes can count twice.
- A write's hour comes from its stamp, and a busy line joins the stamps between its first and its last. Such twins could count twice, so [the receipt's own time counts too](bugs/merges-count-twice.md).
