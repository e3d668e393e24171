---
topic: Hangs, crashes and refusals
summary: "a move never ended, and one copy forgot a delete."
---

# An empty slot hid a deleted cart that had moved in

*2027-01-10. Status: fixed.*

## How it showed

`churn_sends_little_more_than_what_changed_owner` ran for eighteen minutes. One node still had one row to move out, and scanned for it ten times a second without finding any.

## Cause

Found by reading, and not confirmed on that node. A row that fills a vacancy is given no slot, and the merge first checks that the key has none. But a deleted cart comes without its name, and looking for that had begun to load a slot, which said that there was no row.
The cart's next write believed it. That replaced the record of the deletion on this node, and was counted as a second row.

## Fix

A slot that exists is always written. The test is `a_deleted_cart_that_fills_a_vacancy_stays_deleted_and_counts_once`. No simulated story or search had shown it.
