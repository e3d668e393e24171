---
topic: Saved data is lost, or a node is stuck
summary: "quiet counts only up to when it last asked."
---

# An import took its own pause for quiet in Redis

*2027-01-06. Status: fixed. Found by a separate check of the clients.*

## How it showed

A writer went on changing a cart in Redis every 150 ms after `import --follow` had been told to finish. The import should then fail. If it or its node was paused for 0.7 s, it exited with 0, and the last changes were missing. That happened six times of six.

## Cause

It finishes once Redis has been quiet for half a second. It measured that up to the end of a turn, but had asked Redis for changes only at the turn's start.

## Fix

The half second must have passed before it last asked.

## Tests

`an_import_that_was_paused_does_not_take_the_pause_for_quiet`.

## Cost

The switch takes up to 20 ms longer.
