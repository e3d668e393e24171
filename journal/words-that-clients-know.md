---
topic: Clients and operators
summary: "stock clients act on them unasked."
---

# Errors, statuses and commands keep the meanings that clients give them

*2027-01-08. Status: current.*

**Decision.** A failed read is `-CLUSTERDOWN_READ`. `READONLY` does nothing, and `CART.STALE ON` does what it did. A failed `SELECT` shuts its connection out of every key.
An unconfirmed HTTP write is a 504 unless it is safe to repeat. A header that would change a write's meaning is refused. PHP's unlock script is served as a command.

## The problem

We had chosen each word by what it says to a person. Clients act on them unasked:

| Word | What a stock client did |
|---|---|
| `-TRYAGAIN`, `-UNAVAILABLE` | phpredis's cluster client gave `false`, as for a missing key. The shop's next `SETEX` destroyed 10 carts of 10 |
| `READONLY` | redis-rs sends it on every connection, and so got stale reads |
| The error of `SELECT 2` | phpredis went on among database 0's keys |
| 503 on a write | Apache HttpClient repeated it, so one add gave two mugs |
| `If-Match`, `Content-Range` and others | Nothing, but we ignored them and stored the wrong value |
| `SET NX` without `EVAL` | PHP took its session's lock and could not release it. Four pages of five were not saved |

## Options

**For a failed read.** phpredis's cluster client throws only if the error begins with `CLUSTERDOWN`. After that very word, redis-py and ioredis fetch the slot map 11 and 16 times
for each read. They compare whole words, so a longer one suits all three. It is given for every read that fails, whatever the cause, and for a write whose read failed: `false` from
`SET XX` or `EXPIRE` also says that the key is missing. `GETEX`, `GETDEL` and `SET GET` show a key and may be unconfirmed, so they have `-CLUSTERDOWN_UNCONFIRMED`.
The cost is that redis-py, ioredis and go-redis no longer repeat a read by themselves.

**For `SELECT`.** Closing the connection would have clients reconnect in a loop, with no message. `-ERR` is `false` again. So later commands get a word of their own, for which phpredis throws.

**For conditions.** They could be honoured against a read, but two clients could then both win, which is what the header is there to prevent. 412 would claim that the condition was tested. So it is 400.

**For scripts.** An interpreter is a project of its own. Refusing `SET NX` would break session libraries that work today. One script, known by its text, costs forty lines.

## Wrong guesses

- We expected to delete the rule that a pipeline with writes gets `-UNAVAILABLE`, since go-redis does not know the new word. But Redisson's source matches `CLUSTERDOWN` by its prefix, as phpredis does,
  and such a client may resend. phpredis's cluster client has no pipelines, and its plain client throws for `-UNAVAILABLE`, so the rule stays at no cost.
- We expected phpredis to throw wherever it met the prefix. Its `rawCommand` gives `false` for every error, and no word changes that.
- We gave `-CLUSTERDOWN_UNCONFIRMED` to a transaction that reads, too. Redisson sends it again, up to five times in all. The second try of a checkout, `HGETALL` and `DEL`, succeeded and showed an empty cart.
  phpredis throws for any error of `EXEC`, so a transaction now gets `-UNCONFIRMED`. A lone `GETDEL` keeps the long word, since phpredis would take the short one for a missing key, and Redisson's own `getAndDelete` is a script.
- phpredis's plain client gives `false` for every error where it expects an array, as from `hGetAll`. All three words that we tried did the same.

## Other clients

redis-py, ioredis, node-redis, go-redis, Jedis and Lettuce were tried, plain and cluster. Each reports both long words as errors, sends nothing again, and does not fetch the slot map for each.
