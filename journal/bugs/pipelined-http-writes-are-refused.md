---
topic: Hangs, crashes and refusals
---

# Pipelined HTTP writes that read first were refused

*2027-01-10. Status: fixed.*

**Found by** black-box testing by a model, of clients and connectors.

**How it showed.** On an idle cluster, 120 of 200 pipelined adds with `expires_in` got 503. So did takes, merges and deadlines.

**Cause.** Nothing read ahead over HTTP, so 16 KiB of unread requests counted as a hidden close.

**Fix.** [Doubt now only delays](../doubt-delays.md). An HTTP connection now reads ahead, and sends the first byte of `HTTP/1.1` for its client to acknowledge.

**Test.** `pipelined_http_writes_are_made_however_many_wait_behind_them`

**Cost.** Such a write waits 0.4 s for the flow to dry up, once for each 16 KiB or more that has piled up. Every HTTP read and write of the socket takes a lock that nobody else wants.
