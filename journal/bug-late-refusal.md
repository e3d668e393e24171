# A node that was cut off refused late

*2027-01-05. Status: fixed.*

## How it showed

The recorder cut one of nine nodes off, left it idle for ten seconds, and sent it writes. The first 16 were refused after 4.9 s, where the promise is 2 s. That happened in two runs of four, and in one of six at `fc66c4a`.
No answer was wrong, but a stock Redis client sends its command again after 2 s.

## Cause

A write is refused only when nearly every member has been given up on, and that takes 4.8 s from the first time that it was asked in vain. An idle node pings three
members a second, at random, so the first write had to ask the rest.

## Fix

A node that has heard nothing from any data center for 2.5 s pings every member within two seconds, and again until each has ignored it often enough to be given up on.
A node that hears even one peer does nothing new, so a data center's outage costs no more than before.

## Tests

`a_node_that_was_idle_while_it_was_cut_off_refuses_its_first_write_in_time`, with 3 to 120 nodes, and a planted bug.

## Cost

A node that is alone sends two or three pings to each member, once. A node that hears some peers, but fewer than W needs, still takes 5 s over its first refusal.
