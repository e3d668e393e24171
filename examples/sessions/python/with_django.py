"""Django's sessions, in the cache that django-redis provides."""
import sys

import django
from django.conf import settings

settings.configure(
    SECRET_KEY="test",
    CACHES={"default": {"BACKEND": "django_redis.cache.RedisCache", "LOCATION": f"redis://{sys.argv[1]}/0"}},
)
django.setup()

from django.contrib.sessions.backends.cache import SessionStore  # noqa: E402
from django.core.cache import cache  # noqa: E402

cookies = {}


def obey(order, name=None, item=None, seconds=None):
    session = SessionStore(cookies.get(name))
    if order == "count":
        return sum(1 for _ in cache.iter_keys("django.contrib.sessions.cache*"))
    if order == "save":
        session["cart"] = [*session.get("cart", []), item]
        session.set_expiry(int(seconds))
        session.save()
        cookies[name] = session.session_key
    elif order == "end":
        session.flush()
    return " ".join(session.get("cart", []))


for line in sys.stdin:
    try:
        print(obey(*line.split()), flush=True)
    except Exception as error:
        print(f"error: {error!r}", flush=True)
