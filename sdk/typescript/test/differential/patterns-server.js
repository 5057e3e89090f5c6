// Common ways to keep state and to relay a feed on ws. The argument selects one.

import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { EventEmitter, on } from "node:events";
import { createServer } from "node:http";
import { connect } from "node:net";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Worker } from "node:worker_threads";

import { timeout as startPackageTimer } from "lib0/eventloop";
import { createClient } from "redis";
import { isRecovered, serveWebSockets } from "splice-sdk/ws";
import { WebSocketServer } from "ws";
import * as Y from "yjs";

class Tally {
  #total = 0;
  addOne = () => ++this.#total;
}

class Session {
  messageCount = 0;

  constructor(socket) {
    socket.on("message", () => socket.send(`${++this.messageCount}`));
  }
}

function createCounter() {
  let value = 0;
  return () => ++value;
}

const pattern = process.argv[2];
const redisUrl = new URL(process.env.REDIS_URL);
const usesRedis = ["closure-id", "queue", "rebuilt"].includes(pattern);
const redis = usesRedis && (await createClient({ url: redisUrl.href }).connect());
const processId = randomUUID();
const server = createServer();
const sockets = new WebSocketServer({ server });
const state = { games: new Map() };
const rooms = new Map();
const bus = new EventEmitter();
const tally = new Tally();
const getNextId = createCounter();
const sharedText = new Y.Doc().getText();
let requestCount = 0;

const reply = (socket, getText) => socket.on("message", () => socket.send(`${getText()}`));

function broadcast(text) {
  for (const socket of sockets.clients) socket.send(text);
}

function joinRoom(socket, name) {
  rooms.set(name, (rooms.get(name) ?? new Set()).add(socket));
}

const listeners = {
  "closure-counter"(socket) {
    let count = 0;
    socket.on("message", () => socket.send(`${++count}`));
  },
  "closure-array"(socket) {
    const lines = [];
    reply(socket, () => lines.push("line"));
  },
  "closure-id"(socket) {
    const clientId = randomUUID();
    socket.on("message", async () => socket.send(`${await redis.incr(clientId)}`));
  },
  "module-rooms"(socket) {
    reply(socket, () => joinRoom(socket, `room-${rooms.size}`) ?? [...rooms.keys()]);
  },
  "module-bus"(socket) {
    reply(socket, () => bus.on("news", (text) => socket.send(text)).listenerCount("news"));
  },
  "module-factory": (socket) => reply(socket, getNextId),
  "private-field": (socket) => reply(socket, tally.addOne),
  "package-object"(socket) {
    reply(socket, () => sharedText.insert(0, "a") ?? sharedText);
  },
  "instance-field": (socket) => new Session(socket),
  async "loop-variable"(socket) {
    let lineCount = 0;
    for await (const _ of on(socket, "message")) socket.send(`${++lineCount}`);
  },
  "package-timer"(socket) {
    socket.on("message", () => {
      startPackageTimer(600_000, () => socket.send("reminder"));
      socket.send("scheduled");
    });
  },
  upstream(socket) {
    const upstream = connect(redisUrl.port, redisUrl.hostname);
    upstream.on("data", (data) => socket.send(`${data}`));
    socket.on("message", () => upstream.write("MULTI\r\n"));
  },
  child: (socket) => socket.on("message", () => child.stdin.write("line\n")),
  worker: (socket) => socket.on("message", () => worker.postMessage("")),
  queue: (socket) => socket.on("message", () => redis.rPush("jobs", "job")),

  "recovery-flag"(socket) {
    const isNew = !isRecovered(socket);
    queueMicrotask(() => {
      if (isNew) socket.messageCount = 0;
    });
    socket.on("message", () => socket.send(`${++socket.messageCount}`));
  },

  // The connection listener rebuilds all of this, and a process's constants may differ.
  rebuilt(socket, request) {
    const name = request.url.slice(1);
    if (!state.games.has(name)) state.games.set(name, { turn: 0 });
    const game = state.games.get(name);
    let user;
    const lookup = sleep(5, "ann").then((result) => {
      user = result;
    });
    joinRoom(socket, name);
    bus.on("news", (text) => socket.send(text));
    socket.on("message", async () => {
      await lookup;
      requestCount++;
      await redis.set(processId, requestCount);
      bus.emit("news", `${user} ${name} ${rooms.get(name).size} ${++game.turn}`);
    });
  },
};
sockets.on("connection", listeners[pattern]);

const child = pattern === "child" && spawn("cat", ["-n"]);
if (child) createInterface({ input: child.stdout }).on("line", broadcast);

const workerSource = `let count = 0;
  const { parentPort } = require("node:worker_threads");
  parentPort.on("message", () => parentPort.postMessage(String(++count)));`;
const worker = pattern === "worker" && new Worker(workerSource, { eval: true });
if (worker) worker.on("message", broadcast);

async function relayJobs() {
  const consumer = await redis.duplicate().connect();
  for (;;) broadcast((await consumer.blPop("jobs", 0)).element);
}
if (pattern === "queue") relayJobs();

if (process.env.PORT) server.listen(process.env.PORT, "127.0.0.1");
else {
  await serveWebSockets(sockets, { state, allowsRollouts: true });
  process.exit();
}
