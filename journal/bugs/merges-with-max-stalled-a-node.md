---
topic: Hangs, crashes and refusals
---

# Merges with `max` held a node for seconds

*2027-01-10. Status: fixed.*

## How it showed

Stress testing at the system's limits found it, on three real nodes with no fault. The fortieth `max` merge of 1,000 lines into one cart took 3.3 to 4.6 s of the node's thread.

## Cause

Each line walked the shopper's whole row several times, and the row gains units, tickets and a view for each line at each merge.

## Fix

Both carts are cut down to the guest's lines, and taken apart by field once (`causal/src/by_field.rs`). Tickets are also matched with less sorting. A first version did not cut the carts down, and black-box testing found that 400 one-line merges into a cart of 12,000 lines then delayed other carts by 3 s, where release 0.4.0 took 1 s.

Faster merges could reach a row that no node decodes. If each guest is smaller than the shopper's line, each view names all the earlier guests, so 200 merges of 1,000 lines would pass the 256 MB that views may take. No write folds those views. Narrowing them would change what concurrent merges show. So such a merge is refused as for a full cart, before anything moves, once the views and the work of matching them pass a bound (`Terms::overburden`). Setting or removing the lines makes room again.

## Tests

`merges_with_max_overburden_a_cart_long_before_it_cannot_be_decoded`. The time is not a test. The fortieth merge took 0.8 to 1.25 s on a machine with a load of over 100, which is **still more than the 0.3 s** that the known issue of large carts allows. What is left is spread over decoding, encoding and showing a row of 80,000 runs.

## Cost

A cart of 1,000 lines takes 25 to 75 merges with `max` in which every line meets, and one of 10 lines 250 or more.
