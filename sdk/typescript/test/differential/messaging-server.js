// Private messaging on Socket.IO's Redis adapter, with sessions and messages stored in Redis, and a
// dynamic namespace for each match. The argument names the Redis package.

import { createServer } from "node:http";

import { createAdapter } from "@socket.io/redis-adapter";
import { Redis } from "ioredis";
import { createClient } from "redis";
import { Server } from "socket.io";
import { serveSocketIo } from "splice-sdk/socket.io";

const url = process.env.REDIS_URL;
const connectRedis = () =>
  process.argv[2] === "ioredis" ? new Redis(url) : createClient({ url }).connect();
const store = await createClient({ url }).connect();
const server = createServer();
const io = new Server(server, {
  adapter: createAdapter(await connectRedis(), await connectRedis()),
});

io.use(async (socket, next) => {
  const { username } = socket.handshake.auth;
  if (!username) return next(new Error("invalid username"));
  socket.userId = `user-${await store.incr("user-count")}`;
  socket.data.username = username;
  next();
});

io.on("connection", async (socket) => {
  if (!socket.recovered) {
    socket.join(socket.userId);
    socket.emit("session", socket.userId);
    socket.broadcast.emit("user connected", socket.userId);
  }
  await store.hSet("sessions", socket.userId, "connected");
  socket.on("private message", ({ content, to }) => {
    socket.to(to).emit("private message", content);
    store.rPush(`messages:${to}`, `${content}`);
  });
  socket.on("list users", async (acknowledge) => {
    acknowledge((await io.fetchSockets()).map(({ data }) => data.username).sort());
  });
  socket.on("disconnect", async () => {
    if ((await io.in(socket.userId).fetchSockets()).length > 0) return;
    socket.broadcast.emit("user disconnected", socket.userId);
  });
});
io.on("announce", (number) => io.local.emit("announcement", number));

io.of(/^\/match-\d+$/).on("connection", (socket) => {
  socket.on("play", (number) => socket.nsp.emit("played", number));
});

if (process.env.PORT) server.listen(process.env.PORT, "127.0.0.1");
else {
  await serveSocketIo(io, { allowsRollouts: true });
  process.exit();
}
