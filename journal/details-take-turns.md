---
topic: Carts and causality
summary: "a removal is put in order with its data center's adds, where dates used to guess and could bring back an old price."
---

# A removal of details takes its turn, and nothing is rescued

*2027-01-09. Status: current. A unit that its replicas report now [gets a copy](details-and-the-last-unit.md).*

**Decision.** A removal that may take a line's details is worked out from its look, in its turn at the key's home. A unit that it could not see has only the details that were sent with it. The dates of details and their rescue are deleted.

## The problem

[The rescue](bugs/unseen-unit-loses-its-details.md) put details back if a unit's stamp was older than the date of their removal. A date does not say whether the details had been replaced first, and lines share dates. So it could bring back an old price.
It still [lost details with no fault](bugs/add-beside-a-removal-loses-its-details.md), if the removal took over 150 ms to reach its home. And the dates stayed for good, up to some 400 bytes in a deleted cart.

## Options

Both were built. `4bbe52b0` has the dates. Each row is a story of the simulator.

| | Dates | Turns |
|---|---|---|
| An add reaches the home first, and the removal takes 20 ms | Keeps its price | Keeps its price |
| The same, with 200 ms | **Loses it** | Keeps it |
| An earlier add in another data center, or beyond a cut | Keeps it | **Has only its own** |
| The same, when the other side has replaced the price | **Gets the old price** | Has only its own |
| A cart of three priced lines is checked out in an outage | **Leaves 57 bytes** | Leaves at most 40 |

A missing price can be seen, and looked up again. A wrong one cannot. A shop can also avoid the first, by sending details with every add.

## Wrong guesses

**That the dates of lines could go too.** Nothing here reads them any more. But release 0.3.0 takes a removal with no date for one that came before a merge, and takes the line from the shopper. So they are still saved at level 12.

## Tests

Three stories asked for the rescue, and three for rules of the dates. `a_unit_that_a_removal_could_not_see_has_only_the_details_that_were_sent_with_it` has both orders on both sides of a cut, and two of the old stories now demand that the unit stays without the old price.
`a_removal_has_a_date_only_while_an_earlier_release_may_correct_a_merge` covers what is left of the dates. Three expected failures now pass.
