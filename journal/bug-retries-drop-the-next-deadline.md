# Two retries beyond a split take the next cart's deadline

*2027-01-09. Status: open.*

**Found by** independent testing by a model, of every promise.

**How it showed.** A keyed add with `expires_in` was followed by a checkout and a cut. It was retried twice on the small side, and the large side began a new cart with `expires_in`. After the heal that had no deadline, in 72 of 72 carts. With one retry it kept it, and so it did on `f7b26e7c`.

**Cause.** By reading, and not traced: a retry gives a deadline to a cart that seems empty, to lengthen one that is out of sight. The second retry's add drops that, as on any emptied cart, and [a deadline that has missed a drop](flags-and-drops.md) drops too.

**Fix.** None was tried. The rules behind it keep lines from expiring early, so they stay: a cart that lives too long is the lesser harm.

**Cost.** None.

**Test.** `two_retries_beyond_a_cut_leave_the_next_cart_its_deadline`, which is expected to fail.
