---
topic: Wrong answers
summary: "it gets `-TRYAGAIN` only where a resend is harmless, and fails before the client times out."
---

# A failing Redis read made clients repeat the adds beside it

*2027-01-05. Status: fixed.*

## How it showed

In a data center that was cut off, go-redis with its default settings sent `HGETALL` and `HINCRBY mug 1` in one pipeline. The cart ended with four mugs.
With the add first, and just after the cut began, it ended with two.

## Cause

Both came with [the failing of degraded reads](redis-reads-were-stale-in-silence.md).

If a pipeline's first command gets `-TRYAGAIN`, go-redis sends all of the pipeline again. By its source, ioredis does so too if the pipeline's writes are all in transactions.

And the first reads after a cut waited five seconds for their owners. go-redis times out after three, and then also sends all of it again.

## Fix

A connection notes which of its commands may write, until it next has nothing to wait for. A read gets `-TRYAGAIN` only if no other command among them does, and none has yet to start.
Otherwise it gets `-UNAVAILABLE`.

Redis's own reads wait 1.8 s for owners that count as down. They still wait without limit for one that is only slow.

A client that times out for another reason [still sends its adds again](../../docs/impossible.md). In the first five seconds of a cut,
a pipeline that reads, writes and again reads one key takes long enough for that.

## Tests

`a_read_in_a_pipeline_that_writes_gets_no_error_that_clients_resend_on`, and `how_a_read_is_answered` for the time. Both go-redis pipelines now leave one mug.

## Cost

A client that shares one connection between its callers is not told to repeat a read while any of them writes. If two owners are paused for over 1.8 s, a Redis read fails where it used to wait.

## Second opinion on the changed test

From a separate reading: `a_redis_read_that_would_be_degraded_fails_unless_its_connection_said_readonly` is as strict. Every command must still get `-TRYAGAIN`, and the new test covers pipelines that mix reads and writes.
