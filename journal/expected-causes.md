---
topic: Carts and causality
summary: "an edit with a degraded context has rows await all that it saw, until the horizon."
---

# An edit with a degraded context expects all that it saw

*2027-01-09. Status: current.*

**Decision.** Such an edit saves every dot of its context, and the time. A row keeps those that it has not caught up with, and a read that finds any is degraded. They are excused at the horizon, or
once the members have answered a roll call, and the read then begins again.

## The problem

[The first cure](bugs/edit-shows-before-its-cause.md#saying-so) expected only removals, and only while W members seemed to be out of reach. It left four ways to show an edit without the request that it built on:
that request removed nothing, a large cluster had yet to notice the cut, one of the request's disks had been replaced, or the read waited across a heal.
A stress test by a model found the last, on 71 carts of 72. A member counted as in reach with its first packet, before it had said what it holds. That script now finds none, in 8,287 strict reads.

## Options

The difficulty is forgetting. A dot that never comes must not degrade its cart for ever, and a merge brings back whatever one copy drops. We built only the last of these.

| Option | Against it |
|---|---|
| A record with a dot of its own, which the sweep ends | An issued dot costs a removal a round. A derived one leaves a lane for good for each edit |
| The sweep kills the awaited dots | If the request turned up after all, it would end the old line and bring no new one |
| A clear kills them | It would remove a saved write that its client never saw |
| A reserved tag among the burials | A field whose hash is that tag would have its live lines buried |
| A time for each dot | A hot cart gains an entry for each edit of an outage |
| **Two sets of dots and one time, beside the burials** | The time of a merge can depend on its order, until copies meet. It is never too early |

For the excuse, the horizon alone would be simplest. But it stands still while one member is down and another has restarted, and it lags by seconds at best. So a cluster of up to 25 also calls the roll.
It excuses the request if fewer than W members fail to answer, and no disk can have been lost since they were last cleared. A larger one goes by the horizon alone.

## Wrong guesses

- **That gossip's pongs move the horizon.** They do so far too slowly: with nothing due, a lost request still degraded reads of 9 nodes after 25 s. A read that lacks a cause now has the sweep ping the members in turn.
- **That a story of reads across a heal would show that the read must begin again.** It passed without that, since a waiting read follows new holders. It takes answers that are older than the handoff.
- **That the decoder needed no new check.** It took a row that awaited a dot which it had, and a merge of that row with itself changed it. A test with random inputs found that.

## What it costs

- A shopper who carries a context out of a cut-off side now stops that cart's strict and Redis reads on the other side until the heal, if that context had any write from the cut. Before, it took a removal.
  Other reads no longer wait 120 ms for the request once W members are silent.
- If the request is lost for good, its dots stay in the row. Each read then takes a roll call and a second read, or with over 25 members is degraded until its node's horizon has passed: a minute at 600 nodes, by reckoning, and longer while that stands still.
- A degraded read still shows the edit without the request. To show both, the edit would have to carry the whole cart. `an_edit_does_not_show_before_the_request_that_it_built_on` asked for that, of a read that
  promises only what its nodes have. `an_owner_that_has_an_edit_and_not_its_cause_gives_only_a_degraded_answer` has taken its place.
- Edits of level 12 have no time. They keep the old excuse, with the roll call in place of a probe.
