// The smallest program. Its argument "local-state" makes it wrong, which the test must find.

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
  const options = process.argv[2] === "local-state" ? {} : { state };
  await serveWebSockets(sockets, { ...options, allowsRollouts: true });
  process.exit();
}
