---
topic: Wrong answers
summary: "a new keeper forgot that an edit had had its turn elsewhere, if an add came between that word and the edit. The add was told a later sum."
---

# An add came between an edit and the word of its first round

*2027-01-10. Status: fixed, but a rarer case is left.*

## How it showed

The simulator's search of [turns while all of a key's owners change](adds-in-a-move-get-other-sums.md) found it in CI, once other changes had redrawn its seeds. In seed 298, six adds were told 1, 2, 3, 6, 5 and 6. The quantity was right, and `cartwheel_turns_lost_total` counted it.

## Cause

A degraded edit goes round again for its dates. If its keeper has changed, its entry first tells the new one that the edit has had its turn. An add then overtook the edit there. The add's sift looked only at what had come after the add, so it met the edit and not the word. It took the edit for a later removal, and gave up. The word was also dropped if no add was remembered yet.

## Fix

A keeper keeps every such word for 2 s, in a chain of its own, and a sift reads that whole chain (`serve/home/sequels.rs`).

## Tests

`commands_take_turns_while_all_the_owners_of_their_key_change` fails without the fix at seed 298, and has gained seed 2856. Of seeds 300 to 3099, two had a wrong answer before and one has now. Those with a lost turn fell from eleven to eight.

## What is left

In seed 2072 of that search, a new keeper gives up a sift with no such word involved. The metric counts it. Its cause has not been found.
