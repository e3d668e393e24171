"""Runs the clients under faults, and leaves the record in a folder."""
import asyncio
import json
import multiprocessing
import time
from urllib.parse import quote

import clients
import wire
from faults import Cluster
from lib.rig import SITES, change, check, parallel
from wire import now

SPARE_ADDRESSES, BATCH = 2, 100


def when(event, work, *args):
    """Forks now, while this process has no threads."""
    process = multiprocessing.get_context("fork").Process(target=lambda: event.wait(600) and work(*args), daemon=True)
    process.start()
    return process


def insist(node, *request):
    for _ in range(20):
        status, answer = node.call(*request)
        if status == 200:
            return answer
        time.sleep(0.5)
    raise RuntimeError(f"{request[:2]} gave {status} {answer}")


def write_stable_key(node, number):
    """One for the scans to find, or one that is deleted before they begin."""
    path = f"/v1/carts/stable{number}"
    insist(node, "POST", path, change("add", item="a", quantity=1), {"Idempotency-Key": str(number)})
    if number >= clients.STABLE:
        insist(node, "POST", path, change("clear", insist(node, "GET", path + "?strict=true")["context"]))


def differing_copies(nodes, keys):
    """Those that still differ after a minute."""
    for _ in range(12):
        copies = parallel(lambda key: insist(nodes[hash(key) % len(nodes)], "GET", f"/v1/admin/replicas/carts/{quote(key)}"), keys)
        if not (keys := {key: it for key, it in zip(keys, copies) if not it["agree"]}):
            break
        time.sleep(5)
    return keys


def last_states(node, keys):
    batches = parallel(lambda at: insist(node, "POST", "/v1/batch/read?r=3&strict=true", {"carts": keys[at:at + BATCH]})["carts"], range(0, len(keys), BATCH), 4)
    return {key: {k: v for k, v in cart.items() if k != "context"} for key, cart in zip(keys, (cart for batch in batches for cart in batch))}


def record(options, out):
    addresses = [(dc, 1 + n) for dc in SITES[:3 + (options.mode == "datacenters")] for n in range(options.nodes // 3 + SPARE_ADDRESSES)]
    names, offered = [f"{dc}-{index}" for dc, index in addresses], multiprocessing.RawArray("b", len(addresses))
    serving = lambda: [name for name, is_there in zip(names, offered) if is_there]
    go, begun, over, drain = (multiprocessing.Event() for _ in range(4))
    workers = [when(begun, clients.work, n, options.seed, out, serving, over, clients.crowd(options.stories, options.crowd / 2)) for n in range(2)]
    follower = when(go, begun.set) if options.no_feed else when(go, clients.follow, options.seed, out, serving, begun, drain)
    with Cluster(out, offered, addresses, options) as cluster:
        parallel(lambda number: write_stable_key(cluster.nodes[number % options.nodes], number), range(clients.STABLE + clients.DELETED))
        cluster.settle()
        go.set()
        check(begun.wait(120), "the feed did not begin")
        began = now()
        time.sleep(4)
        # Data centers change until there are three again.
        while len(cluster.rounds) < 2 or now() < began + options.seconds or len(cluster.nodes) > options.nodes:
            cluster.one_round()
        over.set()
        [worker.join(600) for worker in workers]
        check(all(worker.exitcode == 0 for worker in workers), "the clients did not end well")
        for _ in range(2):
            time.sleep(1)
            cluster.wait_until_settled()
        keys = [key for path in out.glob("episodes*") for line in open(path) for key in json.loads(line)["keys"]]
        end = {"began": began, "nodes": names, "differing": differing_copies(cluster.nodes, keys), "ended": now(), "final": last_states(cluster.nodes[0], keys),
               "dbsize": asyncio.run(wire.redis(lambda: cluster.nodes[0].label, "DBSIZE", timeout=120))["ans"]}
        time.sleep(1.5)
        drain.set()
        follower.join(240)
        check(follower.exitcode == 0, "the feed's readers did not end well")
        (out / "end").write_text(json.dumps(end | {"spans": cluster.spans, "rounds": cluster.rounds, "turns_lost": cluster.turns_lost}))
