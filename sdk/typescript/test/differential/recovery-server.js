// Socket.IO with connection state recovery, an HTTP session, `once`, `onAny` and timers.

import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import { Server } from "socket.io";
import { serveSocketIo, Timers } from "splice-sdk/socket.io";

class HttpSession {
  getUser = () => "ann";
}

class Scoreboard {
  total = 0;
  toJSON() {
    return { total: this.total };
  }
}

const scoreboard = new Scoreboard();
const server = createServer();
const io = new Server(server, { connectionStateRecovery: {}, maxHttpBufferSize: 3e6 });
const timers = new Timers({ endRound: (round) => io.emit("round ended", round) });

io.engine.use((request, _, next) => {
  request.session = new HttpSession();
  next();
});

io.on("connection", (socket) => {
  const claimPrize = () => {
    socket.data.hasClaimed = true;
    socket.emit("prize", ++scoreboard.total);
  };
  if (!socket.data.hasClaimed) socket.once("claim", claimPrize);
  socket.on("say", (number) => io.emit("line", number));
  socket.on("publish", () => io.emit("scores", { scoreboard, bytes: Buffer.of(1, 2) }));
  socket.on("describe", (text, acknowledge) =>
    acknowledge([text.length, socket.request.session.getUser()]),
  );
  socket.on("start", (round, delayMs) => timers.set("endRound", delayMs, round));
  socket.on("delay", (number) => sleep(10).then(() => socket.emit("delayed", number)));
  socket.onAny(async (name, number) => {
    if (name === "echo") socket.emit("echo", await sleep(10, number));
  });
});

if (process.env.PORT) server.listen(process.env.PORT, "127.0.0.1");
else {
  await serveSocketIo(io, {
    allowsRollouts: true,
    timers,
    snapshot: () => scoreboard.total,
    restore: (total) => Object.assign(scoreboard, { total }),
  });
  process.exit();
}
