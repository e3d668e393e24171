"""A shopper's whole journey, once through each protocol. Every write has an idempotency key, so a resent form counts once."""

import json
from dataclasses import dataclass
from typing import Any
from urllib.error import HTTPError
from urllib.parse import quote
from urllib.request import Request, urlopen

from redis.backoff import ConstantBackoff
from redis.cluster import RedisCluster
from redis.connection import Connection
from redis.retry import Retry

LIFETIME = 30 * 24 * 3600


@dataclass
class Cart:
    degraded: bool
    context: str
    items: dict[str, int]


# The id, item and quantity of each line that a checkout got.
Sold = list[tuple[str, str, int]]


def pairs(flat: list[Any]) -> dict[str, Any]:
    return dict(zip(flat[::2], flat[1::2], strict=True))


def accept_stale_reads(connection: Connection) -> None:
    """A data center that is cut off then shows the wish list that it has, and not an error."""
    connection.on_connect()
    connection.send_command("CART.STALE", "ON")
    connection.read_response()


class OverRedis:
    def __init__(self, address: str) -> None:
        self.send = RedisCluster.from_url(
            f"redis://{address}",
            decode_responses=True,
            redis_connect_func=accept_stale_reads,
            # By default it fetches the map only at every fifth MOVED, and so would not know that a node is back.
            reinitialize_steps=1,
            # By default its pauses grow to a second, and outlast a stopped node's place in the map.
            retry=Retry(ConstantBackoff(0.1), 30),
        ).execute_command

    def read(self, cart: str) -> Cart:
        degraded, context, flat = self.send("CART.GET", cart)
        return Cart(bool(degraded), context, pairs(flat))

    def add(self, cart: str, item: str, key: str) -> None:
        self.send("CART.ADD", cart, item, 1, "ID", key, "EX", LIFETIME)

    def change(self, cart: str, item: str, quantity: int, context: str, key: str) -> None:
        self.send("CART.WRITE", cart, "CONTEXT", context, "ID", key, "SET", item, quantity)

    def log_in(self, cart: str, guest: str, key: str) -> None:
        self.send("CART.MERGE", cart, guest, "ID", key, "EX", LIFETIME)

    def buy(self, cart: str, item: str | None, context: str, key: str) -> Sold:
        chosen = ["ITEMS", 1, item] if item else []
        _, flat, ids, _ = self.send("CART.TAKE", cart, "ID", key, "CONTEXT", context, *chosen)
        return [(pairs(ids)[item], item, quantity) for item, quantity in pairs(flat).items()]

    def wishes(self, key: str) -> list[str]:
        return sorted(self.send("SMEMBERS", key))

    def wish(self, key: str, item: str, is_wished: bool) -> None:
        self.send("SADD" if is_wished else "SREM", key, item)


class OverHttp:
    def __init__(self, url: str) -> None:
        self.url = url

    def send(self, cart: str, path: str = "", body: dict[str, Any] | None = None, key: str | None = None) -> Any:
        data = None if body is None else json.dumps(body).encode()
        headers = {"Idempotency-Key": key} if key else {}
        try:
            with urlopen(Request(f"{self.url}/v1/carts/{quote(cart, safe='')}{path}", data, headers), timeout=12) as answer:
                return json.load(answer)
        except HTTPError as error:
            raise OSError(json.load(error)["detail"]) from error

    def read(self, cart: str) -> Cart:
        answer = self.send(cart)
        return Cart(answer["degraded"], answer["context"], answer["items"])

    def add(self, cart: str, item: str, key: str) -> None:
        self.send(cart, "", {"changes": [{"op": "add", "item": item, "quantity": 1}], "expires_in": LIFETIME}, key)

    def change(self, cart: str, item: str, quantity: int, context: str, key: str) -> None:
        self.send(cart, "", {"context": context, "changes": [{"op": "set", "item": item, "quantity": quantity}]}, key)

    def log_in(self, cart: str, guest: str, key: str) -> None:
        self.send(cart, f"/merge-from/{quote(guest, safe='')}", {"expires_in": LIFETIME}, key)

    def buy(self, cart: str, item: str | None, context: str, key: str) -> Sold:
        answer = self.send(cart, "/take", {"context": context, "items": [item] if item else None}, key)
        return [(answer["ids"][item], item, quantity) for item, quantity in answer["items"].items()]

    def wishes(self, key: str) -> list[str]:
        return sorted(member["text"] for member in self.send(key).get("set", []))

    def wish(self, key: str, item: str, is_wished: bool) -> None:
        change = {"op": "add_member" if is_wished else "remove_member", "value": {"text": item}}
        self.send(key, "", {"context": self.read(key).context, "changes": [change]})
