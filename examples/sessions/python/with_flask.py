"""A Flask shop whose sessions are kept by Flask-Session, and a browser for each shopper."""
import sys

from flask import Flask, session
from flask_session import Session
from redis import Redis

shop = Flask(__name__)
shop.config.update(
    SESSION_TYPE="redis", SESSION_REDIS=Redis.from_url(f"redis://{sys.argv[1]}"), SESSION_REFRESH_EACH_REQUEST=False
)
Session(shop)


@shop.get("/save/<item>/<int:seconds>")
def save(item, seconds):
    shop.permanent_session_lifetime = seconds
    session["cart"] = [*session.get("cart", []), item]
    return load()


@shop.get("/load")
def load():
    return " ".join(session.get("cart", []))


@shop.get("/end")
def end():
    session.clear()
    return ""


# A cookie is kept after its expiry, so that only the store can end a session.
browser, cookies = shop.test_client(use_cookies=False), {}
for line in sys.stdin:
    order, name, *rest = line.split()
    try:
        response = browser.get("/".join(["", order, *rest]), headers={"Cookie": cookies.get(name, "")})
    except Exception as error:
        print(f"error: {error!r}", flush=True)
        continue
    if order == "save" and response.status_code == 200:
        cookies[name] = response.headers["Set-Cookie"].split(";")[0]
    print(response.text if response.status_code == 200 else f"error: {response.status}", flush=True)
