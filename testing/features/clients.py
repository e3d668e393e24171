"""What the clients do. An episode is a short story on keys of its own, and is written down as one line.

Whatever is added is a *mark* that is used once: a member, an element, a string, or one digit in base 4 of a quantity, counter or score.
So any answer says which adds it includes, and how often. Besides what wire.py notes, an op may have:

  adds    the marks that it adds                       shows  the marks that it read, if it read the whole key
  takes   those that its answer says it removed        may    those that it may have removed besides, or "all"
  kills   like `may`, but it must remove each of those that it had to see
"""
import asyncio
import json
import random

from lib.rig import DCS
from wire import TIMEOUT, connect, http, now, redis

FIELDS, HOUR = "abc", 3600_000
STABLE, DELETED = 300, 100
TAKE_IF_ENOUGH = "local n = tonumber(redis.call('HGET', KEYS[1], ARGV[1]) or '0') if n < 1 then return -1 end return redis.call('HINCRBY', KEYS[1], ARGV[1], -1)"
DOUBLE = "local n = tonumber(redis.call('GET', KEYS[1]) or '0') % 1000 * 2 + 1 redis.call('SET', KEYS[1], n) return n"
CALL, CALL_AND_RAISE = "return redis.call(ARGV[1], KEYS[1], unpack(ARGV, 2))", "redis.call(ARGV[1], KEYS[1], unpack(ARGV, 2)) error('no')"
BASE = 1_000_000


def amount(mark, type="cart"):
    """In a counter, a score or a lowered line, odd digits count down."""
    digit = int(mark[1:])
    return 4 ** digit * (-1 if type != "cart" and digit % 2 else 1)


def digits(field, number, type="cart"):
    marks, number = [], int(number)
    for digit in range(40):
        step = amount(f"{field}{digit}", type)
        times = number // step % 4
        marks += [f"{field}{digit}"] * times
        number -= times * step
    return marks


def marks_of_cart(type, cart):
    """From an HTTP read."""
    if type == "cart":
        return [m for f, n in cart["items"].items() for m in digits(f, n)] + [f"?{f}={v}" for f, v in cart.get("values", {}).items()]
    if type == "line":
        return digits("n", int(cart["items"].get("n") or cart.get("values", {}).get("n", {"text": 0})["text"]) - BASE, type)
    if type == "counter":
        return [m for s in cart.get("strings", [])[-1:] for m in digits("n", s["text"], type)]
    if type == "score":
        return [m for s in cart.get("sorted_set", []) for m in digits("n", float(s["score"]), type)]
    return [it.get("member", it)["text"] for it in cart.get({"zset": "sorted_set", "string": "strings"}.get(type, type), [])]


def marks_of_reply(type, reply):
    if type == "cart":
        return [m for f, n in zip(reply[::2], reply[1::2]) for m in digits(f, n)]
    if type in ("counter", "score", "line"):
        return digits("n", (float if type == "score" else int)(reply or 0) - BASE * (type == "line"), type)
    return [reply] * (reply is not None) if type == "string" else reply


def adding(type, key, mark):
    if type in ("cart", "line"):
        return ["HINCRBY", key, mark[0], amount(mark, type)]
    return {"counter": ["INCRBY", key, amount(mark, type)], "score": ["ZINCRBY", key, amount(mark, type), "n"], "set": ["SADD", key, mark],
            "zset": ["ZADD", key, int(mark[1:]), mark], "list": ["RPUSH", key, mark], "string": ["SET", key, mark]}[type]


def reading(type, key):
    return {"cart": ["HGETALL", key], "line": ["HGET", key, "n"], "counter": ["GET", key], "score": ["ZSCORE", key, "n"], "set": ["SMEMBERS", key],
            "zset": ["ZRANGE", key, 0, -1], "list": ["LRANGE", key, 0, -1], "string": ["GET", key]}[type]


class Episode:
    def __init__(self, name, rng, serving, over):
        self.key, self.rng, self.serving, self.over, self.ops, self.about, self.ids = name, rng, serving, over, [], {}, 0
        self.dc, self.type, self.keys = rng.choice([None, None, None, *DCS]), "cart", [name]
        self.pace = rng.choice([0.02, 0.3, 0.3, 1, 2.5])
        self.unused = rng.sample([f"{f}{d}" for f in FIELDS for d in range(10)], 30)

    def pick(self):
        """The clients of a data center that has been retired go east."""
        nodes = self.serving()
        return self.rng.choice([name for name in nodes if name.startswith(self.dc or "")] or [name for name in nodes if name.startswith(DCS[0])])

    def note(self, op, **meaning):
        op.update({"key": self.key} | meaning)
        self.ops.append(op)
        return op

    async def think(self):
        await asyncio.sleep(0 if self.over.is_set() else self.rng.uniform(0, self.pace))

    async def retried(self, attempt, racing=True, **meaning):
        """Sends a request with an idempotency key until it is answered, at times twice at once. Gives the last op, and what sends it once more."""
        self.ids += 1
        id, began = f"{self.key}/{self.ids}", now()

        async def once(timeout=TIMEOUT):
            return self.note(await attempt(id, timeout), id=id, **meaning) if now() < began + 90 else None
        first = [once(self.rng.choice([0.01, 0.3, 2.5, 2.5, TIMEOUT])) for _ in range(self.rng.choice([1, 1, 1, 1 + racing]))]
        op = max(await asyncio.gather(*first), key=lambda it: it["st"] == "ok")
        while op["st"] != "ok" and now() < began + 85:
            await asyncio.sleep(self.rng.uniform(0, 0.5))
            op = await once(4) or op
        return op, once

    async def read(self, key=None, query=None):
        key, query = key or self.key, self.rng.choice(["", "?strict=true"]) if query is None else query
        op = self.note(await http(self.pick, "GET", f"/v1/carts/{key}{query}"), key=key, reads=True, strict="strict" in query)
        if op["st"] == "ok":
            # A degraded read may find a line's adds on an owner that has missed its first write.
            lacks_base = self.type == "line" and op["deg"] and 0 < op["ans"]["items"].get("n", 0) < BASE // 2
            op["shows"] = digits("n", op["ans"]["items"]["n"], "line") if lacks_base else marks_of_cart(self.type, op["ans"])
        return op

    async def look(self):
        if self.rng.random() < 0.4:
            return await self.read()
        op = self.note(await redis(self.pick, *reading(self.type, self.key)), reads=True)
        if op["st"] == "ok":
            op.update(shows=marks_of_reply(self.type, op["ans"]), deg=False, latest=self.type == "string")
        return op

    async def keyed_add(self, marks, key=None, **more):
        key = key or self.key
        if len(marks) == 1 and self.kind in ("marks", "devices") and self.rng.random() < 0.3:
            lifetime = ["EX", more["expires_in"]] if more else []
            attempt = lambda id, timeout: redis(self.pick, "CART.ADD", key, marks[0][0], amount(marks[0]), "ID", id, *lifetime, timeout=timeout)
        else:
            details = {"details": {"cents": 899}} if self.kind == "later" else {}
            body = {"changes": [{"op": "add", "item": m[0], "quantity": amount(m)} | details for m in marks]} | more
            attempt = lambda id, timeout: http(self.pick, "POST", f"/v1/carts/{key}", body, id, timeout)
        return await self.retried(attempt, key=key, adds=marks, blind=not more, **{"lifetime": more["expires_in"]} if more else {})

    async def take(self, strict=False):
        key, strict = self.key, strict or self.rng.random() < 0.4
        body, allowed = {}, {}
        if self.kind == "marks" and self.rng.random() < 0.4 and (read := await self.read())["st"] == "ok":
            body["context"], allowed["seen"] = read["ans"]["context"], read["shows"]
            await self.think()
        if self.kind == "marks" and self.rng.random() < 0.3:
            body["items"] = allowed["chosen"] = self.rng.sample(FIELDS, self.rng.choice([1, 2]))

        async def attempt(id, timeout):
            op = await self.send_take(key, body, strict, id, timeout)
            return op | ({"takes": marks_of_cart("cart", op["ans"])} if op["st"] == "ok" else {"may": "all"})
        return await self.retried(attempt, key=key, take=True, **allowed)

    async def send_take(self, key: str, body: dict, strict: bool, id: str, timeout: float = TIMEOUT) -> dict:
        """Through either protocol, with the answer as HTTP gives it."""
        if self.rng.random() < 0.7:
            return await http(self.pick, "POST", f"/v1/carts/{key}/take" + "?strict=true" * strict, body, id, timeout)
        words = ["CONTEXT", body["context"]] if "context" in body else []
        words += ["ITEMS", len(body["items"]), *body["items"]] if "items" in body else []
        op = await redis(self.pick, "CART.TAKE", key, "ID", id, *["STRICT"] * strict, *words, timeout=timeout)
        if op["st"] == "ok":
            degraded, lines, ids, _ = op["ans"]
            op.update(deg=bool(degraded), ans={"items": dict(zip(lines[::2], lines[1::2])), "ids": dict(zip(ids[::2], ids[1::2]))})
        return op

    async def remove_seen(self, read, field=None):
        """With the context of a read: one line, or all."""
        body = {"context": read["ans"]["context"], "changes": [{"op": "remove", "item": field} if field else {"op": "clear"}]}
        seen = [m for m in read["shows"] if m[0] == (field or m[0])]
        op = self.note(await http(self.pick, "POST", f"/v1/carts/{read['key']}", body), key=read["key"], may=seen, saw_degraded=read["deg"], blind=True)
        if op["st"] == "ok":
            op["takes"] = seen
        return op

    # Three clients share a key of one type.

    async def marks(self):
        rng = self.rng
        self.type = type = rng.choice(["cart"] * 5 + ["set", "zset", "list", "list", "counter", "score", "line", "string"])
        if type != "cart":
            count = 8 if type == "line" else 24
            self.unused = [f"n{d}" for d in rng.sample(range(count), count)]
        if type == "line":
            first = await redis(self.pick, "CART.WRITE", self.key, "ADD", "n", BASE) if rng.random() < 0.5 else await redis(self.pick, "HSET", self.key, "n", BASE)
            copies = await http(self.pick, "GET", f"/v1/carts/{self.key}?r=3&strict=true")
            if first["st"] != "ok" or copies["ans"].get("items") != {"n": BASE}:
                self.kind = "abandoned"
                return
            self.note(first)
        again = []

        async def client():
            seen = []
            for _ in range(5 if type == "line" else 11):
                await self.think()
                dice = rng.random()
                if dice < 0.42 and len(self.unused) > 1:
                    await self.add_some(again)
                elif dice < 0.75 or type == "line":
                    seen = (await self.look()).get("shows", seen)
                elif dice < 0.82 and again:
                    await rng.choice(again)()
                else:
                    await self.remove_some(seen, again)
        await asyncio.gather(client(), client(), client())

    async def add_some(self, again):
        type, key, dice, mark = self.type, self.key, self.rng.random(), self.unused.pop()
        command, meaning = adding(type, key, mark), {"adds": [mark]} | ({"kills": "all"} if type == "string" else {})
        if type == "cart" and self.rng.random() < 0.6:
            again.append((await self.keyed_add([mark] + [self.unused.pop() for _ in range(dice < 0.3)]))[1])
        elif dice < 0.2 and type != "string":
            self.note(await redis(self.pick, "MULTI", command, adding(type, key, other := self.unused.pop())), adds=[mark, other])
        elif dice < 0.35:
            script = CALL if dice < 0.3 else CALL_AND_RAISE
            self.note(await redis(self.pick, "EVAL", script, 1, key, command[0], *command[2:]), **meaning)["what"][1] = "raise" if dice >= 0.3 else "call"
        else:
            self.note(await redis(self.pick, *command), blind=not (type == "line" and command[3] < 0), **meaning)

    async def remove_some(self, seen, again):
        type, key, rng, dice = self.type, self.key, self.rng, self.rng.random()
        if type == "cart" and dice < 0.35:
            again.append((await self.take())[1])
        elif type == "cart" and dice < 0.75 or dice < 0.1:
            if (read := await self.read())["st"] == "ok":
                await self.think()
                await self.remove_seen(read, rng.choice([None, *FIELDS]) if type == "cart" else None)
        elif dice > 0.95:
            self.note(await redis(self.pick, "DEL", key), kills="all")
        elif dice > 0.85:
            op = self.note(await redis(self.pick, "MULTI", reading(type, key), ["DEL", key]), may="all")
            if op["st"] == "ok":
                marks = marks_of_reply(type, op["ans"][0])
                op.update(takes=marks, shows=marks, read_is_fresh=True, latest=type == "string", may="all" if type == "string" else [])
        elif type == "cart":
            self.note(await redis(self.pick, "HDEL", key, field := rng.choice(FIELDS)), kills=[f"{field}{d}" for d in range(10)])
        elif type in ("set", "zset", "list") and seen and dice < 0.45:
            mark = rng.choice(seen)
            op = self.note(await redis(self.pick, *{"set": ["SREM", key], "zset": ["ZREM", key], "list": ["LREM", key, 0]}[type], mark), kills=[mark])
            op["takes"] = [mark] * (op["ans"] == 1)
        elif type in ("zset", "list") and dice < 0.55:
            trim = ["LTRIM", key, -3, -1] if type == "list" else ["ZREMRANGEBYRANK", key, 0, -4]
            op = self.note(await redis(self.pick, "MULTI", reading(type, key), trim), may="all")
            if op["st"] == "ok":
                op.update(takes=op["ans"][0][:-3], shows=op["ans"][0], read_is_fresh=True, may=[])
        else:
            word = {"set": "SPOP", "zset": "ZPOPMIN", "score": "ZPOPMIN", "list": rng.choice(["LPOP", "RPOP"])}.get(type, "GETDEL")
            op = self.note(await redis(self.pick, *["GETSET", key, 0] if type == "counter" and dice < 0.4 else [word, key]), may="all")
            if op["st"] == "ok":
                got = op["ans"][type == "score"] if word == "ZPOPMIN" and op["ans"] else op["ans"] or None
                marks = marks_of_reply(type, got) if type in ("counter", "score") else [got] * (got is not None)
                op.update(takes=marks, popped=True, read_is_fresh=True, may="all" if type == "string" else [])

    async def click(self):
        """A double click on checkout, in one data center. A strict take on the small side of a cut is retried until the heal."""
        self.dc = self.rng.choice(DCS)
        for _ in range(3):
            await self.keyed_add([self.unused.pop()])
        await asyncio.gather(self.take(strict=True), self.take(strict=True))

    async def checkout(self):
        """Decrements race with the removal of all that they can see."""
        self.note(await redis(self.pick, self.rng.choice(["HINCRBY", "HSET"]), self.key, "n", 9))

        async def soon(*command):
            await self.think()
            self.note(await redis(self.pick, *command))
        await asyncio.gather(*[soon("HINCRBY", self.key, "n", -self.rng.randint(1, 3)) for _ in range(3)], soon("MULTI", ["HGETALL", self.key], ["DEL", self.key]))

    # Merges.

    async def merge(self, to, source, keyed=True, **terms):
        strict = self.rng.random() < 0.3

        async def attempt(id, timeout):
            if self.rng.random() < 0.7 or set(terms) - {"items"}:
                return await http(self.pick, "POST", f"/v1/carts/{to}/merge-from/{source}" + "?strict=true" * strict, terms or None, id if keyed else None, timeout)
            op = await redis(self.pick, "CART.MERGE", to, source, *["ID", id] * keyed, *["STRICT"] * strict, *["ITEMS", 1, *terms["items"]] if terms else [], timeout=timeout)
            return op | ({"deg": bool(op["ans"][0]), "ans": {}} if op["st"] == "ok" else {})
        return await self.retried(attempt, key=to, source=source, fields=terms.get("items", list(FIELDS)), keyed=keyed)

    async def login(self):
        rng, guest = self.rng, self.key + "g"
        self.keys.append(guest)

        async def add(key):
            await self.think()
            if rng.random() < 0.5:
                return await self.keyed_add([self.unused.pop()], key)
            body = {"changes": [{"op": "add", "item": (mark := self.unused.pop())[0], "quantity": amount(mark)}]}
            self.note(await http(self.pick, "POST", f"/v1/carts/{key}", body), key=key, adds=[mark], blind=True)

        async def merge():
            await self.think()
            return await self.merge(self.key, guest, keyed=rng.random() < 0.7)
        for _ in range(rng.choice([1, 1, 2])):
            for key in rng.choices([guest, guest, self.key], k=4):
                await add(key)
            before = await self.read(guest)
            (op, again), *_ = await asyncio.gather(*[merge() for _ in range(rng.choice([1, 1, 2]))], add(guest), add(self.key))
            await self.read()
            await self.read(guest)
            await self.think()
            if op["st"] != "ok":
                return
            if before["st"] == "ok" and rng.random() < 0.4:
                (await self.remove_seen(before, rng.choice([None, *FIELDS])))["tidies"] = True
            if rng.random() < 0.4:
                await self.take()
            await add(guest)
            if rng.random() < 0.6:
                for _ in range(60):
                    if (last := await again(4)) is None or last["st"] == "ok":
                        break
                    await asyncio.sleep(0.5)
                await self.read()

    async def later(self):
        """Lines go back and forth between a cart and its list of things saved for later."""
        rng = self.rng
        self.keys.append(self.key + "l")

        async def adder():
            for _ in range(5):
                await self.keyed_add([self.unused.pop()], rng.choice(self.keys))
                await self.think()

        async def mover():
            for _ in range(6):
                await self.think()
                to, source = rng.sample(self.keys, 2)
                if (await self.merge(to, source, **{"items": [rng.choice(FIELDS)]} if rng.random() < 0.8 else {}))[0]["st"] != "ok":
                    return
                rng.random() < 0.4 and await self.read(rng.choice(self.keys))
        await self.keyed_add([self.unused.pop() for _ in range(3)])
        await asyncio.gather(adder(), *[mover() for _ in range(rng.choice([1, 1, 2]))])
        rng.random() < 0.4 and await self.take()

    async def crossing(self):
        """While one device moves a cart's lines, another moves them back, moves them on other terms, or checks them out."""
        self.keys.append(other := self.key + "l")
        await self.keyed_add([self.unused.pop() for _ in range(3)])
        self.pace = self.rng.choice([0.05, 0.2])

        async def rival():
            await self.think()
            if (dice := self.rng.random()) < 0.3:
                await self.merge(self.key, other)
            elif dice < 0.7:
                await self.merge(other, self.key, **self.rng.choice([{"plain": list(FIELDS)}, {"quantities": "max"}, {"items": ["a"]}]))
            else:
                await self.take(strict=True)
        await asyncio.gather(self.merge(other, self.key), rival())

    async def terms(self):
        """A merge with `max` and `plain`."""
        rng, guest = self.rng, self.key + "g"
        self.keys.append(guest)
        for key in self.keys:
            self.about[key] = lines = {f: rng.randint(1, 9) for f in rng.sample(["a", "b", "c", "zip"], 3)}
            body = {"changes": [{"op": "add", "item": f, "quantity": n} for f, n in lines.items()]}
            await self.retried(lambda id, timeout: http(self.pick, "POST", f"/v1/carts/{key}", body, id, timeout), key=key)
            await self.think()
        _, again = await self.merge(self.key, guest, plain=["zip"], quantities="max")
        await self.think()
        await again()

    async def rename(self):
        self.keys.append(new := self.key + "n")
        await self.keyed_add([self.unused.pop(), self.unused.pop()])

        async def soon(command, **meaning):
            await self.think()
            self.note(await redis(self.pick, *command), **meaning)
        await asyncio.gather(soon(["RENAME", self.key, new], renames=True), *[soon(adding("cart", self.key, m), adds=[m]) for m in self.unused[:3]])

    # One shopper, and a deadline.

    async def add_one(self):
        mark = self.unused.pop()
        if self.type == "cart" and self.rng.random() < 0.6:
            return (await self.keyed_add([mark]))[0]
        return self.note(await redis(self.pick, *adding(self.type, self.key, mark)), adds=[mark], blind=True)

    async def give_deadline(self, ms, key=None):
        """None is for good."""
        key = key or self.key
        if self.rng.random() < 0.5:
            op = await http(self.pick, "PUT" if ms else "DELETE", f"/v1/carts/{key}/deadline", ms and {"milliseconds": ms})
            found = op["st"] == "ok" and not op["ans"]["empty"]
        else:
            op = await redis(self.pick, *["PEXPIRE", key, ms] if ms else ["PERSIST", key])
            found = op["ans"] == 1
        return self.note(op, lifetime=ms / 1000 if ms else 1e9, found=found)

    async def expiry(self):
        rng, seconds = self.rng, self.rng.choice([2, 3, 5])
        self.type = type = rng.choice(["cart"] * 4 + ["set", "zset", "list", "counter"])
        self.about["story"] = story = rng.choice(["lapse", "lapse", "renew", "slide", "emptied", "return", "return", "return and buy"])
        if type != "cart":
            self.unused = [f"n{d}" for d in rng.sample(range(0, 24, 2), 12)]
        if type == "cart" and rng.random() < 0.3:
            op, _ = await self.keyed_add([self.unused.pop()], expires_in=seconds)
            for it in self.ops:
                it["found"] = "expires_at" in it["ans"]
        elif rng.random() < 0.4:
            op = self.note(await redis(self.pick, "MULTI", adding(type, self.key, mark := self.unused.pop()), ["EXPIRE", self.key, seconds]), adds=[mark], lifetime=seconds)
            op["found"] = op["st"] == "ok" and op["ans"][1] == 1
        else:
            await self.add_one()
            await self.think()
            op = await self.give_deadline(seconds * 1000)

        async def watch(until):
            while now() < until:
                await asyncio.sleep(min(until - now(), rng.uniform(0, 2)))
                is_watched and now() < until and await self.look()
        is_watched = rng.random() < 0.6
        await watch(now() + rng.uniform(0, seconds * 0.7))
        rng.random() < 0.4 and await self.add_one()
        for _ in range(5 * (story == "slide")):
            await self.give_deadline(seconds * 1000)
            await watch(now() + rng.uniform(0, seconds * 0.6))
        if story in ("renew", "slide"):
            await self.give_deadline(rng.choice([HOUR, None]))
        if story == "emptied":
            await self.empty()
            await self.add_one()
        await watch(max(it["t1"] for it in self.ops if "lifetime" in it) + seconds + rng.choice([0.1, 0.5, 2, 11]))
        is_watched and await self.look()
        if story.startswith("return"):
            await self.add_one()
            await self.think()
            await self.look()
        if story == "return and buy":
            await self.empty()

    async def devices(self):
        """Three devices add and renew, and at last the cart is given an hour."""
        rng, self.pace = self.rng, 1.5

        async def device():
            for _ in range(7):
                await self.think()
                dice, mark = rng.random(), self.unused.pop()
                if dice < 0.3:
                    await self.keyed_add([mark], expires_in=6)
                elif dice < 0.6:
                    self.note(await redis(self.pick, "MULTI", adding("cart", self.key, mark), ["EXPIRE", self.key, 6]), adds=[mark], lifetime=6)
                elif dice < 0.8:
                    await self.give_deadline(6000)
                else:
                    await self.keyed_add([mark])
                rng.random() < 0.3 and await self.look()
        await asyncio.gather(device(), device(), device())
        await self.give_deadline(HOUR)

    async def pair(self):
        """Transactions on two keys with one hash tag. Each key gets the same marks."""
        self.keys = [f"{self.key}-{{{self.key}}}{n}" for n in (1, 2)]
        for mark in self.unused[:6]:
            await self.think()
            steps = [adding("cart", key, mark) for key in self.keys] + [["HGET", self.keys[0], "a"]] * self.rng.randrange(2) + [["HDEL", self.keys[1], "x"]] * self.rng.randrange(2)
            self.note(await redis(self.pick, "MULTI", *steps), adds=[mark])

    async def empty(self):
        op = self.note(await redis(self.pick, "MULTI", reading(self.type, self.key), ["DEL", self.key]), may="all")
        if op["st"] == "ok":
            marks = marks_of_reply(self.type, op["ans"][0])
            op.update(takes=marks, shows=marks, read_is_fresh=True, may=[])

    async def shop(self):
        """One shopper, three carts and every feature, one request at a time. Each op says what it `does`, for model.Shop."""
        rng, again, contexts, short = self.rng, [], [], []
        self.keys += [self.key + "l", self.key + "g"]
        self.pace = rng.choice([0, 0.02, 0.3, 0.3, 0.8])

        async def keyed(path, body, does):
            op, once = await self.retried(lambda id, _: http(self.pick, "POST", path, body, id), does=does, racing=False)
            again.append(once)
            return op

        async def step(key, other, f, n, dice):
            path = f"/v1/carts/{key}"
            if dice < 0.1:
                return self.note(await redis(self.pick, "HINCRBY", key, f, n), does=["add", key, f, n])
            if dice < 0.27:
                lifetime = rng.choice([None] * 4 + [2, 3600])
                return await keyed(path, {"changes": [{"op": "add", "item": f, "quantity": n}]} | ({"expires_in": lifetime} if lifetime else {}), ["add", key, f, n, lifetime])
            if dice < 0.31:
                return self.note(await redis(self.pick, "HSET", key, f, n), does=["set", key, f, n])
            if dice < 0.35:
                return self.note(await redis(self.pick, "HDEL", key, f), does=["set", key, f, 0])
            if dice < 0.37:
                return self.note(await redis(self.pick, "DEL", key), does=["clear", key])
            if dice < 0.44:
                read = rng.choice([None, *[it for it in contexts if it["key"] == key][-3:]])
                body = ({"context": read["ans"]["context"]} if read else {}) | rng.choice([{}, {}, {"items": [f]}])
                does = ["take", key, read and read["t0"], body.get("items")]
                op, once = await self.retried(lambda id, _: self.send_take(key, body, True, id), does=does, racing=False)
                again.append(once)
                return op
            if dice < 0.6:
                terms = rng.choice([{}, {}, {"items": [f]}, {"items": [f]}, {"quantities": "max"}, {"plain": [f]}])
                lifetime = rng.choice([None] * 4 + [2, 3600])
                body = terms | ({"expires_in": lifetime} if lifetime else {})
                return await keyed(f"{path}/merge-from/{other}?strict=true", body or None, ["merge", key, other, terms, lifetime])
            if dice < 0.63:
                return self.note(await redis(self.pick, "RENAME", other, key), does=["rename", key, other])
            if dice < 0.75:
                ms = rng.choice([1500, 1500, 3000, HOUR, None])
                (op := await self.give_deadline(ms, key))["does"] = ["expire", key, ms and ms / 1000]
                return op
            if dice < 0.85 and again:
                return await rng.choice(again)()
            if dice < 0.89 and contexts:
                read = rng.choice(contexts)
                op = await http(self.pick, "POST", f"/v1/carts/{read['key']}", {"context": read["ans"]["context"], "changes": [{"op": "remove", "item": f}]})
                return self.note(op, does=["remove", read["key"], f, read["t0"]])
            read = await look(key)
            if read["st"] != "ok" or read["ans"]["items"].get(f, 0) < 2:
                return read
            if dice < 0.93:
                return await keyed(path, {"context": read["ans"]["context"], "changes": [{"op": "set", "item": f, "quantity": n}]}, ["set", key, f, n])
            contexts[:] = [it for it in contexts if it["key"] != key]
            return self.note(await redis(self.pick, "HINCRBY", key, f, -1), does=["add", key, f, -1])

        async def look(key):
            (op := await self.read(key, "?strict=true"))["does"] = ["read", key]
            op.pop("shows", None)
            op["st"] == "ok" and contexts.append(op)
            return op
        is_watched = rng.choice([0.1, 1])
        for _ in range(24):
            await self.think()
            while any(abs(now() - it) < 0.4 for it in short):
                await asyncio.sleep(0.1)
            op = await step(*rng.sample(self.keys[:rng.choice([2, 2, 3])], 2), rng.choice("ab"), rng.randint(10, 99), rng.random())
            if op is None or op["st"] == "maybe" or op["deg"]:
                break
            short += [now() + op["does"][-1]] if op["does"][0] in ("add", "expire", "merge") and op["does"][-1] in (1.5, 2, 3) else []
            for key in self.keys:
                key in op["does"] and rng.random() < is_watched and await look(key)
        await asyncio.sleep(max([now(), *short]) + 0.2 - now())

    # Commands that must get the replies of one Redis.

    def command(self):
        rng, k, f = self.rng, self.key, self.rng.choice("ab")
        self.ids += 1
        v = self.ids * 10
        return rng.choice({
            "hash": [["HINCRBY", k, f, rng.randint(1, 3)]] * 2 + [
                ["CART.ADD", k, f, 2, "ID", v], ["HINCRBY", k, f, -1], ["HSET", k, f, v], ["HSETNX", k, f, v], ["HDEL", k, f], ["HGETALL", k], ["DEL", k], ["MULTI", ["HGETALL", k], ["DEL", k]],
                ["EVAL", TAKE_IF_ENOUGH, 1, k, f], ["MULTI", ["HINCRBY", k, "a", 1], ["HINCRBY", k, "b", 1]], ["CAS", ["HGETALL", k], ["HSET", k, f, v]]],
            "string": [["INCR", k], ["INCR", k], ["DECRBY", k, 2], ["SET", k, v, "NX"], ["SET", k, v], ["GETDEL", k], ["GETSET", k, v], ["GET", k],
                       ["EVAL", DOUBLE, 1, k], ["CAS", ["GET", k], ["SET", k, v]], ["CAS", ["GET", k], ["SET", k, v]]],
            "text": [["APPEND", k, v], ["APPEND", k, v], ["GET", k], ["GETDEL", k], ["SET", k, v, "NX"]],
            "list": [["RPUSH", k, v], ["RPUSH", k, v], ["LPUSH", k, f], ["LPOP", k], ["RPOP", k], ["LRANGE", k, 0, -1], ["LTRIM", k, 0, 2], ["LREM", k, 0, f]],
            "set": [["SADD", k, f], ["SADD", k, v], ["SREM", k, f], ["SMEMBERS", k], ["DEL", k]],
            "zset": [["ZADD", k, v, f], ["ZINCRBY", k, 1, f], ["ZINCRBY", k, 1, f], ["ZPOPMIN", k], ["ZREM", k, f], ["ZRANGE", k, 0, -1, "WITHSCORES"]],
        }[self.type])

    def whole(self):
        k = self.key
        return {"hash": ["HGETALL", k], "list": ["LRANGE", k, 0, -1], "set": ["SMEMBERS", k], "zset": ["ZRANGE", k, 0, -1, "WITHSCORES"]}.get(self.type, ["GET", k])

    async def send(self, connection, commands, client):
        """["CAS", read, write] is WATCH and the read, and then the write in a transaction."""
        if commands[0][0] != "CAS":
            ops = await connection.pipeline([c for c in commands if c[0] != "CAS"])
        else:
            watch, read = await connection.pipeline([["WATCH", self.key], commands[0][1]])
            ops = [read]
            if watch["st"] == read["st"] == "ok":
                ops += await connection.pipeline([["MULTI", commands[0][2]]])
                ops[1]["what"] = [*commands[0], read["ans"]]
            elif connection.is_open:
                await connection.pipeline([["UNWATCH"]])
        return [self.note(op, client=client) for op in ops]

    async def turns(self):
        rng = self.rng
        self.dc, self.type = rng.choice(DCS), rng.choice(["hash", "hash", "hash", "string", "string", "text", "list", "set", "zset"])

        async def client(number):
            await asyncio.sleep(rng.choice([0, 0, 0.003, 0.01, 0.02]))
            if self.type == "hash" and rng.random() < 0.12:
                self.ids += 1
                op = self.note(await http(self.pick, "POST", f"/v1/carts/{self.key}/take?strict=true", {}, f"{self.ids}"), client=number, what=["TAKE", self.key])
                if op["st"] == "ok":
                    op["ans"] = [str(w) for pair in sorted((op["ans"]["items"] | {f: v["text"] for f, v in op["ans"].get("values", {}).items()}).items()) for w in pair]
                return
            connection = await connect(self.pick, 6379)
            await self.send(connection, [self.command() for _ in range(rng.choice([1, 1, 2]))], number)
            connection.release()
        for step in range(4):
            await asyncio.gather(*[client(f"{step}.{n}") for n in range(3)])
            await asyncio.sleep(rng.uniform(0, 0.3))
        self.note(await redis(self.pick, *self.whole()), client="last")

    async def own(self):
        """One connection, and a key that nobody else writes."""
        self.type = self.rng.choice(["hash", "hash", "string", "text", "list", "set", "zset"])
        connection = await connect(self.pick, 6379)
        for _ in range(8):
            await self.send(connection, [self.command() for _ in range(self.rng.choice([1, 1, 3]))], 0)
            if not connection.is_open or any(op["st"] == "maybe" for op in self.ops):
                break
            await self.think()
        connection.release()

    async def backlog(self):
        """Over 64 KiB of commands wait behind the first, on a connection that stays open. A pause or a stall is then a reason for doubt."""
        guest = f"{{{self.key}}}guest"
        edits = [["HSET", self.key, "a", 1], ["HDEL", self.key, "a"], ["CART.ADD", self.key, "b", 1, "EX", self.rng.randrange(3600, 7200)], ["EXPIRE", self.key, 5000],
                 ["CART.MERGE", self.key, guest], ["RENAME", guest, f"{guest}2"], ["MULTI", ["HDEL", self.key, "b"], ["HINCRBY", guest, "b", 1]]]
        connection = await connect(self.pick, 6379)
        ops = await connection.pipeline([["HINCRBY", key, "a", 1] for key in (self.key, guest)])
        for _ in range(8):
            if connection.is_open:
                ops += (await connection.pipeline(self.rng.sample(edits, 4) + [["EXISTS", "x" * 250]] * 256))[:4]
        [self.note(op) for op in ops]
        self.keys = [self.key, guest, f"{guest}2"]
        connection.release()

    # Listings.

    async def born(self):
        """A key for the scans to find, or not."""
        op, _ = await self.keyed_add([self.unused.pop()])
        await asyncio.sleep(0.5)
        if op["st"] == "ok" and self.rng.random() < 0.5 and (read := await self.read(query="?strict=true")).get("shows"):
            await self.remove_seen(read)

    async def scan(self):
        self.keys, by_http, cursor, listed, began, count = [], self.rng.random() < 0.5, None, [], now(), self.rng.choice([100, 1000])
        while now() < began + 100:
            if by_http:
                op = await http(self.pick, "GET", f"/v1/carts?strict=true&count={count}" + f"&cursor={cursor}" * bool(cursor))
            else:
                op = await redis(self.pick, "SCAN", cursor or 0, "COUNT", count)
            if op["st"] == "ok":
                cursor, keys = (op["ans"]["next"], op["ans"]["keys"]) if by_http else op["ans"]
                listed += keys
                self.note(op, ans=len(keys), strict=True, reads=True)
                if cursor in (None, "0"):
                    self.about |= {"listed": [k for k in listed if k.startswith(("born", "stable"))], "twice": len(listed) - len(set(listed))}
                    break
            await asyncio.sleep(0.1)
        await asyncio.sleep(1)


# The shares of the episodes under way.
CROWD = {"marks": 24, "click": 4, "checkout": 2, "login": 12, "later": 10, "crossing": 3, "terms": 2, "rename": 2, "expiry": 50, "shop": 14, "devices": 12, "pair": 1, "turns": 5, "own": 8, "backlog": 1, "born": 3, "scan": 1}


def crowd(kinds, size):
    return {kind: max(1, round(CROWD[kind] * size / sum(map(CROWD.get, kinds)))) for kind in kinds}


def work(number, seed, out, serving, over, crowd):
    async def client(kind, place, file):
        rng = random.Random(f"{seed} {number} {kind} {place}")
        await asyncio.sleep(rng.uniform(0, 2))
        for count in range(100_000):
            if over.is_set():
                return
            episode, began = Episode(f"{kind}-{number}-{place}-{count}", rng, serving, over), now()
            episode.kind = kind
            await getattr(episode, kind)()
            for op in episode.ops:
                isinstance(op["ans"], dict) and op["ans"].pop("context", None)
            print(json.dumps({k: getattr(episode, k) for k in ("kind", "key", "keys", "type", "dc", "about", "ops")}), file=file)
            await asyncio.sleep(max(0, began + 1 - now()))

    async def main():
        with open(out / f"episodes{number}", "w") as file:
            await asyncio.gather(*[client(kind, place, file) for kind, count in crowd.items() for place in range(count)])
    asyncio.run(main())


def follow(seed, out, serving, begun, drain):
    """Three jobs follow the feed, each through any node: an eager one, a lazy one in three shards, and one that keeps to the east."""
    async def reader(job, query, dc, rest):
        episode, cursor, quiet = Episode("", random.Random(f"{seed} {job} {query}"), serving, drain), None, 0
        episode.dc, caught_up, deadline = dc, now(), None
        while quiet < 3 and (deadline is None or now() < deadline):
            is_draining = drain.is_set()
            deadline = deadline or (now() + 90 if is_draining else None)
            op = await http(episode.pick, "GET", f"/v1/changes?{query}" + f"&cursor={cursor}" * bool(cursor), timeout=6)
            job["statuses"][op["status"]] = job["statuses"].get(op["status"], 0) + 1
            if op["status"] == 410:
                job["gone"].append([caught_up, op["t1"], op["node"]])
                cursor = None
            elif op["st"] == "ok":
                if cursor is None:
                    job["since"] = op["t1"]
                    job["readers"] += 1
                    sum(it["readers"] for it in jobs) >= 5 and begun.set()
                cursor = op["ans"]["cursor"]
                for change in op["ans"]["changes"]:
                    change.pop("context"), change.pop("changed_at")
                    states = job["carts"].setdefault(change.pop("cart"), [])
                    states[:] = [it for it in states[-4:] if it is not states[-1] or it[3] != change] + [[op["t0"], op["t1"], op["node"], change]]
                caught_up = op["t0"] if op["ans"]["caught_up"] else caught_up
                quiet = quiet + 1 if is_draining and op["ans"]["caught_up"] else 0
            await asyncio.sleep(0.2 if op["st"] != "ok" or quiet else episode.rng.uniform(0, rest) * op["ans"]["caught_up"])
        job["drained"] &= quiet >= 3

    async def main():
        await asyncio.gather(reader(jobs[0], "limit=300", None, 0.5), reader(jobs[2], "limit=1000", "east", 3),
                             *[reader(jobs[1], f"shard={n}&shards=3", None, 12) for n in range(3)])
    jobs = [{"name": name, "carts": {}, "gone": [], "statuses": {}, "readers": 0, "drained": True} for name in ("eager", "sharded", "eastern")]
    asyncio.run(main())
    json.dump(jobs, open(out / "feed", "w"))
