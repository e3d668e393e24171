---
topic: Security
summary: "requests that wait together share one page."
---

# A flood of `/metrics` slowed every other token

*2027-01-05. Status: fixed.*

## How it showed

A token asked for `/metrics` on 6,000 connections, and another token's writes slowed down.

## Cause

Each request made a page of its own, on the node's thread and then on another. That work is charged to no token.

## Fix

One page is made at a time, and all the requests that waited for it to begin share it (`admin/src/metrics.rs`). None gets a page from before it came.

## Tests

`a_flood_of_requests_shares_pages_and_none_gets_one_from_before_it_came`: a thousand requests make two pages.

## Cost

A request may wait for one page more, and the last page stays in memory.
