---
topic: Clients and operators
summary: "a mistake in the file never keeps a revoked token working."
---

# A mistake in the tokens file never keeps a revoked token working

*2027-01-04. Status: current.*

**Decision.** An API token works only while it has a valid line in the tokens file. A mistake in one line disables only
that line, and an empty or missing file leaves no token working. A file that every user can read can revoke tokens, but
cannot add any.

## The problem

Any fault in the file used to leave the last good set of tokens in force, with one line in the log. But the edit that
breaks the file is often a revocation. Deleting the last token empties the file, and rewriting it in a hurry can leave
it readable by everyone. The operator then believed that a token was dead when it still worked.

## Options

| When the file has a fault | If the same edit revoked a token | If the edit was just a slip |
|---|---|---|
| Keep the old set of tokens | The revocation is ignored | Harmless |
| Refuse everyone | The revocation works | One typo, copied to every node, is an outage |
| **Use the valid lines** (chosen) | The revocation works | Only that line's clients are refused |

The secrets in a world-readable file may have been seen. We still accept those that already worked, and alert the
operator, because refusing them would turn one wrong `chmod` into an outage. We add no token from such a file, because
another user may have written it.

## Editors that empty the file first

Many editors empty a file and then write it. The usual cure is to wait for two equal readings. But a file that keeps
changing would then never be accepted, and two readings can both catch it empty. So after a change, the node reads the
file twenty times in half a second, and uses the reading with the most tokens. A revocation takes about a second.

A token's role is looked up at each request, again after an HTTP body has arrived, and again at `EXEC`.

## Telling the operator

Prometheus cannot scrape a node that has no token left. So the alert `CartwheelTokensFileWrong` cannot fire for that
node, and `CartwheelNodeDown` fires instead. `/health/ready` needs no token and carries a warning, and
`cartwheel status` through any other node names the affected one. The health check still returns 200, because the node
still serves its peers, and the same file is usually on every node.

A file whose disk hangs [counts as unreadable](bugs/tokens-file-hangs.md).
