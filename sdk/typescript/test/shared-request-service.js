// A ws server whose requests refer to an object that each process has for itself.

import { createServer } from "node:http";

import { serveWebSockets } from "splice-sdk/ws";
import { WebSocketServer } from "ws";

class Config {
  processId = process.pid;
}

const services = { config: new Config() };
const server = createServer().on("upgrade", (request) => {
  request.config = services.config;
});
const sockets = new WebSocketServer({ server }).on("connection", (socket, request) => {
  socket.on("message", () => socket.send(`${request.config.processId === process.pid}`));
});
await serveWebSockets(sockets);
process.exit();
