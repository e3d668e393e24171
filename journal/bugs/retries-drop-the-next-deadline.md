---
topic: Wrong answers
summary: "a blank deadline leaves no sign on another."
---

# Two retries beyond a split take the next cart's deadline

*2027-01-09. Status: fixed.*

**Found by** independent testing by a model, of every promise.

**How it showed.** A keyed add with `expires_in` was followed by a checkout and a cut. It was retried twice on the small side, and the large side began a new cart with `expires_in`. After the heal that had no deadline, in 72 of 72 carts. With one retry it kept it, and so it did on `f7b26e7c`.

**Cause.** A retry gives a blank deadline to a cart that seems empty, to lengthen one that is out of sight. The second retry's replaced the first's, and saved [a flag and a drop](../flags-and-drops.md) on it, as on any deadline that a degraded write ends. Those made the next cart's deadline void. Two renewals of an empty cart did the same, with no retry.
The first guess was that the second retry's add dropped it. An add drops no blank deadline.

**Fix.** A blank deadline that replaces only blank ones leaves no sign on them. So the row is what one request would have left. If it replaces any other kind, it leaves both signs as before.
In 600,000 histories of expiry's model, the verdicts are the same with and without the fix.

**Not built.** Giving no deadline if the retry finds its cart emptied. It may have a line out of sight, which would then expire early if the first attempt had stopped halfway.

**Cost.** None.

**Test.** `renewals_of_an_empty_cart_beyond_a_cut_leave_the_next_cart_its_deadline` fails without the fix.
