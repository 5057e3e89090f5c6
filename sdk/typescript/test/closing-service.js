// A ws or Socket.IO server whose clients can close their connection, or finish the service.

import { createServer } from "node:http";

import { Server } from "socket.io";
import { serveSocketIo } from "splice-sdk/socket.io";
import { serveWebSockets } from "splice-sdk/ws";
import { WebSocketServer } from "ws";

const state = { count: 0, closeCodes: [] };
const server = createServer();
let context;
const options = {
  state,
  handleActivate(value) {
    context = value;
  },
};

function handleCommand(command, send) {
  if (command === "tick") return process.nextTick(send, "tock");
  send(`count ${++state.count}`);
  if (command !== "finish") return;
  send("last");
  context.finishService();
}

if (process.argv[2] === "ws") {
  const sockets = new WebSocketServer({ server }).on("connection", (socket) => {
    socket.on("close", (code) => state.closeCodes.push(code));
    socket.on("message", (data) => {
      if (`${data}` === "close") return socket.close(4000, "closing");
      if (`${data}` === "closing")
        return socket.send(
          [...sockets.clients].filter((it) => it.readyState === it.CLOSING).length,
        );
      if (`${data}` === "codes") return socket.send(`${state.closeCodes}`);
      return handleCommand(`${data}`, (text) => socket.send(text));
    });
  });
  await serveWebSockets(sockets, options);
} else {
  const io = new Server(server);
  io.on("connection", (socket) => {
    socket.on("message", (command) => handleCommand(command, (text) => io.send(text)));
  });
  await serveSocketIo(io, options);
}
process.exit();
