# Bounding clients, and keeping web pages out

*Memory and Slow clients are superseded by [client-memory.md](client-memory.md) and [strangers.md](strangers.md), and what a wrong file
does by [tokens-file.md](tokens-file.md).*

None of these choices was raced against its rivals. They were settled by what fails.

**Memory.** A limit for each connection is no bound: 10,000 connections that may each send 8 MiB. So each gets 64 KiB, which
ordinary requests never pass, and the rest comes from one budget. When that is spent clients wait, as the design asks of
overload. A Redis command of unknown size takes room for the largest at once, since commands that each held half would wait
for ever.

The weak spot is replies, whose size is known only when they come. Each is charged a guess (1 MiB for a page of versions,
otherwise the connection's recent replies) and then its true size, so a burst of unexpectedly large ones overdraws the
budget before it holds anyone back.

**Slow clients.** hyper's own header timeout also closes idle connections, and knows nothing of a client that will not read.
Both doors instead note whose move it is, and one timer a connection looks four times in a timeout. A request costs no timer
for this.

**Web pages.** The usual guard is to insist on a JSON content type, but `curl -d` must work. So `Origin` is checked, on the
data API as well as the admin API. DNS rebinding passes that check, and shows only in `Host`. A list of allowed hosts would
have tripped every `carts:8080`; names with no dot are let through, since nobody can register one.

**Rotation.** The files are read again each second. A signal would need someone to send it, and Kubernetes does not when it
swaps a mounted secret.
