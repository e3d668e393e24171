---
topic: Wrong answers
---

# The feed guessed how a cart had ended

*2027-01-09. Status: fixed, except for one order of ends across a split.*

Found by independent testing by a model: of the clients (1 to 3), of the core (4), and of a record of clients' requests (5). A review found 6.
The first two came with [the last fix](feed-told-an-old-end.md).

1. An expiry never came, if the key then got `DEL` and `EXPIRE`: 20 of 20.
2. A login or logout after an expiry turned it into `delete`: 20 of 20.
3. A new copy listed an old expiry after a merge: up to 20 of 20.
4. An expiry was `delete` if its sweep also closed a merge: 60 of 60.
5. Some were on a busy machine, with no fault.
6. An expiry lacked a line that one copy had missed.

**Cause.** Each copy guessed from dead dots whether a cart had expired, and each page guessed whether another had come since. A dead dot does not say whether it was a line or a record.
A random model of three copies and an empty one gave a wrong word for 163 of 3,000 keys.

## The fix

The row has an **epitaph**: one number that only grows, which says that a certain deadline took the last lines, or that a line has outlived it.
The sweep saves the first, since it has seen all. Any copy that holds a later line saves the second. A page takes the cause from the row that it reads.

Entries only supply the name and the expired lines. A copy lists those if it has just the lines that the lapse names. The read that saves the expiry lists them too, so that one list surely has them.
While there is a reader, a sweep that finds copies differing saves a lapse before it destroys them. The remarks, and the guesses from shadows and moves, are deleted.

## What else was considered

- Ordering ends by their lines, with nothing in the row: a page would have to ask the owners for their last end, and those that saw it may have left (reasoned).
- Having the writer of an emptying say so: a context does not tell a hidden line from a live one.
- Sending the lines with the lapse: a write stamps the lines that it grafts anew, which would revive them.
- Taking any line that shows after a sweep for a later one. The model refuted it at seed 120: a copy that has missed a merge still shows the moved lines. Hence the third state.
- Listing whenever a copy has all of the lapse's lines. At seed 1,338 it had a moved line too.

## Cost

A key whose deadline has passed keeps one more run, six bytes, in its row and its contexts. As a plain run it took nine, and the simplest expired key left 43 where 40 are promised, so it has a short form. Beside a removal's date it still takes nine. With a reader, an expiry is in four entries and not three, and may take a second write.
It needs `V12`. Until then the last end on a page is told, as in 0.2.0, so an owner that returns can still tell an old one last.

## What is left

A cart is filled and emptied beyond a split, by nodes that never heard of the deadline which ended the key's earlier cart. No copy ever holds both, so the expiry comes last.
The cure would be a time in every emptied row, which was not tried.

## Tests

`the_last_word_on_a_key_is_its_true_last_state_and_cause`, which failed before and has since passed 60,000 seeds, and the stories beside it.
