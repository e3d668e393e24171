---
topic: Clients and operators
summary: "after a stall, a removal waits for proof that its client is there."
---

# After a stall, a removal waits for its client to acknowledge a byte

*2027-01-09. Status: current.*

**Decision.** A look ahead that finds no close no longer counts as proof that there is none. Until the client's kernel has acknowledged a byte that was sent after the stall, writes that would take something away wait.
If no reply is ready, the node sends the first byte of the waiting command's own.

## The problem

[Reading ahead](bugs/close-behind-a-slow-backlog.md) judged a flow by its rhythm. A closed client's backlog on a link that falls silent has the rhythm of a live client with no more to say.
With such a link, a closed client's `DEL` took an add that was saved after the close, in the first try of `a_removal_spares_a_later_add_although_its_close_waits_behind_a_silent_link` on 0.3.0.

A closed socket answers data with a reset, and an open one with an acknowledgement. `SIOCOUTQ` shows which has come.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Refuse after every stall with a backlog | Any busy shared connection would lose its edits after each pause |
| A byte of urgent data, which clients skip | A second one, or a firewall that clears its flag, puts it in the stream |
| A keepalive probe | A closed socket acknowledges that too |
| An empty TLS record, or a RESP3 push | Most connections have neither |
| Send the first byte as soon as the stall is noticed | A cut begins with reads of 1.75 s that then fail. The error could not follow a `:`, so the connection would end, and its client would send its adds again |
| **Send it once the command is worked out, and about to write** | Its reply is known by then, unless the write fails or is overtaken |

Only the command whose reply is next sends a byte. The others wait for the earlier replies, which serve as well.

## What it costs

Nothing without a stall of 0.5 s and over 1 KiB unread. After one, the first removal waits for a round trip to the client, and perhaps a delayed acknowledgement.

If the reply then comes out with another first byte, the connection ends, as after a crash. No new command is started meanwhile, so that as few as can be are left unanswered.
A command that has waited 5 s is refused. So is one that meets a second stall with its byte already spent, or a node that is stopping.

Four connections sent pipelines of 1,500 or 3,000 commands through eight pauses and three cuts. None was ended, in four runs. They got 11,600 to 14,000 refusals for a backlog, against 10,200 and 11,300 on 0.3.0, which was a release build.
In the one run that was traced, every refusal followed a look that had no memory, as before. Why there are more is not known. Those writes could wait for an acknowledgement too, but a half close would then go unseen.

## Wrong guesses

- That every live client acknowledges. One that sends a long pipeline before it reads has a full window, and would wait for the node while the node waits for it. But its close would be a reset, so it counts as heard.
- That this could replace the look. A half closed socket acknowledges too, and only its backlog brings the close.

## What is left

A client that half closes behind a silent link looks like one that is waiting, which [no store can help](../docs/impossible.md#a-command-runs-after-its-client-has-silently-given-up).
So does one whose proxy acknowledges for it and holds the close back. A kernel that does not report `SIOCOUTQ` leaves things as they were.
