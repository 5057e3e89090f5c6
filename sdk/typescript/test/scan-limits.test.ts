// Variables beyond the limits of a move's checks refuse it, and a forced move closes the clients.

import assert from "node:assert/strict";
import { describe, test } from "node:test";

import { Command } from "../src/frames.js";
import { waitUntil } from "./adapter-instances.js";
import { startDriver, WS_PRELUDE } from "./programs.js";

const CASES: Record<string, { source: string; refusal: RegExp }> = {
  // Each slice of the scan takes 1 ms, and is followed by 500 ms of the application's work.
  "a table that the scan does not finish": {
    source: `
      const table = Array.from({ length: 300_000 }, (_, index) => ({ index }));
      wss.on("connection", (socket) => socket.on("message", () => socket.send(table[0].index)));
      function blockProcess(count) {
        Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 500);
        if (count > 0) setImmediate(blockProcess, count - 1);
      }
      const list = () => (setImmediate(blockProcess, 19), []);
      await serve({ parts: new Parts({ list, snapshot() {}, restore() {} }) });`,
    refusal: /is too large to compare in 6000 ms/,
  },
  "a captured object with too many values": {
    source: `
      wss.on("connection", (socket) => {
        const cells = Array(600_000).fill(0);
        socket.on("message", () => socket.send(cells.length));
      });
      await serve();`,
    refusal: /"cells" exceeds the 524288 captured values/,
  },
};

describe("limits", { concurrency: true }, () => {
  for (const [name, { source, refusal }] of Object.entries(CASES)) {
    for (const isForced of [false, true]) {
      test(`${name} ${isForced ? "closes its client" : "refuses the move"}`, async (context) => {
        const driver = await startDriver(context, WS_PRELUDE + source);
        const stream = await driver.connectWebSocket();
        await driver.holder.waitUntilIdle();
        if (!isForced) return assert.rejects(driver.moveService(), refusal);
        await driver.moveService({ isForced });
        await waitUntil(() => driver.listOutput(stream, [Command.Interrupt]).length > 0);
      });
    }
  }
});
