---
topic: Clients and operators
summary: "it changes with the secret, and old contexts work until it is retired."
---

# Rotating the key that signs contexts

*2027-01-04. Status: current.*

**Decision.** The context key changes in the same three steps as the cluster's secret. Contexts and session tokens that the old key
signed work until the last step, `retire`. After it they get a 400, and the client reads the cart again.

## The problem

A context says which versions a write replaces, so a forged one can remove versions that have not been written yet. The key that
signs contexts used to be left alone by a rotation, so that no shopper's context would be voided. A script that kept a copy of the
cluster file, waited for a full rotation and then forged a context showed the price: an operator who rotated after a theft had not
shut the thief out.

## Options

| Option | Why not, or why |
|---|---|
| Keep accepting retired keys | This is the defect. Nothing tells an old honest context from a new forged one. |
| Derive the key from the secret | It saves three lines in the file. But a restored cluster has other secrets and must keep its shoppers' contexts, so it would need the old secret as well. |
| Name the key inside each context | It saves a second hash during a rotation only, and costs a byte in every context for good. |
| **List a next and an old key, and try each** | The format of contexts is unchanged, and outside a rotation so is the work. |

Only the last was built, and nothing was timed.

## What it costs

A context is still exact at any age, but it is not accepted for ever. A client that holds one across `retire` sees an error that
writes nothing. The operator chooses between that and a thief's window by how long they wait before `retire`.

Building this showed that `secret use` could be run twice with no `retire` between, which dropped the oldest secret without saying so.
That is now refused.
