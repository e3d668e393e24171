---
topic: Hangs, crashes and refusals
summary: "they are now refused if a strict JSON parser would refuse them."
---

# A line's details could make its cart unreadable

*2027-01-05. Status: fixed.*

## How it showed

An add carried details with half of an emoji, a number such as `1e999`, or 200 levels of nesting. It was saved. From then on `cartwheel cart get` and `cart clear` failed on that cart, as any strict parser would.

## Cause

Details are stored as the client wrote them, and were checked only against JSON's grammar, which allows all three.

## Fix

Details are parsed in full, and may have 60 levels, so that an answer stays within 64. Others get a 400, and nothing is written. A read shows any that are already stored as `{"unparsable": "…"}`, with their text as a string.

## Tests

`details_that_a_strict_parser_refuses_are_refused` and `stored_details_that_a_strict_parser_refuses_are_shown_as_text`.

## Cost

A read over HTTP goes through each line's details twice, where it did once.

## Independent attack

An integer of 400 digits, a number just beyond the largest float, and half of a surrogate pair before an ordinary escape are all refused. Repeated names, `\u0000` and numbers that round to zero are
taken, as common parsers take them.
