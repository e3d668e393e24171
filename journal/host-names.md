---
topic: Membership, catching up and repair
summary: "one name counted as one seed, so new nodes founded a second cluster. Each address is now a seed."
---

# A host name is a changing set of addresses

*2027-01-08. Status: current.*

**Decision.** Every address of a seed's name is a seed, and a name with no address is a silent one. Once a node is in a cluster, it uses nine addresses of each name.
A node also goes on looking up the name in `--advertise-peer`, and starts again within its process when that gives it another address.

## The problem

A name was one seed, which stood for each of its addresses in turn, ten seconds each, lowest first. Nodes that reach all of their seeds and find no cluster found one. So when
a cluster whose seed was one name for all nodes grew by a node in each data center, and a new node had the lowest address, the three founded a second cluster.
With no fault at all, 1,347 of 2,277 strict reads showed saved carts as empty. Now 0 of 2,638 do.

`--advertise-peer` was looked up once. A node that moved while a cache still had its old address stayed out until it was restarted. It is now back 7.4 s after the name is right, in one run.

## Options

Only the chosen ones were built.

| For seeds | Verdict |
|---|---|
| Each node starts at a random address | It only makes the second cluster rarer. |
| A sample of each name's addresses, always | When 3 nodes grow to 600, a sample of nine has no old node 96% of the time. |
| Every address, always | A member asks half of its seeds before it believes a peer about a join. With one name for 600 nodes that is up to 180,000 questions a join. |
| **Every address until the node is in a cluster, then nine** | Chosen. A node calls 16 seeds a round, so a pass over 600 takes 7.6 s. Only a founding needs a whole pass. |

An address keeps its number while it is a seed, and no number is used twice. Otherwise a late pong from one address would count for another.

| For the advertised name | Verdict |
|---|---|
| Put the name in the member's record, for peers to look up | 360,000 look-ups a round at 600 nodes. And a process takes a node's name at once from a holder at its own address, which would be unsafe if two machines had one host name. |
| Refuse to start until the name has a local address | It never does behind NAT. |
| Exit when the address changes | It needs a supervisor. |
| **Start again within the process** | Chosen. To the cluster it is an ordinary restart at a new address. |

A node never follows its name away from an address that is surely its own, since the name may have passed to its successor.

At first every other change was followed at once. A name that gave either of a machine's two addresses at random then restarted its node six times in a minute. No write was lost, but each restart closes
the clients' connections. Now a move waits until every look-up for a minute has agreed, unless it is from a foreign address to the node's own. Behind NAT, a stale name therefore costs a minute more.

## What is left

A node knows only the addresses that its resolver gives. Nodes whose name lists only new nodes are a new cluster, as they would be with those addresses typed out. Behind NAT no address is surely
a node's own, so a replaced process that still runs follows the name to its successor's address, and the two contest the node's name.
