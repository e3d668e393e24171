# A restore makes a new cluster

2027-01-04. **Decision.** `cartwheel restore` marks the copy as a node of a new cluster, named after the backup. Its secrets are derived
from the old ones and that name. `--same-cluster` does what 0.1 did.

**The problem.** In a drill, copies that were started on new addresses with new seeds called the members that their disks listed, took
over their names, drew their clients, and left a test write in production. The runbook had said "out of its reach", and nothing checked.

| Option | Why not |
|---|---|
| Refuse to start a restored directory without a flag | The drill then adds the flag |
| Draw a new cluster file at the first restore, and copy it to the other machines | Each machine restores by itself. One that is given the old file, as 0.1's runbook says, must be safe too, and should work |
| **Derive the new cluster from the backup's id** | Chosen. Every machine gets the same answer with no step between them, whichever file it is given |

The mark is part of the identity in the data directory and in its folder's name, so damage to one file cannot turn a copy back into a
production node. The node forgets every address that its disk lists, and finds the others through its seeds. If a seed is a production
node after all, the keys differ and it is refused.

Two keys carry over. The hash key must, because the rows are laid out by it. The context key need not, but then a real disaster would
void every shopper's context. An old context stays exact, since every start takes new actors and so neither cluster issues the other's dots.
The price is that whoever holds a drill's cluster file can sign contexts for production, though they cannot join it.

Two restores of one backup are the same cluster unless `--as` names them apart. They can meet only through a shared seed or address.
