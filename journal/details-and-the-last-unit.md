---
topic: Carts and causality
summary: "a write that cannot spare them leaves a copy, and a removal that cannot look waits until it can."
---

# Details end only with the last unit that a write can learn of

*2027-01-10. Status: current.*

**Decision.** One function finds the lines that a write leaves without their details. A client's removal spares those. A checkout, a merge, and a removal whose replicas report a further unit save a copy, which ends with the units that it names.

## The problem

Each remover had a rule of its own, and a removal [whose look failed](bugs/blind-removal-strips-a-price.md) had none. No search of the simulator sent details.

## Options

Only those in bold were built.

| When a look finds no owner | Verdict |
|---|---|
| Say `degraded` | The price is still lost |
| Keep the details | They outlive their line, and the next add shows a deleted price |
| Save the removal without them, and end them in a second round | A context knows a long name only by its hash, so a clear cannot tell details from lines |
| Look until the owners are silent | That mends stalls of up to 1.6 s, and no longer ones |
| Have the home send its copy | It needs a turn with no read behind it, and a stand-in gives none |
| **Save an empty write, and look again** | No new message. It waits for just what the removal would have waited for |

| For an add in another data center | Verdict |
|---|---|
| A replica that has the unit keeps the details as it merges | It may get the removal late, after an add that followed the removal's answer. That add would show the old price |
| Read again after each removal | One more round trip, always |
| **The confirmations report the lines** | No round, and no new form: adds ask for such reports already. Whatever is reported came before the answer |

| For details that go to an order or another cart | Verdict |
|---|---|
| Leave them live in this cart too | The next merge would send the same dots, which the shopper may have removed |
| Leave the whole line | A merge beside a checkout would move less than in either order |
| **A copy under a derived dot** | It leaves one dead run for each race. A checkout whose page showed the original then leaves that line |

## What is left

A unit with no details of its own is added on one side of a split, and its line is removed on the other. If the add came first it should keep the price, and if it came last it must not get it. Swap the two, and skew one side's clocks to match: every node gets the same messages at the same readings.
So no store can follow the true order. It could keep the price in both runs, and not doing so is our choice. [Dates were tried](details-take-turns.md), and brought back prices that had been replaced. The unit has no details, which a shop can see.

The same goes for a removal with no owner in reach, and for a race with a clear of over 1,000 priced lines. They are [a known issue](../docs/known-issues.md#a-line-that-stays-can-lose-its-details-in-a-split).
