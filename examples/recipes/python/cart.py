"""Edits carts with redis-py. Usage: cart.py HOST:PORT"""

import os
import sys
import time
import uuid

from redis.cluster import RedisCluster
from redis.exceptions import ConnectionError, RedisClusterException, ResponseError, TimeoutError


def add(store, cart, item, quantity):
    """Adds once, however often it is sent. Returns the line's quantity."""
    key = uuid.uuid4().hex
    give_up = time.monotonic() + 60  # well within the two minutes that a key is remembered
    while True:
        try:
            return store.execute_command("CART.ADD", cart, item, quantity, "ID", key)
        except (ConnectionError, TimeoutError, RedisClusterException, ResponseError) as error:
            is_final = isinstance(error, ResponseError) and not str(error).startswith("UNCONFIRMED")
            if is_final or time.monotonic() > give_up:
                raise
            time.sleep(0.2)


if __name__ == "__main__":
    host, port = sys.argv[1].rsplit(":", 1)
    token = os.environ.get("CARTWHEEL_TOKEN")
    # By default it fetches the map only at every fifth MOVED, and so is slow to find a new node.
    store = RedisCluster(host, int(port), password=token, decode_responses=True, reinitialize_steps=1)
    for line in sys.stdin:
        match line.split():
            case ["add", cart, item, quantity]:
                add(store, cart, item, quantity)
            case ["set", cart, item, quantity]:
                store.hset(cart, item, quantity)
            case ["remove", cart, item]:
                store.hdel(cart, item)
            case ["clear", cart]:
                store.delete(cart)
            case _:
                sys.exit(f"not an order: {line}")
        print(*sorted(f"{item}={quantity}" for item, quantity in store.hgetall(cart).items()), flush=True)
