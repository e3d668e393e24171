# A wrong tokens file fails closed

2027-01-04. **A token works only while it has a good line in the file. A mistake in one line takes away that line alone. A file that every user can
read can take tokens away but add none. An empty or missing file leaves no token working.**

## The problem

Any fault in the file left the last good set in force, with one line in the log. But the edit that breaks the file is often a revocation: deleting the
last token empties it, and rewriting it in a hurry leaves it readable. The operator believed the token dead.

| On a fault | A revocation beside it | A slip with no revocation |
|---|---|---|
| Keep the old set | Ignored | Harmless |
| Refuse everyone | Works | One typo, copied to every node, is an outage |
| **Believe the good lines** | Works | That line's clients are refused |

The secrets in a readable file may have been seen. We keep those that already worked and page the operator, since refusing them makes a `chmod` an outage.
Nothing is added from such a file, because another user may have written it.

## Editors

Many empty the file and then write it. Waiting for two equal readings is the usual cure, but a file that keeps changing would then never be believed, and two
readings can both catch it empty. So after a change the file is read twenty times in half a second, and the reading with the most tokens counts. A
revocation takes about a second.

The role is looked up at each request, again after an HTTP body has come, and again at `EXEC`.

## Saying so

A node with no token left cannot be scraped, so `CartwheelTokensFileWrong` cannot fire, and `CartwheelNodeDown` does. `/health/ready` needs no token and carries
a warning, and any other node's status names the node. It stays 200: the node still serves its peers, and the same file is usually on every node.

A disk that hangs blocks only the thread that reads the file. The tokens then stay as they were, and nothing reports that.
