"""A tiny shop with one shopper, and a front in each data center.

Usage: shop.py LISTEN_HOST:PORT DC=REDIS_HOST:PORT... or DC=http://HOST:PORT...
"""

import sys
import uuid
from html import escape
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from string import Template
from urllib.parse import parse_qsl

from redis.exceptions import RedisClusterException, RedisError
from stores import OverHttp, OverRedis

CART = "shop:alice"
GUEST = "shop:guest"
WISHES = "shop:alice:wishes"
SHELF = ["mug", "teapot", "tea", "biscuits"]
PAGE = Template(Path(__file__).with_name("page.html").read_text())
# The item and quantity that each checkout got, by the id of the line. Both sides of a split can sell one line.
orders: dict[str, dict[str, tuple[str, int]]] = {}


def button(label, **fields):
    # The idempotency key is made with the page, so a double click or a resent form counts once.
    fields["id"] = uuid.uuid4().hex
    inputs = "".join(f'<input type="hidden" name="{k}" value="{escape(str(v))}">' for k, v in fields.items())
    return f'<form method="post">{inputs}<button>{label}</button></form>'


def describe(sales: list[tuple[str, int]]) -> str:
    """Sales with one id share at least one unit. Each may also have adds that the others lack, so only the shopper knows the total."""
    (item, most), *others = sorted(sales, reverse=True)
    in_doubt = sum(quantity - 1 for _, quantity in others)
    return f"{escape(item)}: {most} ordered" + (f", and up to {in_doubt} more for you to confirm" if in_doubt > 0 else "")


def show(dc):
    cart, guest = stores[dc].read(CART), stores[dc].read(GUEST)
    # The context goes into the page too: a button takes out or buys what the shopper saw, and nothing newer.
    lines = [
        f"<li><span>{quantity} × {escape(item)}</span>"
        + button("One fewer", op="change", item=item, quantity=quantity - 1, context=cart.context)
        + button("Remove", op="change", item=item, quantity=0, context=cart.context)
        + button("Buy", op="buy", item=item, context=cart.context)
        for item, quantity in cart.items.items()
    ]
    if lines:
        lines.append("<li>" + button("Buy all", op="buy", context=cart.context))
    brought = [f"<li>{escape(item)} ({quantity})" for item, quantity in guest.items.items()]
    if brought:
        brought.append("<li>" + button("Log in", op="log-in"))
    wishes = [
        f"<li><span>♥ {escape(item)}</span>" + button("Forget", op="forget", item=item) for item in stores[dc].wishes(WISHES)
    ]
    shelf = [
        f"<li><span>{item}</span>"
        + button("Add", op="add", item=item)
        + button("Add as a guest", op="add-as-guest", item=item)
        + button("Wish", op="wish", item=item)
        for item in SHELF
    ]
    return PAGE.substitute(
        dc=dc,
        fronts=" ".join(f'<a href="/{name}">{name}</a>' for name in stores),
        notice="<aside>This data center is cut off. Shop on: nothing will be lost.</aside>" if cart.degraded else "",
        shelf="".join(shelf),
        wishes="".join(wishes) or "<li>Nothing yet.",
        cart="".join(lines) or "<li>Nothing yet.",
        guest="".join(brought) or "<li>Nothing.",
        orders="".join("<li>" + describe(list(sales.values())) for sales in list(orders.values()) if sales) or "<li>None yet.",
    )


def change(dc, form):
    store, item, key = stores[dc], form.get("item"), form["id"]
    match form["op"]:
        case "add" | "add-as-guest" as op:
            store.add(CART if op == "add" else GUEST, item, key)
        case "change":
            store.change(CART, item, int(form["quantity"]), form["context"], key)
        case "log-in":
            store.log_in(CART, GUEST, key)
        case "buy":
            for line, item, quantity in store.buy(CART, item, form["context"], key):
                sales = orders.setdefault(line, {})
                sales[key] = max(sales.get(key, ()), (item, quantity))
        case op:
            store.wish(WISHES, item, op == "wish")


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
        except (RedisError, RedisClusterException, OSError) as error:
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
    stores = {dc: OverHttp(address) if "://" in address else OverRedis(address) for dc, address in fronts}
    host, port = sys.argv[1].rsplit(":", 1)
    server = ThreadingHTTPServer((host, int(port)), Front)
    print(*(f"http://{host}:{server.server_port}/{dc}" for dc in stores), sep="\n", flush=True)
    server.serve_forever()
