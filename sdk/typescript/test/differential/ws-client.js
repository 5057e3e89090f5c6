import { once } from "node:events";

import { createClient } from "redis";

import { address, connectWebSocket, recordSequence, recordValues, runStep } from "./script.js";

const STEP_COUNT = 2;

const redis = await createClient({ url: process.env.REDIS_URL }).connect();
const frozen = await connectWebSocket("/relay", { autoPong: false });
const member = await connectWebSocket("/login");
member.send("secret");

const lists = new Map();
const senders = [(number) => redis.publish("news", `${number}`)];
for (const path of ["/relay", "/pipe", "/stream-loop", "/event-loop", "/onmessage", "/then"]) {
  const numbers = [];
  lists.set(path, numbers);
  const socket = await connectWebSocket(path);
  socket.on("message", (data) => numbers.push(...`${data}`.trim().split(" ").map(Number)));
  socket.on("close", (code) => recordValues(path, "closed", code));
  if (path !== "/relay") senders.push((number) => socket.send(`${number} `));
}

for (let index = 0; index < STEP_COUNT; index++) {
  const responses = [];
  const count = await runStep(...senders, (number) => {
    if (number % 10 > 0) return;
    responses.push(fetch(`http://${address}`, { method: "POST" }).then((it) => it.text(), String));
  });
  for (const [path, numbers] of lists) await recordSequence(path, numbers, count);
  recordValues("responses", [...new Set(await Promise.all(responses))]);
  recordValues(await member.request("name"), await member.request("ping"));
  member.ping("hello");
  recordValues(`${await once(member, "pong")}`, await member.receive());
}

recordValues("a client that answers no Ping", await frozen.closed);
recordValues("a client that does not log in", await (await connectWebSocket("/login")).closed);
recordValues(await member.request(Buffer.alloc(2e6)));
recordValues(await member.request("leave"), await member.closed);

const cheater = await connectWebSocket("/login");
cheater.send("secret");
recordValues(await cheater.request("cheat"), await cheater.closed);

const intruder = await connectWebSocket("/login");
intruder.send("secret");
recordValues("output before terminate", (await intruder.request("kick")).length);
recordValues(await intruder.closed);

const flooder = await connectWebSocket("/onmessage");
flooder.send(Buffer.alloc(4e6));
recordValues("a message over maxPayload", (await flooder.closed)[0]);

// The download ends with the server's Close frame, and a move waits for it.
const downloader = await connectWebSocket("/download");
let byteCount = 0;
downloader.on("message", (data) => {
  byteCount += data.length;
  downloader.pause();
  setTimeout(() => downloader.resume(), 1);
});
downloader.send("");
await runStep();
recordValues(await downloader.closed, byteCount);
process.exit();
