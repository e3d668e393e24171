---
topic: Security
summary: "the address with the most strangers now loses one."
---

# A flood pushed out a client in its handshake

*2027-01-09. Status: fixed. Found by a model's reading of [the journal](../strangers.md).*

## How it showed

2,048 connections with no token closed any other that had yet to show its own.

## Cause

The oldest stranger was closed, wherever it came from.

## Fix

The address with the most strangers loses its oldest. That is no quota, so nothing changes for clients behind one load balancer.

## Cost

A look through up to 2,048 addresses for each connection, while the places are full. A flood from the client's own address, or from over 2,048, still pushes it out: nothing tells the two apart before the token.

## Tests

`a_flood_pushes_out_no_stranger_from_another_address`.
