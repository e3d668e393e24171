---
topic: Clients and operators
summary: "the merge first stored what it would move, so that a retry repeated exactly the same add."
---

# Merging a guest's cart with a stored plan

*2027-01-04. Status: superseded by [grafts](grafts.md). The code was last at commit `e889645`.*

**Decision.** A merge is three ordinary writes. It stores a copy of what it read in a reserved field of the guest's cart (the *plan*), adds the plan's lines to the
shopper's cart with an idempotency key, and then clears the plan and what it saw from the guest's cart. A retry that finds the plan repeats the same add, which counts once.

[The client guide](../docs/concepts.md#merging-a-guests-cart) has the promises, and `api/src/merge.rs` the code.

## The problem

A shop moves a guest's cart into the shopper's own at login. The two keys have different owners, no write spans two keys, and the node may crash between the
writes. An idempotency key makes a retry count once only if the retry has exactly the same changes. But a retry that reads the guest's cart again may find
other lines, because the guest has added one in another tab.

## Options

We weighed these on paper, and built only the last. None is on a busy path, so we took no timings.

| Option | Verdict |
|---|---|
| Read, add with a key, clear | Two writes. If the guest's cart changed before the retry, the add is refused as a reuse of its key. The node then knows that something was added, but not what, so it cannot clear the guest's cart. |
| Set each line to the larger of the two quantities | It can be repeated with no key at all. But 1 and 2 do not make 3, and a late attempt brings back a line that the shopper has since removed. |
| Have the client send the context of its own read | A context has no assigned values, so a line that was set in between could not be reconstructed. It also takes two commands. |
| Clear the guest's lines in the write that stores the plan | If the client never retries, the lines are visible in neither cart. |
| **Store the plan, add, then clear** | Chosen. One read and three writes. The worst that an abandoned attempt leaves is the lines in both carts. |

## Two traps

**Equal lines can pass for a retry.** The guest has two mugs, and they are merged. The guest adds two more, and a late retry arrives. Its add has the same key and the
same changes, so it counts as the first, and the retry then clears two mugs that were never moved. So the add carries one more change, which does nothing but is named after
the dots of the lines being moved. The late add now differs from the first and is refused, and the new mugs stay with the guest.

**Overlapping attempts can store different plans.** They share the idempotency key, so the owner that numbers the writes accepts one add and refuses the other. An attempt
that is refused reads again, and tries each plan that it finds. It clears only what the accepted plan saw.

## What is left

The refusal of a reused key is [not guaranteed](twins.md#what-it-costs-and-what-is-left): it needs the first add's record to have reached that owner. So two attempts that
do not see each other's plan, read different lines, and reach different owners can both be applied. Closing that gap needs agreement on one plan, which a cut-off data center
could not reach. We chose to keep logins working there.
