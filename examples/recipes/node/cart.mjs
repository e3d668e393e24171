// Edits carts with ioredis. Usage: cart.mjs HOST:PORT

import { randomUUID } from "node:crypto";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster, Command } from "ioredis";

// Sends one of Cartwheel's own commands to its key's owner. ioredis does not know where their keys are, and would choose any node.
function send(store, name, key, ...words) {
  const command = new Command(name, [key, ...words], { replyEncoding: "utf8" });
  command.getKeys = () => [key];
  return store.sendCommand(command);
}

// Adds once, however often it is sent. Returns the line's quantity.
async function add(store, cart, item, quantity) {
  const key = randomUUID();
  const giveUp = Date.now() + 60_000; // well within the two minutes that a key is remembered
  for (;;) {
    try {
      return await send(store, "CART.ADD", cart, item, quantity, "ID", key);
    } catch (error) {
      const isFinal = error.name === "ReplyError" && !error.message.startsWith("UNCONFIRMED");
      if (isFinal || Date.now() > giveUp) throw error;
      await sleep(200);
    }
  }
}

// With no timeout, a command to a machine that has lost power waits until other traffic brings a new map.
const redisOptions = { password: process.env.CARTWHEEL_TOKEN, socketTimeout: 4000 };
const store = new Cluster([process.argv[2]], { redisOptions });
const orders = {
  add: (...words) => add(store, ...words),
  set: (cart, item, quantity) => store.hset(cart, item, quantity),
  remove: (cart, item) => store.hdel(cart, item),
  clear: (cart) => store.del(cart),
};
for await (const line of createInterface({ input: process.stdin })) {
  const [order, cart, ...rest] = line.split(" ");
  await orders[order](cart, ...rest);
  const lines = Object.entries(await store.hgetall(cart)).map(([item, quantity]) => `${item}=${quantity}`);
  console.log(lines.sort().join(" "));
}
store.disconnect();
