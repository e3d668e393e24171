# A node that is cut off can refuse late

*2027-01-05. Status: open.*

## How it showed

The recorder cut one of nine nodes off, left it idle for ten seconds, and sent it writes. The first 16 were refused after 4.9 s, where the promise is 2 s. That happened in two runs of four, and in one of six at `fc66c4a`.
No answer was wrong, but a stock Redis client sends its command again after 2 s.

## Cause

This has not been traced. A peer is given up on 4.8 s after it was first asked something in vain, and an idle node's random pings may not have reached every peer in ten seconds.

## Tests

`a_node_that_was_idle_while_it_was_cut_off_refuses_its_first_write_in_time`, which is expected to fail. No fix has been tried.
