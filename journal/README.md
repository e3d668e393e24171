# The journal

One entry for each key design decision: the problem, the options that were tried, why one was chosen, and what we guessed wrong.

## Carts and causality

- [Rows as runs, and lanes instead of blocks](rows-and-lanes.md)
- [What `set` means](assignments.md)
- [A large cart keeps its dots in its row, and its fields beside it](large-carts.md)
- [A cart that has lost labels is set aside until they are found](lost-labels.md)
- [Applying a retried write once](idempotency.md)
- [Retries find each other afterwards](twins.md)
- [Old actors are not shed](shedding.md)
- [Keyed hashes](keyed-hashes.md)

## Reads and writes

- [Failure detection is first-hand](failure-detection.md)
- [Deadlines, and nothing starts over](deadlines.md)
- [A hot cart that falls behind](convoys.md)
- [Keeping the queue at the door](admission.md)
- [A window for each stream](send-windows.md)
- [The slowest requests while machines fail](slow-requests.md)

## Membership, catching up and repair

- [Placement](placement.md)
- [Catching up, through wipes and ring changes](catching-up.md)
- [A process that is not who it was](incarnations.md)
- [A restore makes a new cluster](restoring.md)
- [What repair, moves and replay send](background-bytes.md)
- [The link cap, and the pace](pacing.md)
- [Markers: telling lost from late](markers.md)

## The network

- [Datagrams for requests, streams for bulk](transport.md)
- [Path MTU, with no probes on a healthy path](path-mtu.md)

## The disk

- [The storage engine](storage-engine.md)
- [Disk damage](disk-damage.md)
- [Data larger than memory](larger-than-memory.md)
- [A node never waits for its device](cold-reads.md)

## Clients and operators

- [Running a Redis pipeline](redis-pipelines.md)
- [What stock clients are told, and when](stock-clients.md)
- [MULTI is a transaction, on one key](transactions.md)
- [A command that its client has given up on](abandoned-commands.md)
- [A shortcut past hyper](http-shortcut.md)
- [Bounding clients, and keeping web pages out](client-bounds.md)
- [Reserving a reply before its size is known](client-memory.md)
- [Strangers push out only each other](strangers.md)
- [A wrong tokens file fails closed](tokens-file.md)
- [Seeing and steering the whole cluster through any node](operating.md)

## Testing

- [Simulating the real node](simulation.md)
- [Simulating slowness](simulating-slowness.md)
- [A history checker that knows no dots](history-checker.md)
- [Faults on real processes](fault-runs.md)
- [The load generator, and checking every answer](load-generator.md)
- [Bugs found, and what found them](bugs.md)

## Speed and scale

- [From the first complete version to the last](baseline.md)
- [Letting work gather](gathering.md)
- [Six hundred nodes](fleet.md)
- [What holding through slowness, identity and size cost](cost-of-correctness.md)
