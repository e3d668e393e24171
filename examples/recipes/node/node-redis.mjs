// Edits carts with node-redis. Usage: node-redis.mjs HOST:PORT

import { randomUUID } from "node:crypto";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { ErrorReply, createCluster } from "redis";

async function connect(addresses) {
  const cluster = createCluster({
    rootNodes: addresses.map((address) => ({ url: `redis://${address}` })),
    defaults: {
      password: process.env.CARTWHEEL_TOKEN,
      // A connection that is silent for 4 s fails its commands, and the pings keep an idle one from being so.
      socket: { socketTimeout: 4000, connectTimeout: 1000, reconnectStrategy: false },
      pingInterval: 1000,
    },
  });
  return cluster.on("error", () => {}).connect();
}

let store = await connect([process.argv[2]]);

// For commands that are safe to repeat. node-redis sends none again, and a broken connection does not make it fetch the map.
async function insist(command) {
  const giveUp = Date.now() + 60_000; // well within the two minutes that an idempotency key is remembered
  for (let isBroken = false; ; isBroken = true) {
    try {
      if (isBroken) {
        const broken = store;
        store = await connect(broken.masters.map((node) => node.address));
        broken.destroy();
      }
      return await command();
    } catch (error) {
      const isFinal = error instanceof ErrorReply && !/^(UNCONFIRMED|CLUSTERDOWN)/.test(error.message);
      if (isFinal || Date.now() > giveUp) throw error;
      await sleep(200);
    }
  }
}

// Adds once, however often it is sent. Returns the line's quantity.
function add(cart, item, quantity) {
  const words = ["CART.ADD", cart, item, quantity, "ID", randomUUID()];
  return insist(() => store.sendCommand(cart, false, words));
}

const orders = {
  add,
  set: (cart, item, quantity) => insist(() => store.hSet(cart, item, quantity)),
  remove: (cart, item) => insist(() => store.hDel(cart, item)),
  clear: (cart) => insist(() => store.del(cart)),
};
for await (const line of createInterface({ input: process.stdin })) {
  const [order, cart, ...rest] = line.split(" ");
  await orders[order](cart, ...rest);
  const lines = Object.entries(await insist(() => store.hGetAll(cart))).map(([item, quantity]) => `${item}=${quantity}`);
  console.log(lines.sort().join(" "));
}
store.destroy();
