---
topic: Tests and examples
summary: "it waited for a state that lasted 2.5 s, and never came again."
---

# A test of the memory budget failed now and then

*2027-01-05. Status: fixed.*

## How it showed

On a busy machine, `large_requests_wait_for_room_while_small_ones_are_served` waited a minute for stalled connections to hold more than 20 MiB. They held exactly that.

## Cause

The test was wrong, and the node was right. It opened stalled Redis commands, HTTP bodies and long HTTP heads in turn. Together they pass 20 MiB only while heads fill the
common pool (14 MiB) *and* a Redis command has the pool of requests (8 MiB). Bodies came first to that pool, and hold less. Holders are cut off every 2.5 s, and a trace of the metrics showed:

| Seconds | Common pool | Pool of requests | Together |
|---|---|---|---|
| 0 to 2 | 13.9 | 5.7 | 19.6 |
| 2 to 4.5 | 14 | 1.9 | 15.9 |
| 4.5 to 7 | 14 | 8 | **22** |
| 7 on, with no head left waiting | 11 | 1.9 to 8 | 19 at most |

So there was one window of 2.5 s. If the test did not look then, or the connections arrived in another order, it never came again.

## Fix

The test opens the same connections, one kind at a time, and waits on `cartwheel_client_pool_waiting` in between. It opens one more head whenever none is waiting.
Both pools then stay full until it has looked. It still requires more than 20 MiB and at most 24, and now also that each kind of request waits.

## Tests

That test, run 24 times, eight at once on two cores.

## Cost

None.

## Independent attack

The new test was compared with the old. It opens at least the same 300 connections, has the same bounds and patience, and asserts two things more.
