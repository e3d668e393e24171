---
topic: Clients and operators
summary: "plain requests bypass hyper, for 16 to 32% more throughput."
---

# A fast path for plain HTTP requests

*2027-01-04. Status: current. It was [measured again](#measured-again) on 2027-01-05, and connections are now [taken back](#taking-the-connection-back) from hyper.*

**Decision.** Small, well-formed reads and writes of carts bypass hyper, the HTTP library, and are handled by a short
parser of our own. Any other request hands its connection to hyper for good. This gave 16 to 32% more operations per
CPU-second.

## The problem

HTTP is the only interface that offers contexts without a special client, and we had timed it only with no link delay.
With regional links, on a busy machine, one core could not sustain the target's 11,667 requests a second, and read p99
was seconds. At any moment hundreds of requests are waiting for another data center, each on its own connection, and by
the time one is answered its state has left the processor's caches. In a profile, hyper, the router, the header maps and
their allocations took about a quarter of the node's time, but no single function took 3%.

## Options

| Option | Verdict |
|---|---|
| Tune what we had | Nothing stood out to tune. |
| Keep hyper, and skip the router | The router and its boxed futures took only about 7%. Not built. |
| Write our own HTTP server | We would have to get chunked bodies, `Expect`, HTTP/1.0 and every framing rule right. |
| **A fast path for plain requests, and hyper for the rest** | Chosen. |

The fast path parses with `httparse`, as hyper does, and accepts only a small, well-formed and authorised read or write
of a cart. It never rejects a request. At the first request that it is unsure of, it gives the connection and the unread
bytes to hyper. So errors, limits and timeouts have one implementation, and our code never interprets a doubtful
`Content-Length`.

We ran `bench/holiday --driver http --nodes-per-dc 2 --rate 60000` in five alternating pairs on a busy machine.

| Median and range | Operations per CPU-second | Worst read p99, ms |
|---|---|---|
| hyper alone (`9980207`) | 14,964 (12,478–15,941) | 383 (42–668) |
| With the fast path | 17,656 (14,560–19,259) | 60 (33–119) |

The fast path won every pair, by 16 to 32%. A third of the remaining cost is the kernel's, for one read and one write on
each request's socket.

## What it costs

There are now two ways to produce the same answer. A test checks that they agree byte for byte, apart from the date. A
connection that has carried an object or an admin request stays as slow as before. To take it back from hyper we would
need to know that hyper has nothing half sent, and we did not trust ourselves to know that.

## Measured again

We meant to delete the fast path if hyper alone came close. Two clusters of nine nodes ran side by side on an otherwise idle machine, one with
the fast path and one without, at 105,000 requests a second each. Of three pairs, the first printed no result on either side, and we do not know why.

| | Operations per CPU-second | Worst read p99, ms | Largest node, MiB |
|---|---|---|---|
| hyper alone | 12,145; 12,659 | 6,685; 4,293 | 193; 200 |
| With the fast path | 14,330; 14,712 | 1,036; 840 | 153; 153 |

The fast path does 17% more, and HTTP has no CPU to spare at the target's rate, so it stays. A quarter of the remaining time is the kernel's, in one `send` and one `recv` for each request.

## Taking the connection back

*2027-01-10.* A shop logs in and checks out on the connections that its reads use, so in time its whole pool was hyper's. So was any connection that had sent a context of 16 KiB. And hyper's route rendered a busy cart again for each reader.
The benchmark sends only plain requests, and showed none of that.

Now hyper has a connection only until it has answered. With half closes allowed it reads nothing while it answers, so its first read after an answer is for the next head. We hold that read back, wait until all is flushed, and take its unparsed bytes.
Framing is still hyper's alone. Its route for carts uses the kept replies too, and a plain request may have 64 headers, where it was 24.

With a generator that opened each connection with `/health/reads`, a node of the old build took 1.20 times the CPU of two new ones, and 1.02 times with the usual opening. That is one run each, at 9,000 operations a second. So such a shop's requests cost 15% less.
A request that is not plain now pays for setting hyper up, which was not timed.

We also thought of finding the end of any request ourselves, and giving hyper only those bytes. That would be a second reading of doubtful lengths, which the fast path exists to avoid.

## Wrong guesses

- **That cart requests were all that the fast path needed to handle.** The first version gained almost nothing:
  11,800–14,700 operations per CPU-second, against 12,000–13,500. Our load generator opens each connection with a health
  check, as many connection pools do, and that sent the connection to hyper. The fast path now answers health checks
  too.
- **That huge pages for the heap would help**, since the rest of the profile is cache misses. Three alternating pairs
  gave 32,900 (28,900–36,000) without them and 32,300 (29,800–36,400) with them, at 15 MiB more memory. They stayed off, until [a quiet machine showed a gain](cost-of-an-operation.md).
