"""A tiny shop with one cart, a wish list and a front in each data center, on stock redis-py.

Usage: shop.py LISTEN_HOST:PORT DC=REDIS_HOST:PORT...
"""

import sys
import uuid
from html import escape
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from string import Template
from urllib.parse import parse_qsl

from redis.backoff import ConstantBackoff
from redis.cluster import RedisCluster
from redis.connection import Connection
from redis.exceptions import RedisClusterException, RedisError
from redis.retry import Retry

CART = "shop:alice"
WISHES = "shop:alice:wishes"
SHELF = ["mug", "teapot", "tea", "biscuits"]
PAGE = Template(Path(__file__).with_name("page.html").read_text())


def button(label, **fields):
    # The idempotency key is made with the page, so a double click or a resent form counts once.
    fields["id"] = uuid.uuid4().hex
    inputs = "".join(f'<input type="hidden" name="{k}" value="{escape(str(v))}">' for k, v in fields.items())
    return f'<form method="post">{inputs}<button>{label}</button></form>'


def show(dc):
    degraded, context, flat = stores[dc].execute_command("CART.GET", CART)
    # The context goes into the page too: a button takes out what the shopper saw, and nothing newer.
    lines = [
        f"<li><span>{quantity} × {escape(item)}</span>"
        + button("One fewer", op="SET", item=item, quantity=quantity - 1, context=context)
        + button("Remove", op="REMOVE", item=item, context=context)
        for item, quantity in zip(flat[::2], flat[1::2])
    ]
    wishes = [
        f"<li><span>♥ {escape(item)}</span>" + button("Forget", op="SREM", item=item)
        for item in sorted(stores[dc].smembers(WISHES))
    ]
    shelf = [
        f"<li><span>{item}</span>" + button("Add", op="ADD", item=item, quantity=1) + button("Wish", op="SADD", item=item)
        for item in SHELF
    ]
    return PAGE.substitute(
        dc=dc,
        fronts=" ".join(f'<a href="/{name}">{name}</a>' for name in stores),
        notice="<aside>This data center is cut off. Shop on: nothing will be lost.</aside>" if degraded else "",
        shelf="".join(shelf),
        wishes="".join(wishes) or "<li>Nothing yet.",
        cart="".join(lines) or "<li>Nothing yet.",
    )


def change(dc, form):
    if form["op"] in ("SADD", "SREM"):
        stores[dc].execute_command(form["op"], WISHES, form["item"])
        return
    options = ["ID", form["id"]] + (["CONTEXT", form["context"]] if "context" in form else [])
    words = [form[name] for name in ("op", "item", "quantity") if name in form]
    stores[dc].execute_command("CART.WRITE", CART, *options, *words)


def accept_stale_reads(connection: Connection) -> None:
    """A data center that is cut off then shows the wish list that it has, and not an error."""
    connection.on_connect()
    connection.send_command("CART.STALE", "ON")
    connection.read_response()


class Front(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.serve(lambda dc: self.answer(200, show(dc)))

    def do_POST(self):
        def post(dc):
            change(dc, dict(parse_qsl(self.rfile.read(int(self.headers["Content-Length"])).decode())))
            self.answer(303, "", Location=self.path)

        self.serve(post)

    def serve(self, action):
        if self.path[1:] not in stores:
            return self.answer(303, "", Location="/" + next(iter(stores)))
        try:
            action(self.path[1:])
        except (RedisError, RedisClusterException) as error:
            self.answer(503, f"<p>{escape(str(error))}<p>Reload to try again.")

    def answer(self, status, page, **headers):
        body = page.encode()
        self.send_response(status)
        for name, value in {"Content-Type": "text/html; charset=utf-8", "Content-Length": len(body), **headers}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


if __name__ == "__main__":
    fronts = (word.split("=") for word in sys.argv[2:])
    stores = {
        dc: RedisCluster.from_url(
            f"redis://{address}",
            decode_responses=True,
            redis_connect_func=accept_stale_reads,
            # By default it fetches the map only at every fifth MOVED, and so would not know that a node is back.
            reinitialize_steps=1,
            # By default its pauses grow to a second, and outlast a stopped node's place in the map.
            retry=Retry(ConstantBackoff(0.1), 30),
        )
        for dc, address in fronts
    }
    host, port = sys.argv[1].rsplit(":", 1)
    server = ThreadingHTTPServer((host, int(port)), Front)
    print(*(f"http://{host}:{server.server_port}/{dc}" for dc in stores), sep="\n", flush=True)
    server.serve_forever()
