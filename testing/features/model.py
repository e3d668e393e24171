"""One Redis, for the commands of the `turns` and `own` episodes, and a search for an order of them that gives the recorded replies."""
from functools import lru_cache

EMPTY = {"hash": (), "string": None, "text": None, "list": (), "set": (), "zset": ()}


def apply(state, command):
    """Gives the next state and the reply. A hash or sorted set is a sorted tuple of pairs."""
    word, args = command[0], command[2:]
    if word == "MULTI":
        replies = []
        for step in command[1:]:
            state, reply = apply(state, step)
            replies.append(reply)
        return state, replies
    if word == "EVAL" and len(command) == 5:
        return (state, -1) if dict(state).get(command[4], 0) < 1 else apply(state, ["HINCRBY", "", command[4], -1])
    if word == "EVAL":
        return str(n := int(state or 0) % 1000 * 2 + 1), n
    if word == "CART.ADD":
        return apply(state, ["HINCRBY", *command[1:4]])
    if word == "TAKE":
        return (), apply(state, ["HGETALL"])[1]
    if word == "DEL":
        return (), int(bool(state))
    if word[0] in "HZ":
        d, name = dict(state), args and args[-(word[0] == "Z")]
        ranked = [str(w) for f, n in sorted(state, key=lambda it: it[::-1] if word[0] == "Z" else it) for w in (f, n)]
        if word in ("HGETALL", "ZRANGE"):
            reply = ranked
        elif word == "ZPOPMIN":
            d.pop(ranked[0] if ranked else "", None)
            reply = ranked[:2]
        elif word in ("HDEL", "ZREM"):
            reply = int(d.pop(name, None) is not None)
        elif word in ("HINCRBY", "ZINCRBY"):
            d[name] = d.get(name, 0) + args[word[0] == "H"]
            reply = d[name] if word[0] == "H" else str(d[name])
        else:
            reply = int(name not in d)
            d[name] = args[word[0] == "H"] if reply or word != "HSETNX" else d[name]
        return tuple(sorted(d.items())), reply
    value = args and str(args[-1])
    if word in ("SADD", "SREM", "SMEMBERS"):
        new = tuple(sorted({*state, value} if word == "SADD" else set(state) - {value or ""}))
        return new, list(state) if word == "SMEMBERS" else int(new != state)
    if word in ("RPUSH", "LPUSH"):
        return (*state, value) if word == "RPUSH" else (value, *state), len(state) + 1
    if word in ("LPOP", "RPOP"):
        return state[1:] if word == "LPOP" else state[:-1], state[-(word == "RPOP")] if state else None
    if word in ("LRANGE", "LTRIM"):
        return (state, list(state)) if word == "LRANGE" else (state[:3], "OK")
    if word == "LREM":
        return tuple(it for it in state if it != value), state.count(value)
    if word in ("INCR", "DECRBY"):
        return str(n := int(state or 0) + (1 if word == "INCR" else -args[0])), n
    if word == "SET":
        return (state, None) if value == "NX" and state is not None else (str(args[0]), "OK")
    if word == "APPEND":
        return (new := (state or "") + value), len(new)
    return {"GET": state, "GETDEL": None, "GETSET": value}[word], state


def after(state, op):
    """The next state in a tuple of one, or an empty one if the op cannot have come here."""
    command, answer = op["what"], op["ans"]
    if command[0] == "CAS":
        found, read = apply(state, command[1])[1], command[3]
        is_undone = not found or isinstance(read, list) and all(f in read and int(n) <= int(read[read.index(f) + 1]) for f, n in state)
        if found != read and not (op.get("may_miss_undone") and is_undone):
            return ()
        command = ["MULTI", command[2]]
    state, reply = apply(state, command)
    is_unknown = lambda step, got: got is None and step[0] in ("HINCRBY", "CART.ADD", "INCR", "DECRBY", "ZINCRBY")
    if op["st"] != "ok" or is_unknown(command, answer):
        return state,
    if command[0] == "MULTI":
        return (state,) * all(got == right or is_unknown(step, got) for step, got, right in zip(command[1:], answer, reply))
    return (state,) * (reply == (sorted(answer) if command[0] == "SMEMBERS" else answer))


def is_like_one_redis(type, ops):
    ops = [op for op in ops if op["st"] != "no" and not (op["what"][0] == "CAS" and op["ans"] is None)]
    due = sum(1 << i for i, op in enumerate(ops) if op["st"] == "ok")
    keep_order = lambda a, b: a["client"] == b["client"] and "CART.ADD" not in (a["what"][0], b["what"][0])
    earlier = [due & sum(1 << j for j, it in enumerate(ops) if it["t1"] < op["t0"] or j < i and keep_order(it, op)) for i, op in enumerate(ops)]

    @lru_cache(None)
    def search(done, state):
        return done & due == due or any(search(done | 1 << i, new) for i, op in enumerate(ops) if not done >> i & 1 and earlier[i] & ~done == 0 for new in after(state, op))
    return search(0, EMPTY[type])


class Shop:
    """The carts of a `shop` episode. A line is its writes, each with a quantity. A deadline is known by its bounds."""

    def __init__(self, keys):
        self.lines, self.deadlines, self.seen, self.done, self.ends = {k: {} for k in keys}, dict.fromkeys(keys), {}, {}, {}
        # For each cart that has been emptied, whether a take was the last to do so.
        self.were_sold: dict[str, bool] = {}
        # The carts that a merge emptied while they had a deadline, and those of them that a merge has filled again.
        self.merged_away, self.merged_back = set(), set()
        # For each line that `max` or `plain` has put behind the shopper's: her writes at the time, its quantity, and whether by `max`.
        self.behind = {}
        # The items that may be more than a plain sum in some cart. A take may leave such a line if a part of it has gone.
        self.may_have_caveats: set[str] = set()

    def items(self, key):
        return {f: sum(writes.values()) for f, writes in self.lines[key].items()}

    def pass_time(self, op, slack):
        """False if a deadline falls within the op."""
        for key, deadline in self.deadlines.items():
            if deadline and op["t0"] > deadline[1] + slack:
                self.ends[key] = "expiry"
                self.may_have_caveats |= self.lines[key].keys()
                self.lines[key], self.deadlines[key] = {}, None
            elif deadline and op["t1"] > deadline[0] - slack and key in op["does"]:
                return False
        return True

    def selected(self, key: str, read: float | None, chosen: list[str] | None, answer: dict[str, int]) -> dict[str, set]:
        """The writes that a take gets, if it has the context of that read, or has chosen those lines."""
        taken = {}
        for f, writes in self.lines[key].items():
            page = writes if read is None else self.seen[read].get(f, {})
            seen = writes.keys() & page.keys()
            left, shown = sum(writes[it] for it in seen), sum(page.values())
            has_one_behind = any((it, f) in self.behind for it in writes.keys() - seen)
            stays = has_one_behind or left > shown or left < shown and f in self.may_have_caveats and f not in answer
            if seen and not stays and (chosen is None or f in chosen):
                taken[f] = seen
        return taken

    def apply(self, op):
        """Gives what is wrong with the answer, if anything."""
        (word, key, *args), answer, name = op["does"], op["ans"], op["t0"]
        lines, had = self.lines[key], {k for k in self.lines if self.lines[k]}
        if word == "read":
            self.seen[name], deadline, shown = {f: dict(writes) for f, writes in lines.items()}, self.deadlines[key], answer.get("expires_at")
            if answer["items"] != self.items(key) or answer.get("values"):
                return "too little" if any(answer["items"].get(f, 0) < n for f, n in self.items(key).items()) else "too much", self.items(key)
            if bool(deadline) != bool(shown) or deadline and not deadline[0] - 0.05 < shown / 1000 < deadline[1] + 0.05:
                return "no deadline" if not shown else "a wrong deadline", deadline
            self.deadlines[key] = shown and (shown / 1000, shown / 1000)
            return None
        if op.get("id") in self.done:
            if word in ("add", "merge") and args[-1] and (deadline := self.deadlines[key]):  # a retry may lengthen a deadline, and no more
                self.deadlines[key] = deadline[0], max(deadline[1], op["t1"] + args[-1])
            return ("other lines for a take's retry", self.done[op["id"]]) if word == "take" and answer["items"] != self.done[op["id"]] else None
        taken = self.selected(key, *args, answer["items"]) if word == "take" else {}
        sold = self.done[op.get("id", name)] = {f: sum(lines[f][it] for it in writes) for f, writes in taken.items()}
        if word == "take" and answer["items"] != sold:
            return "too little" if any(answer["items"].get(f, 0) < n for f, n in sold.items()) else "too much", sold
        if word == "take":
            lines.update({f: {it: n for it, n in lines[f].items() if it not in writes} for f, writes in taken.items()})
        elif word == "clear":
            lines.clear()
        elif word == "add":
            lines.setdefault(args[0], {})[name] = args[1]
            if isinstance(answer, int) and answer != self.items(key)[args[0]]:
                return "a wrong answer to HINCRBY", self.items(key)
        elif word == "set":
            self.may_have_caveats |= {args[0]} if lines.get(args[0]) and args[1] else set()
            lines[args[0]] = {name: args[1]} if args[1] else {}
        elif word == "remove":
            lines[args[0]] = {it: n for it, n in lines.get(args[0], {}).items() if it not in self.seen[args[1]].get(args[0], ())}
            for it in (writes := lines[args[0]]):
                if (it, args[0]) in self.behind:
                    own, n, is_max = self.behind[it, args[0]]
                    has = sum(writes[w] for w in own if w in writes)
                    writes[it] = max(0, n - has) if is_max else 0 if has else n
        elif word == "rename":
            self.lines[key], self.deadlines[key], self.lines[args[0]] = {f: {name: n} for f, n in self.items(args[0]).items()}, self.deadlines[args[0]], {}
            self.merged_back |= {key} if args[0] in self.merged_back else set()
        elif word == "merge":
            for f, n in self.items(args[0]).items():
                if f in args[1].get("items", f):
                    has = self.items(key).get(f, 0)
                    brought = max(0, n - has) if "quantities" in args[1] else 0 if has and f in args[1].get("plain", ()) else n
                    self.may_have_caveats |= {f} if brought < n or f in args[1].get("plain", ()) else set()
                    if brought < n:
                        self.behind[name, f] = set(lines[f]), n, "quantities" in args[1]
                    lines.setdefault(f, {})[name] = brought
                    del self.lines[args[0]][f]
                    self.merged_back |= self.merged_away & {key}
            self.merged_away |= {args[0]} if self.deadlines[args[0]] and not self.lines[args[0]] else set()
        if word == "expire" or word in ("add", "merge") and any(args[2:]):
            self.deadlines[key] = args[-1] and (op["t0"] + args[-1], op["t1"] + args[-1])
        for k in self.lines:
            self.lines[k] = {f: writes for f, writes in self.lines[k].items() if writes}
            if not self.lines[k]:
                self.deadlines[k] = None
                self.ends.update({k: "delete"} if k in had else {})
                self.were_sold.update({k: word == "take"} if k in had else {})
