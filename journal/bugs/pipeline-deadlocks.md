---
topic: Hangs, crashes and refusals
summary: "a large reply waited for the client to read the one before."
---

# A pipeline that was sent whole could deadlock

*2027-01-05. Status: fixed.*

## How it showed

A client sent 250 `GET`s and 250 `SET`s of 100 KB before it read any reply, as redis-py does. The node stopped reading, and cut the client off after 30 s. The replies came to 25 MB, and a connection may have 32 MiB.

## Cause

A read that finds no spare memory waits until it is first, and then draws on the pool of replies. It was not let do so while an earlier reply from that pool was unsent. That reply waited
for the client, and the client waited to send. Meanwhile the commands behind the read held all the memory that the connection might have, so the node read no more.

Reading the code showed two more ways to the same end. A long `HMGET` went on only as the client read it. And a connection that had once been denied memory did not ask again until the client read.

## Fix

The first command of a pipeline now goes on until the unsent replies alone reach the connection's limit, whatever the commands behind it hold. That goes for the pieces of an `HMGET` too.
No new command starts while an earlier one waits to be first. A connection that cannot send asks for memory again twice a second.

## Tests

`a_pipeline_that_is_sent_whole_is_answered_if_its_replies_fit`, with large `GET`s and with `HMGET`, and `replies_that_were_made_in_pieces_count_once_against_a_pipeline`.

## Cost

A client that does not read may now hold its limit in the pool of replies as well as in the common pool. It is cut off after 2 s if others wait for either, as before.
A client that reads nothing until it has sent all is still cut off if its replies pass the limit, or if the node's budget is spent.

## Attempts that failed

The first fix still hung on 150 `HMGET`s of 150 KB. Each such reply was charged for all that was unsent when it ended, so the same bytes counted many times. It is now charged only for what no other permit covers.

## Independent attack

Clients sent whole pipelines at the same time: 4 and then 8 with 25 MB each way, and 24 with 10 MB. All were answered rightly, within 9 s.
