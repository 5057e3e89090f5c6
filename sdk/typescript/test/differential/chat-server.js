// The chat example of Socket.IO, with a variable in its module and one in each connection's closure.
// With the argument "ported", both are restored.

import { createServer } from "node:http";

import { Server } from "socket.io";
import { serveSocketIo } from "splice-sdk/socket.io";

const isPorted = process.argv[2] === "ported";
const server = createServer();
const io = new Server(server);
let userCount = 0;

io.on("connection", (socket) => {
  let isAdded = isPorted && socket.username !== undefined;
  socket.on("add user", (username, acknowledge) => {
    if (!isAdded) userCount++;
    socket.username = username;
    isAdded = true;
    acknowledge(userCount);
  });
  socket.on("disconnect", () => {
    if (isAdded) socket.broadcast.emit("user left", --userCount);
  });
});

if (process.env.PORT) server.listen(process.env.PORT, "127.0.0.1");
else {
  const restore = (count) => {
    userCount = count;
  };
  await serveSocketIo(
    io,
    isPorted ? { allowsRollouts: true, snapshot: () => userCount, restore } : {},
  );
  process.exit();
}
