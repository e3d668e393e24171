# A cluster never settles across a link that its gossip fills

*2027-01-05. Status: open.*

## How it showed

`clusters_of_over_a_hundred_nodes_keep_the_promises` failed with seed 1000000000007, at the commit "Begin a read again when its coordinator hears that a member has been ousted". 144 nodes were left with a link of 19 KB/s between
them, and one still lacked a sync after an hour. No answer was wrong. Later commits change what that seed does, so the test passes again, **but the bug is not fixed**.

## Cause

In part. Pings alone fill such a link, and nearly every datagram is dropped. Knocks go by stream and are answered, so no peer is down. Since [a start makes every member sync](bug-settled-with-one-copy.md), each then waits for small requests that seem never to cross.

## Fix

None.

## Tests

None but that seed at that commit.

## Cost

None yet.

## Attempts that failed

A copy of each stalled request was sent by stream. The test had not ended after two and a half minutes and was stopped, so it is not known whether that helps.
