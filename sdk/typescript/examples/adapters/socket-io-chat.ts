// A chat server on Socket.IO. Connect with the query parameters name and room.

import { createServer } from "node:http";

import { Server, type Socket } from "socket.io";
import { serveSocketIo } from "splice-sdk/socket.io";

const state = { lineCounts: new Map<string, number>() };
const server = createServer((_, response) => response.end(`${io.sockets.sockets.size} online`));
const io: Server = new Server(server);

function publishLine({ data: { name, room, messageCount } }: Socket, text: string): void {
  const lineNumber = (state.lineCounts.get(room) ?? 0) + 1;
  state.lineCounts.set(room, lineNumber);
  io.to(room).emit("line", `${lineNumber} ${name} ${messageCount} ${text}`);
}

io.on("connection", (socket) => {
  socket.on("say", (text, acknowledge) => {
    socket.data.messageCount++;
    publishLine(socket, text);
    if (typeof acknowledge === "function") acknowledge(socket.id);
  });
  socket.on("disconnect", () => publishLine(socket, "left"));
  if (socket.recovered) return;
  const { name = "anonymous", room = "lobby" } = socket.handshake.query;
  socket.data = { name, room, messageCount: 0 };
  socket.join(room);
  publishLine(socket, "joined");
});

await serveSocketIo(io, { state, allowsRollouts: true });
process.exit();
