---
topic: Security
summary: "its own cluster file now counts once it is changed."
---

# A restored node undid a rotation of its secret

*2027-01-09. Status: fixed.*

## How it showed

Independent testing by a model, of the operator's tools. The operator rotated the file that a restored node had written, as the runbook says, with `--cluster` unchanged. Retired contexts still worked after SIGHUP, and a restart overwrote the file.

## Cause

Both derived the secrets from the original's file again.

## Fix

One function loads the file in both cases. The node keeps what it wrote in `cluster.as-written` too, and goes by its own file once that differs.
To prefer its own file always would have ignored the operators who rotate or edit the given one.

## Cost and limits

One more file, with the secrets as they were. If both files have been changed, the node's own counts, and the log says so.

## Tests

`a_restored_node_keeps_a_rotation_of_the_given_file_or_of_its_own`.
