import { connectSocketIo, recordSequence, recordValues, runStep, waitUntil } from "./script.js";

const speaker = await connectSocketIo("/", { transports: ["polling"] });
const commuter = await connectSocketIo("/", { transports: ["websocket"] });
const { id } = commuter;

speaker.emit("claim").emit("start", 1, 1500);
let count = await runStep(
  (number) => speaker.emit("say", number),
  (number) => commuter.emit("echo", number),
  (number) => commuter.emit("delay", number),
);
await recordSequence("lines", commuter.received.line, count);
await recordSequence("echoes", commuter.received.echo, count);
await recordSequence("delayed", commuter.received.delayed, count);
await waitUntil(() => commuter.received["round ended"].length > 0);

// It is absent during a move, and gets what both holders have broadcast.
commuter.io.engine.close();
await waitUntil(() => !commuter.connected);
speaker.emit("publish");
count = await runStep((number) => speaker.emit("say", number));
commuter.connect();
await waitUntil(() => commuter.connected);
recordValues("recovered", commuter.recovered, commuter.id === id);
await recordSequence("missed lines", commuter.received.line, count);

for (const socket of [speaker, commuter]) {
  recordValues(await socket.emit("claim").emitWithAck("describe", "x".repeat(2e6)));
  recordValues(socket.received.prize, socket.received["round ended"], socket.received.scores);
}
commuter.emit("describe", "x".repeat(4e6));
await waitUntil(() => !commuter.connected);
process.exit();
