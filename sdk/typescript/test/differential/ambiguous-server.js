// State that clients observe, although its name or size resembles data that may start anew.

import { createServer } from "node:http";

import { serveWebSockets } from "splice-sdk/ws";
import { WebSocketServer } from "ws";

const messageCache = [];
const roomCache = new Map();
const lobby = { messageCache: [] };
const metrics = { votes: 0 };
const board = Array.from({ length: 100 }, () => Array(100).fill(0));
let pongScore = 0;

function resetPong() {
  pongScore = 0;
}

const handlers = {
  history: (text) => messageCache.push(text),
  rooms(text) {
    if (!roomCache.has(text)) roomCache.set(text, []);
    return roomCache.get(text).push(text);
  },
  field: (text) => lobby.messageCache.push(text),
  votes: () => ++metrics.votes,
  board: () => ++board[70][70],
  score: (text) => (text === "reset" ? resetPong() : ++pongScore),
};

const server = createServer();
const sockets = new WebSocketServer({ server });
sockets.on("connection", (socket) => {
  socket.on("message", (data) => socket.send(`${handlers[process.argv[2]](`${data}`)}`));
});

if (process.env.PORT) server.listen(process.env.PORT, "127.0.0.1");
else {
  await serveWebSockets(sockets, {});
  process.exit();
}
