---
topic: Hangs, crashes and refusals
summary: "it now goes on to watch."
---

# `cartwheel join` failed if its node started at the same moment

*2027-01-05. Status: fixed.*

## How it showed

On a busy machine, `a_change_to_the_ring_is_previewed_exactly_and_watched_until_the_data_has_moved` failed once: the node joined, and the command that watched it failed.
The test threw the command's error away, so the cause comes from reading the code. It now shows the error.

## Cause

The command asked whether the node was a member, and if not, asked for a preview. If the node started between the two, the preview was refused with "is a member already".

## Fix

If the preview fails, the command asks again whether the node is a member, and if so goes on to watch it.

## Tests

`join_watches_a_node_that_starts_just_before_its_preview` holds the request back in a proxy.

## Cost

None.
