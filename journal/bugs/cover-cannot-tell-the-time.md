---
topic: Hangs, crashes and refusals
summary: "a cover could not tell the time."
---

# `can-stop` said yes, and checkouts then failed

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of the operator's tools.

**How it showed.** With one owner dead and a second stopped by the runbook, `TTL`, `GETDEL`, pops, `WATCH`, scripts and strict takes failed.

**Cause.** These ask for two clocks, and a [cover](../pairs.md) counted twice only for reads that ask for none.

**Fix.** It counts for those too, and the second clock is that of any other machine. A sweep still needs the owners. A cart that had just expired failed for [another reason](degraded-expiry-fails-reads.md).

**Test.** `a_cover_tells_the_time_with_a_strangers_clock`
