// Besides the clients, this runs a second server on the same Redis, which never moves.

import { createAdapter } from "@socket.io/redis-adapter";
import { createClient } from "redis";
import { Server } from "socket.io";

import { connectSocketIo, recordSequence, recordValues, runStep, waitUntil } from "./script.js";

const STEP_COUNT = 3;

const connectRedis = () => createClient({ url: process.env.REDIS_URL }).connect();
const peer = new Server({ adapter: createAdapter(await connectRedis(), await connectRedis()) });
const peerMessages = [];
// Stands for a user on the second server, and sees what the moving server publishes.
peer.of("/").adapter.onmessage = function (_, channel, message) {
  if (`${channel}`.endsWith("#remote#")) peerMessages.push(this.parser.decode(message)[1].data[1]);
};

recordValues(await connectSocketIo("/").catch(String));
const ann = await connectSocketIo("/", { auth: { username: "ann" }, transports: ["websocket"] });
const bob = await connectSocketIo("/", { auth: { username: "bob" }, transports: ["polling"] });
const carol = await connectSocketIo("/", { auth: { username: "carol" } });
const player = await connectSocketIo("/match-7");
peer.of("/match-7");
// The connection listener adds its listeners only after a round trip to Redis.
for (const socket of [ann, bob, carol]) {
  while (
    !(await socket
      .timeout(500)
      .emitWithAck("list users")
      .catch(() => false))
  );
}

for (let index = 0; index < STEP_COUNT; index++) {
  const answers = new Set();
  let isMoving = true;
  const queries = (async () => {
    while (isMoving) {
      const names = (sockets) => `${sockets.map(({ data }) => data.username).sort()}`;
      answers.add(await peer.fetchSockets().then(names, String));
      answers.add(`${await ann.emitWithAck("list users").catch(String)}`);
    }
  })();
  // A server awaits as many answers as this reports, so a move must never change it.
  const serverCounts = new Set();
  const samplers = Array.from({ length: 4 }, async () => {
    while (isMoving) serverCounts.add(await peer.of("/").adapter.serverCount());
  });
  const count = await runStep(
    (content) => ann.emit("private message", { content, to: "user-2" }),
    (content) => bob.emit("private message", { content, to: "remote" }),
    (content) => carol.emit("private message", { content, to: "user-1" }),
    (number) => peer.to("user-3").emit("private message", number),
    (number) => peer.serverSideEmit("announce", number),
    (number) => peer.of("/match-7").emit("tick", number),
    (number) => player.emit("play", number),
  );
  isMoving = false;
  await Promise.all([queries, ...samplers]);
  recordValues("fetchSockets", [...answers], "servers", [...serverCounts]);
  for (const [name, socket] of Object.entries({ ann, bob, carol })) {
    await recordSequence(`messages to ${name}`, socket.received["private message"], count);
    await recordSequence(`announcements to ${name}`, socket.received.announcement, count);
  }
  await recordSequence("messages to the peer", peerMessages, count);
  await recordSequence("ticks", player.received.tick, count);
  await recordSequence("plays", player.received.played, count);
}

ann.on("question", (acknowledge) => acknowledge("answer"));
recordValues(await peer.to("user-1").timeout(30_000).emitWithAck("question"));
carol.disconnect();
await waitUntil(() => ann.received["user disconnected"].length > 0);
for (const name of ["session", "user connected", "user disconnected"])
  recordValues(name, ann.received[name]);
process.exit();
