// A ws server with every kind of state that a program cannot declare. Each message is an expression,
// and the reply is its value as JSON. The argument has the adapter's options, as JSON.

import { createCipheriv, randomUUID } from "node:crypto";
import fs from "node:fs";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import { isRecovered, serveWebSockets } from "splice-sdk/ws";
import { WebSocketServer } from "ws";

const state = { count: 0, bytes: new Uint8Array(1), date: new Date(0), rules: Object.freeze({}) };
const server = createServer();
const sockets = new WebSocketServer({ server });
const counts = { interval: 0, loop: 0, timeout: 0, connection: 0 };

const interval = setInterval(() => ++counts.interval === 3 && clearInterval(interval), 5);
const loop = (async () => {
  for (; counts.loop < 3; counts.loop++) await sleep(5);
})();
const timeout = sleep(1).then(() => {
  for (const client of sockets.clients) client.send("started");
  counts.timeout++;
  state.bytes[0]++;
  state.date.setTime(state.date.getTime() + 1);
});
const tick = new Promise((resolve) => setInterval(resolve, 50));
const job = {};
job.promise = new Promise((resolve) => Object.assign(job, { resolve }));

const scope = {
  state,
  counts,
  job,
  fs,
  sleep,
  isRecovered,
  started: Promise.all([loop, timeout, tick]),
  key: randomUUID(),
  table: new Map(Array.from({ length: 300_000 }, (_, index) => [index, { price: 1 }])),
  cipher: createCipheriv("aes-128-ctr", Buffer.alloc(16), Buffer.alloc(16)),
  proxy: new Proxy({ score: 0 }, {}),
};

sockets.on("connection", async (socket) => {
  counts.connection++;
  console.log("the connection listener has run");
  const local = { messageCount: 0, socket };
  socket.on("message", async (data, isBinary) => {
    if (isBinary) return socket.send(data);
    local.messageCount++;
    const evaluate = new Function("scope", "local", `with (scope) with (local) return ${data}`);
    socket.send(JSON.stringify((await evaluate(scope, local)) ?? null));
  });
  await tick;
});

await serveWebSockets(sockets, {
  ...JSON.parse(process.argv[2] ?? "{}"),
  state,
  handleActivate: (context, instance) => void Object.assign(scope, { context, instance }),
});
process.exit();
