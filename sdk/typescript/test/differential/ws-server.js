// The examples of the ws manual, one on each path, with its heartbeat and a relay from Redis.
// With the argument "ported", it also stays exact through rollouts.

import { on } from "node:events";
import { createServer } from "node:http";
import { Readable } from "node:stream";
import { finished } from "node:stream/promises";
import { setTimeout as sleep } from "node:timers/promises";

import { createClient } from "redis";
import { createRedisSubscription } from "splice-sdk/redis";
import { isRecovered, serveWebSockets } from "splice-sdk/ws";
import { createWebSocketStream, WebSocketServer } from "ws";

const HEARTBEAT_INTERVAL_MS = 2000;

const redis = await createClient({ url: process.env.REDIS_URL }).connect();
const subscriber = await redis.duplicate().connect();
const server = createServer(async (_, response) => response.end(await sleep(20, "slow answer")));
const verifyClient = ({ req }) => Object.assign(req, { user: { name: "ann" } });
const sockets = new WebSocketServer({ server, verifyClient, maxPayload: 3e6 });

const routes = {
  "/pipe"(socket) {
    const stream = createWebSocketStream(socket);
    stream.on("error", () => {}).pipe(stream);
  },
  async "/stream-loop"(socket) {
    for await (const data of createWebSocketStream(socket, { readableObjectMode: true })) {
      socket.send(await redis.echo(`${data}`));
    }
  },
  async "/event-loop"(socket) {
    for await (const [data] of on(socket, "message", { close: ["close"] })) {
      socket.send(await redis.echo(`${data}`));
    }
  },
  "/onmessage"(socket) {
    socket.onmessage = async ({ data }) => socket.send(await sleep(10, data));
  },
  "/then"(socket) {
    socket.on("message", (data) => {
      redis.echo(`${data}`).then((text) => socket.send(text));
    });
  },
  "/download"(socket) {
    socket.on("message", () => {
      Readable.from(Array(256).fill(Buffer.alloc(65536))).pipe(createWebSocketStream(socket));
    });
  },
  "/login"(socket, request) {
    const addCommands = () =>
      socket.on("message", (data) => {
        if (data.length > 100) socket.send(`${data.length} bytes`);
        else if (`${data}` === "ping") socket.ping("probe");
        else if (`${data}` === "leave") socket.send("bye", () => socket.close());
        else if (`${data}` === "kick") kickClient(socket, "kicked".repeat(5000));
        else if (`${data}` === "cheat") kickClient(socket, "banned");
        else socket.send(`${request.user.name} ${socket.token}`);
      });
    if (socket.token) addCommands();
    else {
      const timer = setTimeout(() => socket.close(4001, "no login"), 1000);
      socket.once("message", (token) => {
        clearTimeout(timer);
        socket.token = `${token}`;
        addCommands();
      });
    }
    socket.on("pong", (data) => data.length > 0 && socket.send(`pong ${data}`));
    socket.on("ping", (data) => socket.send(`ping ${data}`));
  },
  "/relay"(socket) {
    socket.isRelay = true;
  },
};

// A rollout waits only for the promises that listeners return, and repeats the connection listener.
const echoMessages = (socket) =>
  socket.on("message", async (data) => socket.send(await redis.echo(`${data}`)));
const portedRoutes = {
  "/stream-loop": echoMessages,
  "/event-loop": echoMessages,
  "/then": echoMessages,
  "/download"(socket) {
    socket.on("message", () => {
      const chunks = Readable.from(Array(256).fill(Buffer.alloc(65536)));
      return finished(chunks.pipe(createWebSocketStream(socket)), { readable: false });
    });
  },
};
if (process.argv[2] === "ported") Object.assign(routes, portedRoutes);

sockets.on("connection", (socket, request) => {
  socket.on("error", () => {}).on("pong", () => Object.assign(socket, { isAlive: true }));
  if (!isRecovered(socket)) socket.isAlive = true;
  return routes[request.url](socket, request);
});

setInterval(() => {
  for (const socket of sockets.clients) {
    if (socket.isAlive) socket.ping();
    else socket.terminate();
    socket.isAlive = false;
  }
}, HEARTBEAT_INTERVAL_MS);

function kickClient(socket, text) {
  socket.send(text);
  socket.terminate();
}

function relayMessage(text) {
  for (const socket of sockets.clients) if (socket.isRelay) socket.send(text);
}

if (process.env.PORT) {
  await subscriber.subscribe("news", relayMessage);
  server.listen(process.env.PORT, "127.0.0.1");
} else {
  await serveWebSockets(sockets, {
    allowsRollouts: true,
    handleStart(context) {
      const handleMessage = (_, message) => relayMessage(`${message}`);
      const options = { publisher: redis, subscriber, handleMessage };
      createRedisSubscription(context, "relay", options).addChannel("news");
    },
  });
  process.exit();
}
