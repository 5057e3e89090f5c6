// What release 0.2.0 allowed outside of `state`: caches, metrics, heartbeat flags and constants.

import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import { isRecovered, serveWebSockets } from "splice-sdk/ws";
import { WebSocketServer } from "ws";

const state = { count: 0 };
const server = createServer();
const wss = new WebSocketServer({ server });
const cache = new Map();
const profiles = new Map();
const stats = { messageCount: 0 };
let settings;

const loadProfile = (name) => sleep(1, { displayName: name.toUpperCase() });
const loadSettings = () => ({ separator: ":" });

async function getProfile(name) {
  if (!profiles.has(name)) profiles.set(name, await loadProfile(name));
  return profiles.get(name);
}

// The heartbeat of ws's README.
function heartbeat() {
  this.isAlive = true;
}

wss.on("connection", function connection(ws) {
  ws.isAlive = true;
  ws.on("error", console.error);
  ws.on("pong", heartbeat);
});

const interval = setInterval(function ping() {
  // biome-ignore lint/suspicious/useIterableCallbackReturn: as in the README
  wss.clients.forEach(function each(ws) {
    if (ws.isAlive === false) return ws.terminate();

    ws.isAlive = false;
    ws.ping();
  });
}, 3000);

wss.on("close", function close() {
  clearInterval(interval);
});

wss.on("connection", (socket) => {
  const connectedAt = Date.now();
  const token = isRecovered(socket) ? undefined : "token";
  queueMicrotask(() => token && socket.send("welcome"));
  let lastInputTime = Date.now();
  let missedCount = 0;
  socket.on("pong", () => {
    missedCount = 0;
  });
  const timer = setInterval(() => {
    if (++missedCount > 10_000 || Date.now() - lastInputTime > 600_000) socket.terminate();
  }, 20);
  socket.on("close", () => {
    clearInterval(timer);
    console.error(`closed after ${Date.now() - connectedAt} ms`, stats);
  });
  socket.on("message", async (data) => {
    lastInputTime = Date.now();
    stats.messageCount++;
    settings ??= loadSettings();
    cache.set(`${data}`, data.length);
    const { displayName } = await getProfile("ann");
    socket.send([displayName, cache.get(`${data}`), ++state.count].join(settings.separator));
  });
});

if (process.env.PORT) server.listen(process.env.PORT, "127.0.0.1");
else {
  await serveWebSockets(wss, { state });
  process.exit();
}
