---
topic: Hangs, crashes and refusals
---

# Two examples failed in a rolling restart

*2027-01-09. Status: fixed.*

## How it showed

Independent testing by a model, of the clients, found it. As nodes were stopped in turn, six of six copies of the Go recipe exited, and the storefront answered 503.

## Cause

A stopped node stays in its neighbour's map for half a second. go-redis gives up sooner, and the recipe repeated only adds.
redis-py fetches the map only at every fifth `MOVED`, so the storefront never learnt that the first node was back, and knew of none when the second stopped.

## Fix

The Go recipe repeats every command, after any error that passes. The storefront has `reinitialize_steps=1`, as the Python recipe does.
With that alone a page took 1.5 to 2.3 s as its node stopped, in redis-py's growing pauses. With a pause of 0.1 s it takes up to 1.5 s.

## Tests

`go_redis_goes_on_through_a_restart` and `the_storefront_stays_up_in_a_rolling_restart`.

## Not done

A stopping node could leave the map before it closes its port. That would shorten those waits, and spare a program that uses go-redis with no retries of its own.
