// A module's timeout that runs again on a target must not break a healthy program.

import assert from "node:assert/strict";
import { describe, test } from "node:test";

import { type ServiceDriver, waitUntil } from "./adapter-instances.js";
import { startDriver, WS_PRELUDE } from "./programs.js";

const PARTS = `parts: globalThis.parts = new Parts({
  list: () => ["bank"], snapshot: () => bank.chips, restore: (_, it) => { bank.chips = it; },
})`;
const HOOKS = "snapshot: () => bank.chips, restore: (it) => { bank.chips = it; }";

async function requestReply(driver: ServiceDriver, stream: number, text = "") {
  const listReplies = () => driver.listOutput(stream);
  const replyCount = listReplies().length;
  await driver.sendMessage(stream, text);
  await waitUntil(() => listReplies().length > replyCount);
  return listReplies().at(-1);
}

/** `step` follows a module's `sleep`, and adds 100 to `chips`. */
interface StepCase {
  step: string;
  chips: string;
  options?: string;
}

const STEP_CASES: Record<string, StepCase> = {
  "a repeated timeout clears no timer of the option timers": {
    step: `timers.clear(state.timerId);
      state.timerId = timers.set("endRound", 600_000);
      state.chips += 100;`,
    chips: "state.chips -= timers.snapshotTimers().entries.has(state.timerId) ? 0 : 1, state.chips",
    options: "timers: globalThis.timers = new Timers({ endRound() {} })",
  },
  "a guarded change of the value of snapshot refuses no move": {
    step: "if (bank.chips === 0) bank.chips = 100;",
    chips: "bank.chips",
    options: HOOKS,
  },
  "a snapshot that reads the clock refuses no move": {
    step: "state.chips += 100;",
    chips: "state.chips",
    options: "snapshot: () => performance.now(), restore() {}",
  },
};

describe("steps", { concurrency: 3 }, () => {
  for (const [name, { step, chips, options = "" }] of Object.entries(STEP_CASES)) {
    test(name, async (context) => {
      const driver = await startDriver(
        context,
        `${WS_PRELUDE}
        import { Timers } from "splice-sdk/ws";
        const state = { chips: 0 }, bank = { chips: 0 };
        const started = sleep(1).then(async () => {
          ${step}
        });
        wss.on("connection", (socket) => socket.on("message", async () => {
          await started;
          socket.send((${chips} -= 10));
        }));
        await serve({ state, ${options} });`,
      );
      const stream = await driver.connectWebSocket();
      assert.equal(await requestReply(driver, stream), "90");
      await driver.moveService().then(() => driver.moveService());
      assert.equal(await requestReply(driver, stream), "80");
    });
  }
});

test("a module's running loop that changes a part refuses no move", async (context) => {
  const driver = await startDriver(
    context,
    `${WS_PRELUDE}
    const bank = { chips: 0 };
    (async () => { for (;;) await sleep(300), bank.chips++, globalThis.parts?.markDirty("bank"); })();
    wss.on("connection", (socket) => socket.on("message", async () => {
      for (const end = bank.chips + 2; bank.chips < end; ) await sleep(5);
      socket.send(bank.chips);
    }));
    await serve({ ${PARTS} });`,
  );
  const stream = await driver.connectWebSocket();
  const chipCount = Number(await requestReply(driver, stream));
  await driver.moveService();
  assert.ok(Number(await requestReply(driver, stream)) >= chipCount + 2);
});

/** Each program answers a message with its text, both before and after a move. */
const HEALTHY_PROGRAMS: Record<string, { setup: string; handler: string; options: string }> = {
  "a warm-up of two sleeps serves its backlog": {
    setup: `let isReady = false;
      const backlog = [];
      (async () => {
        await sleep(1);
        await sleep(700);
        isReady = true;
        for (const sendReply of backlog.splice(0)) sendReply();
      })();`,
    handler: "isReady ? socket.send(text) : backlog.push(() => socket.send(text));",
    options: 'localVariables: ["isReady", "backlog"]',
  },
  "a worker loop that is idle on a promise serves its queue": {
    setup: `state.queue = [];
      let wakeWorker;
      (async () => {
        for (;;) {
          await sleep(700);
          for (const text of state.queue.splice(0)) broadcastText(text);
          await new Promise((resolve) => { wakeWorker = resolve; });
        }
      })();`,
    handler: "state.queue.push(text); wakeWorker?.();",
    options: 'localVariables: ["wakeWorker"]',
  },
  "a loop whose interval was cleared starts again": {
    setup: `state.queue = [];
      function flushQueue() { for (const text of state.queue.splice(0)) broadcastText(text); }
      let loop = setInterval(flushQueue, 5);`,
    handler: `if (text === "first") { clearInterval(loop); loop = null; socket.send(text); }
      else { state.queue.push(text); loop ??= setInterval(flushQueue, 5); }`,
    options: 'localVariables: ["loop"]',
  },
  "an interval that clears itself sets up each process": {
    setup: `const poll = setInterval(() => { clearInterval(poll); process.env.TOKEN = "1"; }, 5);`,
    handler: "while (!process.env.TOKEN) await sleep(5); socket.send(text);",
    options: "",
  },
  "a timeout fills a local table that a socket refers to": {
    setup: `const tables = {};
      const ready = sleep(5).then(() => { tables.prices = { gold: 5 }; });
      wss.on("connection", (socket) => { socket.tables = tables; });`,
    handler: 'await ready; socket.send(tables.prices ? text : "no prices");',
    options: 'localVariables: ["tables"]',
  },
  "a delayed loop makes its first tick at once": {
    setup: `const bank = { chips: 0 }, addChip = () => bank.chips++;
      setTimeout(() => { addChip(); setInterval(addChip, 100); }, 5);`,
    handler: "while (bank.chips === 0) await sleep(5); socket.send(text);",
    options: HOOKS,
  },
};

describe("healthy programs", { concurrency: 3 }, () => {
  for (const [name, { setup, handler, options }] of Object.entries(HEALTHY_PROGRAMS)) {
    test(name, async (context) => {
      const driver = await startDriver(
        context,
        `${WS_PRELUDE}
        const state = {};
        function broadcastText(text) { for (const client of wss.clients) client.send(text); }
        ${setup}
        wss.on("connection", (socket) => socket.on("message", async (data) => {
          const text = String(data);
          ${handler}
        }));
        await serve({ state, ${options} });`,
      );
      const stream = await driver.connectWebSocket();
      assert.equal(await requestReply(driver, stream, "first"), "first");
      await driver.moveService();
      assert.equal(await requestReply(driver, stream, "second"), "second");
    });
  }
});
