// A Socket.IO server whose connection listener uses Redis. The argument names the Redis package.

import { createAdapter } from "@socket.io/redis-adapter";
import { Redis } from "ioredis";
import { createClient } from "redis";
import { Server } from "socket.io";
import { serveSocketIo } from "splice-sdk/socket.io";

const url = process.env.REDIS_URL;
const connectRedis = () =>
  process.argv[2] === "ioredis" ? new Redis(url) : createClient({ url }).connect();
const io = new Server({ adapter: createAdapter(await connectRedis(), await connectRedis()) });

io.on("connection", async (socket) => {
  socket.on("end", () => io.emit("ended"));
  io.emit(socket.recovered ? "recovered" : "joined", (await io.fetchSockets()).length);
});

await serveSocketIo(io, { allowsRollouts: true });
process.exit();
