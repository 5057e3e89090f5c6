// A module's timeout that runs again on a target must not repeat its effects.

import assert from "node:assert/strict";
import { describe, test } from "node:test";

import { type ServiceDriver, waitUntil } from "./adapter-instances.js";
import { SOCKET_IO_PATH, SOCKET_IO_PRELUDE, startDriver, WS_PRELUDE } from "./programs.js";

const PARTS = `parts: globalThis.parts = new Parts({
  list: () => ["bank"], snapshot: () => bank.chips, restore: (_, it) => { bank.chips = it; },
})`;
const HOOKS = "snapshot: () => bank.chips, restore: (it) => { bank.chips = it; }";

async function requestReply(driver: ServiceDriver, stream: number, text = "", pattern = /./) {
  const listReplies = () => driver.listOutput(stream).filter((it) => pattern.test(it));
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
  refusal?: RegExp;
}

const STEP_CASES: Record<string, StepCase> = {
  "the code after two further waits changes the state once": {
    step: `await sleep(2);
      await sleep(3);
      state.chips += 100;`,
    chips: "state.chips",
  },
  "a loop that has ended changes the state once": {
    step: "for (let count = 0; count < 4; count++) await sleep(2), (state.chips += 25);",
    chips: "state.chips",
  },
  "the code after a sleep changes a typed array once": {
    step: "(state.table ??= new Uint8Array(1)).fill(100);",
    chips: "state.table[0]",
  },
  "a repeated timeout clears no timer of the option timers": {
    step: `timers.clear(state.timerId);
      state.timerId = timers.set("endRound", 600_000);
      state.chips += 100;`,
    chips: "state.chips -= timers.snapshotTimers().entries.has(state.timerId) ? 0 : 1, state.chips",
    options: "timers: globalThis.timers = new Timers({ endRound() {} })",
  },
  "a repeated change of a part refuses moves": {
    step: 'bank.chips += 100; parts.markDirty("bank");',
    chips: "bank.chips",
    options: PARTS,
    refusal: /the timeout from server.mjs:\d+ .* the option parts moves/,
  },
  "a repeated change of the value of snapshot refuses moves": {
    step: "bank.chips += 100;",
    chips: "bank.chips",
    options: HOOKS,
    refusal: /the timeout from server.mjs:\d+ .* the option snapshot moves/,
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
  "a later timeout keeps its delay in a race": {
    step: `const results = [
        sleep(1, 100),
        sleep(30, 0),
      ];
      if (!(await Promise.race(results))) process.exit(1);
      await results[1];
      state.chips += 100;`,
    chips: "state.chips",
  },
};

describe("steps", { concurrency: 3 }, () => {
  for (const [name, { step, chips, options = "", refusal }] of Object.entries(STEP_CASES)) {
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
      // The second move may precede the later steps of the first target.
      if (refusal) await assert.rejects(driver.moveService(), refusal);
      else await driver.moveService().then(() => driver.moveService());
      assert.equal(await requestReply(driver, stream), "80");
    });
  }
});

test("a module's cleared interval stays cleared", async (context) => {
  const driver = await startDriver(
    context,
    `${WS_PRELUDE}
    const state = { remaining: 3 };
    const countdown = setInterval(() => { if (--state.remaining === 0) clearInterval(countdown); }, 2);
    wss.on("connection", (socket) => socket.on("message", async () => {
      do await sleep(10); while (state.remaining > 0);
      socket.send(state.remaining);
    }));
    await serve({ state });`,
  );
  const stream = await driver.connectWebSocket();
  await requestReply(driver, stream);
  await driver.moveService().then(() => driver.moveService());
  assert.equal(await requestReply(driver, stream), "0");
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

test("a module's second sleep keeps its deadline", async (context) => {
  const driver = await startDriver(
    context,
    `${WS_PRELUDE}
    import { createHook } from "node:async_hooks";
    const started = sleep(1).then(() => {
      const hook = createHook({ init(_, type, __, it) { if (type === "Timeout") globalThis.timer = it; } }).enable();
      sleep(600_000);
      hook.disable();
    });
    wss.on("connection", (socket) => socket.on("message", async () => {
      await started;
      await sleep(200);
      // The timer is in the list of its remaining delay.
      let list = timer;
      while (!list.msecs) list = list._idleNext;
      socket.send(list.msecs);
    }));
    await serve();`,
  );
  const stream = await driver.connectWebSocket();
  await requestReply(driver, stream);
  await driver.moveService();
  const remainingMs = Number(await requestReply(driver, stream));
  assert.ok(remainingMs > 400_000 && remainingMs < 599_900, `${remainingMs} ms remain`);
});

const STARTUP_PROMISES = {
  interval: "new Promise((resolve) => setInterval(resolve, 20))",
  "loop of timeouts": `new Promise((resolve) => {
    const pollCount = (count) => count > 2 ? resolve() : setTimeout(pollCount, 20, count + Boolean(process.env.IS_STARTED));
    pollCount(0);
  })`,
};

for (const [name, promise] of Object.entries(STARTUP_PROMISES)) {
  test(`a connection listener can await a module's ${name}`, async (context) => {
    const driver = await startDriver(
      context,
      `${WS_PRELUDE}
    const ready = ${promise};
    wss.on("connection", async (socket) => {
      socket.on("message", async () => socket.send(await ready.then(() => "reply")));
      await ready;
    });
    await serve({ handleStart() { process.env.IS_STARTED = "1"; } });`,
    );
    const stream = await driver.connectWebSocket();
    await requestReply(driver, stream);
    await driver.moveService().then(() => driver.moveService());
    assert.equal(await requestReply(driver, stream), "reply");
  });
}

const ADAPTER_CASES = {
  ws: {
    source: `${WS_PRELUDE}
      const listSockets = () => wss.clients;
      const announce = (socket) => { socket.send("started"); socket.close(); };
      wss.on("connection", (socket) => socket.on("message", () => sendCount(socket)));`,
    path: "/",
    messages: ["", "count"],
  },
  "Socket.IO": {
    source: `${SOCKET_IO_PRELUDE}
      const listSockets = () => io.of("/").sockets.values();
      const announce = (socket) => { socket.emit("started"); io.emit("started"); socket.disconnect(); };
      io.on("connection", (socket) => socket.on("count", () => sendCount(socket)));`,
    path: SOCKET_IO_PATH,
    messages: ["40", '42["count"]'],
  },
};

for (const [name, { source, path, messages }] of Object.entries(ADAPTER_CASES)) {
  for (const [options, isForced] of [
    ["", false],
    [HOOKS, false],
    [HOOKS, true],
  ] as const) {
    const variant = `${options ? "hooks" : "no hooks"}, ${isForced ? "forced" : "unforced"}`;
    test(`a repeated timeout reaches no socket of ${name} (${variant})`, async (context) => {
      const driver = await startDriver(
        context,
        `${source}
        const bank = { chips: 0 };
        async function sendCount(socket) {
          await new Promise((resolve) => process.once("tick", resolve));
          socket.scores ??= [0];
          socket.send("count " + socket.scores + " " + socket.isLate);
        }
        setTimeout(() => {
          for (const socket of listSockets()) {
            if (!socket.scores) continue;
            socket.scores[0]++;
            socket.isLate = true;
            announce(socket);
          }
          setInterval(() => process.emit("tick"), 5);
        }, 1);
        await serve({ ${options} });`,
      );
      const stream = await driver.connectWebSocket(path);
      const requestCount = () => requestReply(driver, stream, messages[1], /count/);
      if (messages[0]) await requestReply(driver, stream, messages[0], /^40/);
      // The first reply follows the timeout, which thus skips this socket on the source.
      await requestCount();
      await driver.moveService({ isForced });
      assert.match(`${await requestCount()}`, /count 0 undefined/);
      assert.doesNotMatch(driver.listOutput(stream).join(), /started/);
    });
  }
}
