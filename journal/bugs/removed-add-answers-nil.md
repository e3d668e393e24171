---
topic: Wrong answers
summary: "the read of its line comes too late."
---

# An add that is removed at once can answer nil

*2027-01-09. Status: open. Found by [the search of features](../searching-every-feature.md), with 27 members and no fault.*

## How it showed

An `HINCRBY` answered nil after 0.1 to 0.4 s. In each of three histories, a request in another data center had removed its units before it was answered.

## Cause

An add reads its line if a holder may have more of it. In a large cluster an entry often has yet to learn the holders. That read then finds the line gone. The keeper can sift out only its own writes.

## Why it is open

The replicas' report would nearly always be right. But the removal has also erased whatever a holder had, so nothing can confirm it, and nil is better than a wrong number.

[The nil after 0.55 s](../narrowing-the-excuses.md) may have had this cause. That was not shown, so the checker still excuses any nil after 0.5 s. It now also excuses one whose line was being removed.

## Tests

`an_add_is_told_its_quantity_although_another_data_center_removes_it_at_once` is expected to fail.
