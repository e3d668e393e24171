# A starved node may never catch up

*2027-01-05. Status: open.*

## How it showed

A node on which each event takes over 2 s had not caught up on one partition after two simulated hours.

## Cause

It takes each such event for a pause of its process, and begins again (`protocol/src/identity/pause.rs`).

## Fix

None has been made yet.

## Tests

This is expected to fail:

- `a_node_on_which_an_event_takes_two_seconds_catches_up`
