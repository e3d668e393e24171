"""Runs the built program as a black box: real processes in a private network namespace."""
import base64
import http.client
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BINARY = os.path.abspath(os.environ.get("CARTWHEEL", "target/release/cartwheel"))
DCS = ("east", "central", "west")
# The last has addresses, but is in no cluster file.
SITES = (*DCS, "north")
# Round trips in ms.
REGIONAL = {("east", "central"): 12, ("central", "west"): 20, ("east", "west"): 28}


def check(holds, otherwise):
    if not holds:
        sys.exit(otherwise)


def wait_for(what, holds, seconds=120):
    deadline = time.monotonic() + seconds
    while not holds():
        check(time.monotonic() < deadline, f"not within {seconds} s: {what}")
        time.sleep(0.2)


def parallel(work, inputs, threads=16):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, inputs))


def nft(script):
    return subprocess.run(["nft", "-j", script], check=True, capture_output=True).stdout


class Node:
    def __init__(self, cluster, dc, index):
        self.cluster, self.dc, self.name = cluster, dc, f"{dc}-{index}"
        self.ip = f"127.0.{SITES.index(dc) + 1}.{index}"
        self.disk = cluster.root / self.name
        self.process = None

    def environment(self):
        """Variables of this node's own. Threads start nodes at once, so they cannot go through those of this process."""
        return {}

    def start(self, config="cluster.toml", http_ip=None, variables=None):
        seeds = [arg for dc in (1, 2, 3) for arg in ("--seed", f"127.0.{dc}.1:7000")]
        links = [{"to": far, "delay_ms": ms / 2, "jitter_ms": 1, "loss": 0.001}
                 for pair, ms in self.cluster.links.items() for near, far in (pair, pair[::-1]) if near == self.dc]
        shaping = ["--allow-faults", "--links", json.dumps(links)] if links else []
        with open(f"{self.disk}.log", "ab") as log:
            self.process = subprocess.Popen(
                [BINARY, "node", "--cluster", self.cluster.root / config, "--name", self.name,
                 "--dc", self.dc, "--data-dir", self.disk, "--peer-addr", f"{self.ip}:7000",
                 "--http-addr", f"{http_ip or self.ip}:8000", "--redis-addr", f"{self.ip}:6379", *seeds, *shaping],
                stdout=log, stderr=log, env=os.environ | self.environment() | (variables or {}))

    def kill(self):
        self.process.kill()
        self.process.wait()

    def running(self):
        return self.process is not None and self.process.poll() is None

    def call(self, method, path, body=None, headers=None, timeout=10):
        """Returns (status, parsed body); status 0 when no answer came."""
        connection = http.client.HTTPConnection(self.ip, 8000, timeout=timeout)
        headers = dict(headers or {})
        if isinstance(body, dict):
            body, headers["Content-Type"] = json.dumps(body), "application/json"
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            data = response.read()
            return response.status, json.loads(data) if data.startswith(b"{") else data
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def must(self, method, path, body=None, headers=None):
        status, answer = self.call(method, path, body, headers)
        check(status == 200, f"{self.name}: {method} {path} gave {status} {answer}")
        return answer

    def cart(self, key):
        return self.must("GET", f"/v1/carts/{key}")

    def add(self, key, item, quantity=1):
        return self.must("POST", f"/v1/carts/{key}", change("add", item=item, quantity=quantity))

    def edit(self, key, op, context, **fields):
        return self.must("POST", f"/v1/carts/{key}", change(op, context, **fields))

    def get(self, key):
        answer = self.must("GET", f"/v1/objects/{key}")
        return {base64.b64decode(v["value"]) for v in answer["versions"]}, answer["context"]

    def put(self, key, value, context=None):
        return self.must("PUT", f"/v1/objects/{key}", value, context and {"Cartwheel-Context": context})

    def copies(self, key):
        return {r["node"]: r["items"] for r in self.must("GET", f"/v1/admin/replicas/carts/{key}")["replicas"]}


def change(op, context=None, **fields):
    return {"changes": [{"op": op, **fields}]} | ({"context": context} if context else {})


class Cluster:
    def __init__(self, per_dc=3, links=None, init_flags=()):
        self.per_dc, self.links, self.init_flags = per_dc, links or {}, init_flags
        self.nodes, self.loads = [], []

    def __enter__(self):
        check(os.access(BINARY, os.X_OK), "no binary: run cargo build --release")
        check(shutil.which("nft"), "install nftables")
        if "RIG_NAMESPACE" not in os.environ:
            os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], os.environ | {"RIG_NAMESPACE": "1"})
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        nft("add table ip rig; add chain ip rig cuts { type filter hook input priority 0; }")
        self.root = Path(tempfile.mkdtemp(prefix="cartwheel-recorder-"))
        self.init("cluster.toml")
        try:
            for dc in DCS * self.per_dc:
                self.join(dc)
            self.settle()
        except BaseException:
            self.__exit__(True)
            raise
        return self

    def __exit__(self, failed, *_):
        for process in self.loads + [node.process for node in self.up()]:
            process.kill()
            process.wait()
        if failed:
            print("logs are in", self.root, file=sys.stderr)
        else:
            shutil.rmtree(self.root)

    def init(self, config):
        subprocess.run([BINARY, "init", "--datacenters", ",".join(DCS), *self.init_flags, self.root / config],
                       check=True, stdout=subprocess.DEVNULL)

    def join(self, dc):
        self.nodes.append(node := Node(self, dc, 1 + sum(n.dc == dc for n in self.nodes)))
        node.start()
        return node

    def up(self, dc=None):
        return [n for n in self.nodes if n.running() and dc in (None, n.dc)]

    def named(self, name):
        return next(n for n in self.nodes if n.name == name)

    def settle(self, seconds=120):
        def settled(node):
            status, answer = node.call("GET", "/v1/admin/status")
            return status == 200 and answer["settled"] and (
                {m["name"] for m in answer["members"] if m["reachable"]} == {n.name for n in self.up()})
        wait_for("every node settled", lambda: all(map(settled, self.up())), seconds)

    def cut(self, dc, both_ways=True):
        inside = SITES.index(dc) + 1
        for outside in {1, 2, 3, 4} - {inside}:
            for a, b in [(inside, outside), (outside, inside)][:1 + both_ways]:
                nft(f"add rule ip rig cuts ip saddr 127.0.{a}.0/24 ip daddr 127.0.{b}.0/24 drop")

    def heal(self):
        nft("flush chain ip rig cuts")

    def load(self, *flags):
        """Starts `cartwheel bench`, as a client that takes its replies in order."""
        with open(self.root / f"load{len(self.loads)}.log", "wb") as log:
            self.loads.append(subprocess.Popen(
                [BINARY, "bench", "--addr", f"{self.nodes[0].ip}:8000", "--driver", "pipelined", *map(str, flags)],
                stdout=log, stderr=log))
        return self.loads[-1]
