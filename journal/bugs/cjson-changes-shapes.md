---
topic: Wrong answers
summary: "it now follows Redis's rules."
---

# `cjson` changed arrays and numbers

*2027-01-09. Status: fixed. Found by independent testing by a model, of the Redis commands.*

## How it showed

An array with a gap was stored as an object, and `19.99 * 100` as `1999.0`. Results such as `{double=…}` and `{map=…}` came back empty, and `redis.error_reply` added no code.

## Cause

Values went through `serde_json`'s tree, with its rules for numbers, and only an unbroken sequence counted as an array. Only `ok` and `err` were known as kinds of result.

## Fix

JSON is written directly. Gaps become nulls, a very sparse array is an error, and numbers are C's `%.14g`. The five other kinds of result are converted.

## Cost

As on Redis, a whole number of 15 digits loses its last in JSON.

## Tests

`values_are_converted_as_on_redis` compares with a real Redis, and fails without the fix.
