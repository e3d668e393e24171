"""Follows the change feed, and prints a reminder for each cart that has lain untouched for a while.

Usage: abandoned.py HTTP_HOST:PORT SECONDS STATE_FILE
"""

import json
import sqlite3
import sys
import time
from typing import Any
from urllib.error import HTTPError
from urllib.parse import quote
from urllib.request import urlopen

SCHEMA = """
create table if not exists waiting (cart text primary key, items text, since real);
create table if not exists place (id integer primary key, cursor text);
"""


def next_page(node: str, state: sqlite3.Connection) -> Any:
    place = state.execute("select cursor from place").fetchone()
    url = f"http://{node}/v1/changes" + (f"?cursor={place[0]}" if place else "")
    while True:
        try:
            with urlopen(url, timeout=30) as answer:
                return json.load(answer)
        except OSError as error:
            if isinstance(error, HTTPError) and error.code < 500:
                sys.exit(json.load(error)["detail"])
            print(f"will ask again: {error}", file=sys.stderr)
            time.sleep(1)


def note(page: Any, state: sqlite3.Connection) -> None:
    for change in page["changes"]:
        cart, items = change["cart"], ", ".join(f"{count} × {item}" for item, count in change["items"].items())
        if change["cause"] == "write" and items:
            # A state may come more than once, and must not start the wait again.
            state.execute("delete from waiting where cart = ? and items != ?", (cart, items))
            state.execute("insert or ignore into waiting values (?, ?, ?)", (cart, items, time.time()))
        else:
            state.execute("delete from waiting where cart = ?", (cart,))
    state.execute("replace into place values (0, ?)", (page["cursor"],))


def is_still_there(node: str, cart: str) -> bool:
    """The feed has only what its node can reach, and she may have bought elsewhere. A strict read fails rather than miss that."""
    try:
        with urlopen(f"http://{node}/v1/carts/{quote(cart, safe='')}?strict=true", timeout=30) as answer:
            return bool(json.load(answer)["items"])
    except OSError as error:
        print(f"will ask again: {error}", file=sys.stderr)
        return False


def remind(node: str, patience: float, state: sqlite3.Connection) -> None:
    for cart, items in state.execute("select cart, items from waiting where since < ?", (time.time() - patience,)).fetchall():
        if is_still_there(node, cart):
            state.execute("update waiting set since = null where cart = ?", (cart,))
            print(f"{cart} has left {items}", flush=True)


def follow(node: str, patience: float, state: sqlite3.Connection) -> None:
    state.executescript(SCHEMA)
    with state:
        note(next_page(node, state), state)
    print("Following the carts", flush=True)
    while True:
        page = next_page(node, state)
        # The cursor is saved with what it led to, so the job can be stopped at any time.
        with state:
            note(page, state)
            if page["caught_up"]:
                remind(node, patience, state)
        if page["caught_up"]:
            time.sleep(0.5)


if __name__ == "__main__":
    follow(sys.argv[1], float(sys.argv[2]), sqlite3.connect(sys.argv[3]))
