# A retry can count twice, or bring a removed item back

*2027-01-05. Status: open.*

## How it showed

A write is retried with its idempotency key, and reaches replicas that have the first attempt's dots and not its record. Reads, `strict` ones too, then
count it twice, or show it again after its removal. With no fault that lasts for a moment, if the attempts race.
On new owners it lasts until the records arrive. If the only disk with the record is lost, it
lasts for good.

## Cause

Dots travel ahead of their idempotency records, in read repair, catching up and moves. New owners vote without the records
(`protocol/src/readiness/rule.rs`).

## Fix

None has been made yet.

## Tests

These are expected to fail:

- `a_retry_does_not_bring_back_a_removed_item_when_the_disk_with_the_first_record_is_lost`
- `a_strict_read_does_not_count_a_retry_twice_on_new_owners`
- `a_strict_read_does_not_count_attempts_that_race_twice`
