---
topic: Clients and operators
summary: "the doors check each parsed request against the token's prefixes, and refuse whatever they cannot narrow."
---

# Tokens that are limited to some keys

*2027-01-10. Status: current.*

**Decision.** A line of the tokens file may have prefixes. Each door checks a request's keys once, after parsing and before anything runs. Listings and the feed leave out other keys. Everything else is refused unless it is on a list.

## The problem

Several services share a cluster: the storefront, sessions, a job that reads wish lists. Any token that could read one could read them all.

## Options

Only the chosen one was built.

| Where to check | Verdict |
|---|---|
| Where a door hands a request to the node | One place, but too late. A merge or a transaction would have written its first key before its second was refused |
| By the key positions that `COMMAND` declares | It misses the guest of `CART.MERGE` and the second key of `LMOVE`, which are left undeclared so that cluster clients send them |
| **On the parsed command** | Chosen. `permission.rs` matches every kind of work with no wildcard, so a new kind does not compile until it has a rule |

HTTP has no such type, so `guard.rs` lists the shapes of path that a limited token may use, and a new route is closed to it. The test goes through the node's own OpenAPI document, and so tries routes that are added later.

An unlimited token pays one comparison of an enum's tag for each request, with no allocation. That was not timed.

## What was easy to miss

- The overview names the busiest keys, and an export needs the overview. A limited token gets it without them.
- The dashboard needed a token that could read every cart. The role `status` is a token with no keys, and gets that same overview. We did not widen `metrics`, since existing tokens would have gained access.
- The slow log names keys, and `INFO` counts them. The first is refused, and the second leaves out the count.
- A token can be narrowed between `MULTI` and `EXEC`, so the keys are checked again.
- A tokens file that every user can read may narrow a token and never widen it, as it already could with roles.
- An export with a limited token said that all of its keys matched the cluster, and so looked like a whole copy. Listings now say `limited`, and the export repeats it.

## What is left

A listing is filtered at the door, so a token with few keys pays for going through everyone's. Its cursor and timing give away roughly how many other keys there are.
