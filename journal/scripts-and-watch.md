---
topic: Clients and operators
summary: "each is built of jobs on one key, which already take turns."
---

# Scripts, `WATCH`, `RENAME` and transactions on several keys

*2027-01-08. Status: current.*

**Decision.** All four are built at the Redis door, of jobs on one key, which already take [turns](turns.md). A script is a step that takes other steps, in Luau.
A watch is a guard on its key's job. No write spans two rows, and the documents say so.

## The problem

Spring Session renames its key at login, Redisson's maps and most locks and rate limiters are scripts, and shops give a shopper's keys one hash tag to renew them together.
All were refused, but for one script that was known by its text.

## Options

| Interpreter | Verdict |
|---|---|
| Lua 5.1, as in Redis | Not tried. It has had no release since 2012, and its hook does not run inside a pattern, so `('.-'):rep(30)` could not be stopped |
| Lua 5.4 | Not tried. `10 / 2 .. ''` is `5.0`, which changes what scripts store |
| **Luau, through mlua** | It interrupts patterns, and has read-only tables |

| Question | Chosen | Rejected |
|---|---|---|
| Where does a script run? | On another thread, with a limit on processor time | On the node's: each runaway would stall every client for 250 ms |
| A script that fails | Changes nothing | As on Redis: `-ERR` promises that nothing was written |
| What does `WATCH` compare? | The live dots | The encoded row, which differs between copies that show the same |
| Several keys | Rehearse all, then write each | One write: homes, replicas, hints and pulls would all have to carry rows together |
| `RENAME` | Copy, then remove what was read | Take, then put: one of two racing renames would win, but a crash would lose the cart |

## Wrong guesses

**That tests would show how the release behaves.** Release builds had `panic = "abort"`, and tests cannot. Luau's errors are C++ exceptions, and a small program built that way aborted
at the first error in a callback. So any failed script could have killed a released node, with every test green. Releases now unwind, a hook aborts on a panic, and the other setting does not compile.
What unwinding costs in speed was not measured. The alternative is to build Luau with `longjmp`, which only a `CXXFLAGS` in the builder's environment can ask for.

The comparison with Redis found that `DEL k k` in a transaction gave two replies. A cut showed that a script ran on a degraded read, since it did not count as showing its key.

## The attack

**A watch on two keys did not stop half a transaction.** Six clients moved units between two watched keys, with no fault. Of 395 transactions that wrote, 44 wrote one key, and 1,000 units became 1,010.
Writing the keys in one order had been thought enough, but a client can watch between another's two writes. A node now runs one such transaction at a time for each slot, which is where cluster clients send them all.
Other nodes' transactions, and plain writes, still get between. To stop them a home would have to hold one key's turn while it writes another.

**Some library calls never looked at the clock.** A plain `string.find` in 1 MB took 2.3 s, and a repeated set over 100 kB took 1.5 s. Both grow with the square.
The first now takes linear time, the second has a bound, and `table.sort` compares in Lua. Only a process for each script could stop every such call, and that was not tried.

Races on one key lost none of 3,264 updates through two nodes. Scripts that used up their memory before calling the host caused no panic.
