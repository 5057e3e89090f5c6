// The smallest program. Its argument "without-state" makes it wrong, which the test must find.

import { createServer } from "node:http";

import { serveWebSockets } from "splice-sdk/ws";
import { WebSocketServer } from "ws";

const state = { count: 0 };
const server = createServer();
const sockets = new WebSocketServer({ server });
sockets.on("connection", (socket) => {
  socket.on("message", () => socket.send(`count ${++state.count}`));
});

if (process.env.PORT) server.listen(process.env.PORT, "127.0.0.1");
else {
  await serveWebSockets(sockets, process.argv[2] === "without-state" ? {} : { state });
  process.exit();
}
