"""Reading a cluster's members and their metrics."""

import json
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

_direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def ask(address, path, method="GET"):
    with _direct.open(urllib.request.Request(f"http://{address}{path}", method=method), timeout=4) as answer:
        return answer.read().decode()


def members(address):
    """Each member's name and HTTP address, as one node knows them."""
    status = json.loads(ask(address, "/v1/admin/status"))
    return {member["name"]: member["http_addr"] for member in status["members"]}


def metrics(address):
    """A node's metrics without `cartwheel_`, summed over most labels. None if it is silent."""
    try:
        page = ask(address, "/metrics")
    except OSError:
        return None
    values = Counter()
    for line in page.splitlines():
        if not line.startswith("#"):
            series, value = line.rsplit(" ", 1)
            name, _, labels = series.removeprefix("cartwheel_").partition("{")
            values[name] += float(value)
            if labels.startswith('traffic="'):
                values[name + ":" + labels.split('"')[1]] += float(value)
            elif labels.startswith('kind="read",le='):
                values["reads_within:" + labels.split('"')[3]] += float(value)
    return values


def metrics_of_all(addresses):
    with ThreadPoolExecutor(32) as pool:
        return list(pool.map(metrics, addresses))


def wait_until(holds, addresses, limit):
    """Seconds until each of the nodes' metrics has been seen to pass. Asking takes time too, so it errs high."""
    start = time.monotonic()
    while addresses := [at for at, now in zip(addresses, metrics_of_all(addresses)) if not (now and holds(now))]:
        if time.monotonic() - start > limit:
            raise SystemExit(f"after {limit} s, still waiting for {len(addresses)} nodes, such as {addresses[0]}")
        time.sleep(0.3)
    return time.monotonic() - start
