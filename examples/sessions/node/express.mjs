// An Express shop whose sessions are kept by connect-redis, and a browser for each shopper.
import { once } from "node:events";
import { createInterface } from "node:readline";
import { RedisStore } from "connect-redis";
import express from "express";
import session from "express-session";
import { createClient } from "redis";

const client = await createClient({ url: `redis://${process.argv[2]}` }).on("error", () => {}).connect();
const store = new RedisStore({ client });
const shop = express().use(session({ store, secret: "test", resave: false, saveUninitialized: false }));
shop.get("/save/:item/:seconds", (request, response, next) => {
  request.session.cart = [...(request.session.cart ?? []), request.params.item];
  request.session.cookie.maxAge = 1000 * request.params.seconds;
  request.session.save((error) => (error ? next(error) : response.send(request.session.cart.join(" "))));
});
shop.get("/load", (request, response) => response.send((request.session.cart ?? []).join(" ")));
shop.get("/end", (request, response, next) => request.session.destroy((error) => (error ? next(error) : response.end())));
shop.get("/count", async (_, response) => response.send(String(await store.length())));
const server = shop.listen(0, "127.0.0.1");
await once(server, "listening");

// A cookie is kept after its expiry, so that only the store can end a session.
const cookies = new Map();
for await (const line of createInterface({ input: process.stdin })) {
  const [order, name, ...rest] = line.split(" ");
  const url = `http://127.0.0.1:${server.address().port}/${[order, ...rest].join("/")}`;
  const response = await fetch(url, { headers: { cookie: cookies.get(name) ?? "" } });
  response.headers.getSetCookie().forEach((cookie) => cookies.set(name, cookie.split(";")[0]));
  const text = await response.text();
  console.log(response.ok ? text : `error: ${response.status}`);
}
process.exit();
