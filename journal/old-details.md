# Removing old details with a second write

*2027-01-05. Status: current.*

**Decision.** When a write stores a line's details, the replicas that confirm it report the versions that they have. If there are more than eight, the node removes all but the latest four with
a second write, which the client does not wait for. The code is in `api/src/details.rs`.

## The problem

An add needs no context, so the details that come with it replace nothing. A shop that sends the price with every add stored one more copy each time. With details of 10 KB that differ, the cart was
full after about a hundred adds.

## Options

We weighed these on paper, and built the last.

| Option | Verdict |
|---|---|
| Read first, and write with that context | A retry would read the first attempt's details, or a later add's, and replace them with a dot that is already dead. The line would have no details. It also costs every such add a round trip. |
| Leave the details out if the cart already has the same | The retry of such an add could be a different write, and a concurrent removal would leave the new unit without details. |
| Afterwards, set the latest details again | The node's write would be concurrent with a client's removal, and an old price would outlive its line. |
| Afterwards, remove all but the latest | The latest may be the [twin](twins.md) of an older version, and removing a write removes its twins. |
| **Afterwards, remove all but the latest four** | Chosen. A line loses its details only if each of the four is the twin of a removed version. |

The report is the one that `HINCRBY` already asks for, so nothing was added to the protocol, and the add takes no longer.

## What it bends

Elsewhere a clock only chooses which value is shown. Here the clocks also choose which hidden versions are dropped, among those that the second write has seen. The version that is shown is never dropped, nor
the one that the client has just written.
