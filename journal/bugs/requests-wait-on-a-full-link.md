---
topic: Hangs, crashes and refusals
summary: "some resends follow the knocks."
---

# Requests wait for ever on a link that passes only streams

*2027-01-05. Status: fixed in part.*

## How it showed

At `a316d8b`, three of 29,000 fresh seeds never settled. In 4500041000076 one data center was behind 16 kB/s with a queue of 70 ms, and over twenty requests were still unanswered after 20 minutes.
In 41009241 and 41009301 the coordinator took 16 ms over each event, with local reads, and heard few of its answers. No answer was wrong.

## Cause

Streams are never dropped, so on such a link, or at such a socket, they leave no room for datagrams. The peers answered knocks, which go by stream, so nobody was given up on and nothing was refused. But a small request was only ever
sent again by datagram. It did not end by itself, either. Each resend that reached a fallback made that hand its hint over again, by stream, and the pings, probes and marks for the waiting requests took what room was left.

## Fix

Once a peer has ignored datagrams for 4.8 s after a resend, each knock that it answers lets two resends go by stream (`Local::send`, `FailureDetector::knock_answered`). Their answers come back the same way.
That covers reads, small stores, confirmations, requests for dots and steps. Any answer by datagram ends it. The limit keeps resends from piling up in a stream, which drops nothing.

## What is left

Pings and marks still go only by datagram. A sweep needs pongs, so expired carts stay on disk, hidden, while a link drops them all. In 4500041000076 that lasts, because the marks and the inquiries about them, which are
repeated five and ten times a second, then keep the link full by themselves. We could not make a small story in which they do. Listings and a read's second round are not diverted, since each repeat of those may draw a large reply.

## Tests

- `requests_cross_a_link_on_which_streams_leave_no_room_for_datagrams`, with the planted bug `resends-never-go-by-stream`. Its write had no answer in 300 s, and now takes about 10.
- `a_cart_is_swept_although_streams_leave_no_room_for_datagrams` is expected to fail. So are `a_listing_is_answered_although_streams_leave_no_room_for_datagrams` and
  `a_read_ends_its_second_round_although_streams_leave_no_room_for_datagrams`, whose requests have no answer after a minute.

The seeds were run again with a draft of the change switched on only after 100 s of waiting, so that it could not alter how they got there. 41009241 then passes, and 4500041000076 answers every request and settles, but fails for its sweep.
41009301 passes too, but so it does without the change once [starts are announced by stream](saturated-link-never-settles.md).

Two more seeds had a `strict` read that was unanswered after an hour, at a node that took 16 ms over each event: 6577 at `f0b6c72`, and 7710002515 at `1afc2da`. In the first, that node heard 2 answers to 121 inquiries about marks.
Both were run again at those commits, with this change switched on only after 200 s. The reads had waited until then, and were refused as degraded 23 and 15 s later. Both clusters then settled. So the change cures their cause,
though such a node goes on repeating its inquiries.

## Cost

Up to two more small messages on a stream for each knock. No format has changed.

## Attempts that failed

At first only `Local::ask` diverted resends. Stores to a slow disk and steps do not go through it, so the story's write still had no answer.

## Independent attack

By reading only. An answered knock sets the allowance to two and does not add to it, so a stream that has stalled gets no more resends, and one that moves gets two for each knock that it has carried.
Resends are paid for as before, and only their path changes. A diverted one has the id and stamp of the datagram that it replaces, so to its receiver it is a late copy, as any datagram may be.
