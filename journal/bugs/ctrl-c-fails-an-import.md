---
topic: Hangs, crashes and refusals
summary: "the signal interrupted a read from Redis."
---

# Ctrl-C could fail an import that it was meant to finish

*2027-01-05. Status: fixed.*

## How it showed

A new test failed in one run of a few: told to finish, `import --follow` exited with "Interrupted system call". Nothing was lost, but the switch had to wait for a whole new import.

## Cause

A read from a socket that has a timeout is not restarted after a signal, and the Redis client takes that for a broken connection.

## Fix

The threads that read block the two signals, and an idle thread takes them.

## Tests

`an_import_that_is_told_to_finish_while_it_waits_for_redis_succeeds`.

## Cost

None.
