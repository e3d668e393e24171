---
topic: Hangs, crashes and refusals
summary: "a new node of a running cluster now expects its list to grow for a bounded time."
---

# Joins in a row kept a restarted node's ports closed

*2027-01-10. Status: fixed.*

Black-box testing of clusters of over 25 members found it.

## How it showed

A member restarted while new nodes started 0.3 s apart. It saved its first add after 8 or 9 s, when the joins had ended. With joins 1.2 s apart that took 0.7 s.

## Cause

A new node takes its member list for whole once that has not grown for 0.6 s, and reads nothing until then. Each joiner began that wait again.

## Fix

Once the node has met a voter, strangers extend the wait only in its first 2 s, and 2 ms more for each member. Later ones are asked what they hold, as by any other member. A founding is as before.

## Test

`a_restarted_member_reads_although_further_nodes_keep_joining`.
