---
topic: Wrong answers
summary: "a Redis write now carries the time of two clocks."
---

# Expired sessions came back, and overwritten strings showed again

*2027-01-05. Status: fixed.*

## How it showed

- A session was changed on the small side of a cut, in good time, with `HSET` or `SET … KEEPTTL`. The large side showed it as expired. After the heal it was back, with no deadline.
- A string was set on each side of a cut, two seconds apart. `GET` showed the earlier value if the later one's node had a slow clock, or once the later one had expired.

## Cause

A write had no time that could be believed. Only two owners' notes could show that it had come before the deadline, and the small side has one owner. Concurrent strings were ordered by one node's clock.
And an expiry took only the value that its deadline had seen.

## Fix

Every Redis write that reads first now asks for clocks with that read. Its timestamp is the time that they agree on. If the key has a deadline, the write carries a dated [sighting](deadline-of-another-write.md),
which shows that it came in time wherever it is saved. When a string expires, the concurrent values that were set before it go with it.

A `SET` that reached no second clock could pass for an earlier one. It is therefore stored with the deadline "never", and a deadline whose clocks did not agree takes no other value.

## Tests

`a_change_that_no_owner_saw_in_time_expires_only_if_it_was_made_in_time`, `an_earlier_set_does_not_show_again_when_a_later_one_expires` and `a_change_keeps_the_deadline_of_a_renewal_beside_it`.
`testing/recorder` runs these on real processes with one wrong clock.

## Cost

A Redis write that reads first cannot read under a lease, so with `--reads local` it crosses to another data center once more. On the small side of a cut it asks one more node for the time.
Each write to a key that has a deadline stores some 30 bytes, which the next replaces.

## Independent attack

Sixty clients each repeated `SET … XX KEEPTTL` until their session expired, with no fault, and four sessions then lived for ever. Their last read had shown the key alive, and had dated the write just after the deadline.
Such a write would have been refused after the deadline, so its sighting is now dated no later. See `a_set_that_went_ahead_only_because_its_key_lived_counts_as_made_in_time`.
