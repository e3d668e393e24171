---
topic: Hangs, crashes and refusals
summary: "a `read` token could run a node out of memory."
---

# Transactions and scripts took memory that nothing counted

*2027-01-09. Status: fixed. Found by independent testing by a model, of storage and guards.*

## How it showed

A thousand slow clients, whose transactions read 16 strings of 250 kB, took a node past 5,000 MiB. Four scripts that rotated an element of 1 MB took 1,100 MiB, where each may have 16.

## Cause

A transaction that watched or spanned keys dropped the permits of its reads, and booked its reply afterwards without waiting. A rotation copies its element into the draft, and counted as no bytes.

## Fix

A lone key's permit stays with its reply. Several keys reserve their most before the rehearsal, in a pool of their own: they then wait for room to read, and would deadlock in the pool of replies. What a script copies is taken from its interpreter's 16 MiB. The two cases now take 109 and 56 MiB.

## Cost

Large requests have three sixteenths of the budget, down from four. By default, transactions on several keys can show 64 keys at once, and further ones wait.

## Tests

`the_replies_of_transactions_that_span_or_watch_keys_stay_within_the_budget` and `what_a_script_copies_within_its_key_counts_as_its_memory`. Both fail without the fix.
