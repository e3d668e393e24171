---
topic: The network
summary: "removing a node revokes the credentials that its name had until then, and the node is told why it is refused."
---

# Removing a node revokes its credential

*2027-01-05. Status: current, except that [a removal no longer goes by time](bugs/removal-leaves-a-credential.md), and [removals and refusals are signed](signed-orders.md).*

**Decision.** `cartwheel remove` writes a time into the member's record, and every credential of that name that was issued until then is revoked. The record
spreads by gossip, and each node's transport then refuses links with those credentials. A refused node is told why, stops, and keeps its disk until an
operator gives it a new credential.

## The problem

Each node had [a key of its own](link.md#keys), but nothing ever took one back. A removed machine that still had its credential and the cluster file could start
on an empty disk and join again under its old name. It could then read every cart, and remove other members. The only cure was to rotate the cluster's
secret, which takes three rounds over every machine.

We nearly missed this. The first attack that we tried wiped the machine's data directory, and the credential with it, and so it was refused. The test now keeps the credential.

## Which credentials does a removal revoke?

A name can have several credentials at once, because an operator may issue a new one at any time, and a node in a trial issues itself one on every empty disk.
None of the options was measured: they differ in what they miss, and not in what they cost.

| Option | Verdict |
|---|---|
| The public key that the node was using | It misses the name's earlier credentials, which the same machine may still have. The node that takes the order may never have seen the key. |
| A serial number in the credential, and a count of removals in the record | It needs no clock. But `admit` works offline and cannot know the count, so the operator would have to look it up and pass it. A trial node could no longer join again just by starting on an empty disk. |
| Refuse every name whose record says "removed" | Then a removed disk could never hand over what it holds, which the contract requires. And once the name joined again, the old credential would work again. |
| A revocation list that the admission key signs | No member could forge it. But `remove` is a call to any node, and nodes do not have the admission key. |
| **Every credential that was issued until the time of the removal** | Chosen. Readmitting a node is then just `cartwheel admit` again. |

The price is that two clocks are compared: the operator's, and that of the node which takes the order. Three things limit the harm of a wrong one.

- If the node's clock is behind, the removal still covers the latest credential of that name that has made a link with that node.
- If it is ahead, a new credential is refused too. The refused node prints the number to give to `admit --issued`.
- A second removal always reaches at least a millisecond further than the first, so it covers a credential that was dated in that way.

Credentials used to be dated in seconds. They are now dated in milliseconds, because a script can remove a node and admit it again within one second.

The time is merged by keeping the greater, apart from the rest of the record. So no record that the removed machine sends can lower it, and it outlives the name's joining again.

## Telling the node

Peers meet a wrong cluster file with silence, and our first thought was to do the same here. That would have broken a promise. A node that is removed while it
is cut off must find out, or it goes on serving old copies and taking writes that it can never hand on. It used to learn that from gossip, which it now no longer gets.

So a member completes the handshake with a revoked node, makes no link, and says that the credential is revoked. A node believes this only from a peer that is
not itself revoked. Otherwise a thief could stop any member by telling it the same.

**What failed.** At first the notice was always a sealed packet of its own, sent after the handshake. A node that had called never got it, in two tests of two. It
dials TCP as soon as it has the welcome, the member closes that connection, and the node forgot the session before the notice came. Now the welcome itself carries the
refusal. The separate packet remains for the other direction, when a member calls on the address where a removed node was last listed.

The node does not write the notice to its disk. It might be a member in good standing that was started with an old credential by mistake, and it would then
announce its own removal at its next start.

## Why the simulator has no credentials

To the protocol, a revoked node is one that is cut off from some members and then stopped, and a readmitted node is one that is started again. The simulator already does
all of those to removed nodes. Its removed nodes are in effect readmitted at once, which is the harder case, since they go on talking.

## What is left

Member records are not signed, so a revoked machine can still do harm through a member that has not heard of the removal.
[The known defects](../docs/known-issues.md#security) say when that is so. A ping used to be able to name any sender. A node now drops one whose sender is not the name that
its link authenticated, but that only keeps a member from being mistaken for another: it can still gossip any record.
