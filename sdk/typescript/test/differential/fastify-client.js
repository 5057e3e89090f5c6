import { address, connectWebSocket, recordSequence, recordValues, runStep } from "./script.js";

const STEP_COUNT = 2;

recordValues(await connectWebSocket("/rooms/a").catch(String));
const sockets = [];
for (const path of ["/rooms/a?token=ann", "/rooms/a?token=bob", "/echo?token=carol"]) {
  sockets.push(await connectWebSocket(path));
  recordValues(await sockets.at(-1).receive());
}
const [ann, bob, carol] = sockets;
const [lines, echoes] = [[], []];
bob.on("message", (data) => lines.push(Number(data)));
carol.on("message", (data) => echoes.push(Number(data)));

let lineCount = 0;
for (let index = 0; index < STEP_COUNT; index++) {
  const count = await runStep(
    (number) => ann.send(`${number}`),
    (number) => carol.send(`${number}`),
  );
  await recordSequence("lines", lines, count);
  await recordSequence("echoes", echoes, count);
  lineCount += count;
  const response = await fetch(`http://${address}/count?token=ann`, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ lineCount }),
  });
  recordValues(await ann.request("name"), response.status, await response.json());
}
process.exit();
