---
topic: Wrong answers
summary: "open. Attesting nothing beside a silent holder mends one of its two triggers."
---

# A stand-in shows half of a request beside an owner that took its removal for dead

*2027-01-10. Status: open. Found by a simulated story, in a review of attestations.*

**How it shows.** An owner beyond a cut has [taken attested burials for dead](../seals-and-attestations.md#attestations). A stand-in that has those lines, and missed the requests that swapped them, joins its side. Degraded reads there show the removals without the adds.

## Why the far owner cannot mend it

Let the stand-in have n lines, all of which were swapped later. Let edits that crossed the cut, with contexts from before the swaps, remove any subset of them. The read must hide that subset, since those edits are saved, and show the rest, since it lacks their swaps.
So the far side must tell 2^n histories apart, and keep n bits. It does not know which dots some stand-in has, so n is every dot that it has heard of. No bounded row does that. To forget a burial in place of killing it brings back a removed version, and is no better.

A cure must therefore be at the home, which would attest no dot that any copy may have live without its request.

## The attempt

A home attested nothing while a holder of the partition was silent. The known story then passed, and so did the four stories of attestations.
But a stand-in need not be silent to be stale. One that stood in for an owner gets no more writes once that is back, and keeps its row as a hint for the far one. A story of that still showed the half, so the rule was taken out. It would have cost the bound whenever a stand-in was down, and left the easier trigger.

| Also considered | Why not |
|---|---|
| Attest nothing that is older than the partition's last holding | A [fenced](../holdings-that-end.md) stand-in is announced to nobody, and a restart forgets it. In a busy outage short writes never stop, so nothing would be attested |
| Send a busy cart's removals to its former stand-ins too | The home does not know them. The row would have to name them, which is a new format, and might be the cure |
| Leave the stale stand-in out of the read | That hides saved writes |
| Bury the attested dots under all the tags, and do not kill them | The far side's own removals cut the burials into pieces, and new items add tags |

**Tests.** `a_stand_in_shows_no_half_of_the_swaps_that_it_has_missed` and `a_stand_in_shows_no_half_of_the_swaps_that_had_no_need_of_it` are expected to fail.
