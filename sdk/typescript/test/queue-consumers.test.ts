// A module's queue consumer that shares its Redis client with other code.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:net";
import { test } from "node:test";

import { checkRefusals, startProgram, WS_PRELUDE } from "./programs.js";

const CASES = {
  "a connection listener": `
    wss.on("connection", async (socket) => { await ping(); addEcho(socket); });
    await serve();`,
  "the restore hook": `
    wss.on("connection", addEcho);
    await serve({ snapshot: () => 0, restore: ping });`,
};

for (const [name, source] of Object.entries(CASES)) {
  test(`${name} can await a command behind that of a consumer`, async (context) => {
    const redis = createServer((socket) =>
      socket
        .on("data", (data) => data.includes("PING") && socket.write("+PONG\r\n"))
        .on("error", () => {}),
    );
    await once(redis.listen(0, "127.0.0.1"), "listening");
    context.after(() => redis.close());
    const { tester } = await startProgram(
      context,
      `${WS_PRELUDE}
      import { connect } from "node:net";
      const { port } = ${JSON.stringify(redis.address())};
      const client = connect(port, "127.0.0.1");
      await once(client, "connect");
      client.write("*1\\r\\n$10\\r\\nXREADGROUP\\r\\n");
      async function ping() {
        client.write("*1\\r\\n$4\\r\\nPING\\r\\n");
        await once(client, "data");
      }
      const addEcho = (socket) => socket.on("message", (data) => socket.send(String(data)));
      ${source}`,
    );
    const client = await tester.connectWebSocket();
    for (const text of ["a", "b", "c"]) await tester.sendMessage(client, text);
    assert.deepEqual(client.messages.slice(-2), ["b", "c"]);
    checkRefusals(tester);
  });
}
