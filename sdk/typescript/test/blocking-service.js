// A ws or Socket.IO server whose clients can block a move, or finish the service.

import { spawn } from "node:child_process";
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

let inactiveTickCount = 0;
(function runTick() {
  setTimeout(() => {
    if (!context) inactiveTickCount++;
    runTick();
  }, 1);
})();

let lostCount = 0;

function handleCommand(command, send) {
  if (command === "module") lostCount = lostCount + 1;
  if (command === "feed") spawn("cat").stdout.on("data", send);
  if (command === "ticks") return send(`${inactiveTickCount} ticks before the activation`);
  if (command === "tick") return process.nextTick(send, "tock");
  if (command === "block") return new Promise(() => send("blocking"));
  if (command === "store") state.url = new URL("ws://unmovable");
  send(`count ${++state.count}`);
  if (command !== "finish") return;
  send("last");
  context.finishService();
}

if (process.argv[2] === "ws") {
  const sockets = new WebSocketServer({ server }).on("connection", (socket) => {
    const lines = [];
    socket.on("close", (code) => state.closeCodes.push(code));
    socket.on("message", (data) => {
      if (`${data}` === "close") return socket.close(4000, "closing");
      if (`${data}` === "closing")
        return socket.send(
          [...sockets.clients].filter((it) => it.readyState === it.CLOSING).length,
        );
      if (`${data}` === "codes") return socket.send(`${state.closeCodes}`);
      if (`${data}` === "closure") lines.push(`${data}`);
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
