// A stream's incomplete input refuses a move, and a stream without any moves.

import assert from "node:assert/strict";
import { describe, test } from "node:test";

import { checkRefusals, startProgram, WS_PRELUDE } from "./programs.js";

const READERS = {
  "the stream's buffer":
    'stream.on("readable", () => { for (let it; (it = stream.read(5)); ) socket.send(String(it).trim()); })',
  "a package's Transform": 'stream.pipe(split()).on("data", (line) => socket.send(line))',
  "a listener's variable": `let rest = "";
    stream.on("data", (data) => {
      const lines = (rest + data).split("\\n");
      rest = lines.pop();
      for (const line of lines) socket.send(line);
    })`,
};

describe("incomplete input", { concurrency: 2 }, () => {
  for (const [name, reader] of Object.entries(READERS)) {
    test(`half a line in ${name} refuses the move`, async (context) => {
      const source = `${WS_PRELUDE}
        import split from "split2";
        wss.on("connection", (socket) => {
          const stream = createWebSocketStream(socket);
          ${reader};
        });
        await serve();`;
      const { tester } = await startProgram(context, source);
      const client = await tester.connectWebSocket();
      for (const text of ["aaaa\nbb", "bb\n"]) await tester.sendMessage(client, text);
      assert.deepEqual(client.messages, ["aaaa", "bbbb"]);
      checkRefusals(tester, /the variable "(stream \d|rest)/);
      assert.deepEqual(tester.refusals.slice(1), []);
    });
  }
});
