# A shortcut past hyper

**Problem.** HTTP is the one interface with contexts that needs no client of ours, and we had only timed it with no link delay. On
regional links, on a busy machine, a core could not hold the target's 11,667 requests a second: read p99 was seconds. Hundreds of requests wait for
another data center at any moment, each on its own connection, and by the time one is answered its state has left the processor's
caches. In a profile, hyper, the router, the header maps and their allocations were about a quarter of the node, spread so thinly that no
function had 3%.

| Option | |
|---|---|
| Tune what we had | Nothing stood out to tune. |
| Keep hyper and skip the router | The router and its boxed futures were about 7%. Not built. |
| Our own HTTP server | Chunked bodies, `Expect`, HTTP/1.0 and every framing rule would be ours to get right. |
| **A shortcut for plain requests, and hyper for the rest** | Chosen. |

The shortcut parses with `httparse`, as hyper does, and takes only a small, well-formed, admitted read or write of a cart. It
refuses nothing. At the first request that it is not sure of, it hands the connection and the unread bytes to hyper for good. So
errors, limits and timeouts have one implementation, and a doubtful `Content-Length` is never ours to interpret.

`bench/holiday --driver http --nodes-per-dc 2 --rate 60000`, without it (`9980207`) and with, in alternating pairs on a busy machine:

| | Operations per CPU-second | Worst read p99, ms |
|---|---|---|
| hyper alone | 13,358; 14,964; 15,941; 15,439; 12,478 | 518; 42; 668; 130; 383 |
| With the shortcut | 17,656; 17,611; 19,259; 17,885; 14,560 | 33; 34; 71; 119; 60 |

That is 16 to 32% more. A third of what remains is the kernel's, for a read and a write on each request's socket.

**The price** is two ways to the same answer, which a test holds to be the same, byte for byte but for the date. A connection that carries objects or admin requests
is as slow as before. Coming back from hyper would need to know that it holds nothing half sent, and we did not trust that.

**A wrong guess.** The first version gained almost nothing (11,800 to 14,700 operations per CPU-second, against 12,000 to 13,500). Our own
load generator opens each connection with a health check, as many pools do, which sent it to hyper. The health check is now plain too.

**Also tried:** huge pages for the heap, since the rest of the profile is cache misses. Three alternating pairs gave 28,900, 36,000
and 32,900 without, and 36,400, 32,300 and 29,800 with, at 15 MiB more. No gain that we can show, so they stay off.
