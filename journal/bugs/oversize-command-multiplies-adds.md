---
topic: Wrong answers
---

# One oversize command made a pipeline add eleven times

*2027-01-10. Status: fixed.*

**Found by** black-box testing by a model, of the front doors.

**How it showed.** redis-py sent `HINCRBY`, a `DEL` of 17,000 keys, and one more command. The cart got eleven mugs, in 8 of 8 tries.

**Cause.** A command of over 16,000 words or 8 MiB ended its connection. The client sent the whole pipeline again, ten times.

**Fix.** Such a command is read and thrown away, and gets an error, which dooms an open transaction. Only a broken frame, a length that Redis would refuse too, or a client with no token ends the connection.

**Test.** `bad_input`'s test of the Redis door, which used to demand the close.

**Cost.** None.
