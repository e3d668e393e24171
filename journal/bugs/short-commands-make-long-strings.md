---
topic: Hangs, crashes and refusals
---

# A pipeline of `SETRANGE`s took gigabytes

*2027-01-10. Status: fixed.*

## How it showed

Stress testing at the system's limits found it, on three real nodes with no fault. 500 pipelined `SETRANGE kN 1000000 y`, 22 KB in all, took a node from 75 MB to 2.6 GB, and a small cart's add waited 4 to 8.5 s. Under a limit of 3 GiB it aborted.

## Cause

A job reserved memory for its request, the row that it read and its reply. All three were tiny, and the change of 1 MB that it worked out was charged to nothing. Scripts and transactions had the same hole.

## Fix

What a job's changes have beyond its request and its read is measured once they are worked out (`Outcome::made_bytes`). It takes spare memory for that if there is some. Otherwise it drops the changes, lets go of its key, waits as a large read does, and runs again. A transaction on several keys does the same after its rehearsal, when nothing is written yet.

Charging `SETRANGE` as it is parsed would have been simpler, but a script's changes cannot be known beforehand.

## Tests

`short_commands_that_make_long_strings_stay_within_the_budget` has four forms. With a budget of 32 MiB they grew a node by 353, 127, 197 and 181 MiB, and release 0.4.0 by 1,549, 1,250, 1,194 and 986. The first case now peaks at 680 MiB, like the same strings sent with `SET`, and the small add waits 0.4 s.

## Cost

A second read for such a job while memory is short, and always for such a transaction on several keys. Its script then runs twice, as it does when it is overtaken.
