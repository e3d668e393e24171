"""Fails over between data centers with redis-py. Usage: multidb.py HOST:PORT... (a Redis address in each, the nearest first)

It reads commands from its input, and prints each reply.
"""

import asyncio
import sys
from typing import Any

from redis.asyncio.multidb.healthcheck import AbstractHealthCheck
from redis.cluster import RedisCluster
from redis.exceptions import RedisError
from redis.multidb.client import MultiDBClient
from redis.multidb.config import DatabaseConfig, InitialHealthCheck, MultiDbConfig
from redis.multidb.exception import TemporaryUnavailableException


class ReadsAreFresh(AbstractHealthCheck):
    """A data center that is cut off answers PING. This passes it only if no other is in reach and better."""

    def __init__(self) -> None:
        super().__init__(health_check_probes=1, health_check_timeout=1.5)
        self.fresh_until: dict[int, float] = {}

    async def check_health(self, database: Any, hc_client: Any) -> bool:
        await hc_client.initialize()
        info = await hc_client.cluster_info(target_nodes=hc_client.get_random_node())
        now = asyncio.get_running_loop().time()
        if info["cluster_reads"] == "ok":
            self.fresh_until[id(database)] = now + 2
            return True
        self.fresh_until.pop(id(database), None)
        return info["cluster_state"] == "ok" and all(until < now for until in self.fresh_until.values())


def connect(addresses: list[str]) -> MultiDBClient:
    settings = {"decode_responses": True, "reinitialize_steps": 1}
    databases = [
        DatabaseConfig(from_url=f"redis://{address}", weight=1 / place, client_kwargs=dict(settings), grace_period=1)
        for place, address in enumerate(addresses, start=1)
    ]
    config = MultiDbConfig(
        databases_config=databases,
        client_class=RedisCluster,
        health_checks=[ReadsAreFresh()],
        health_check_interval=0.5,
        initial_health_check_policy=InitialHealthCheck.ONE_AVAILABLE,
        auto_fallback_interval=10,
    )
    return MultiDBClient(config)


if __name__ == "__main__":
    store = connect(sys.argv[1:])
    for line in sys.stdin:
        try:
            print(store.execute_command(*line.split()), flush=True)
        except (RedisError, TemporaryUnavailableException) as error:
            print(f"error: {error}", flush=True)
