// The timers of modules and of handleActivate, and timers in a new revision.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { test } from "node:test";

import {
  checkRefusals,
  type ProgramCase,
  startProgram,
  testPrograms,
  WS_PRELUDE,
} from "./programs.js";

const buildGame = (start: string): ProgramCase => ({
  source: `
    const state = { tickCount: 0 };
    function tick() { if (++state.tickCount === 5) setTimeout(() => console.log("respawn"), 600_000); }
    function runLoop() { tick(); setTimeout(runLoop, 5); }
    async function runSleepLoop() { for (;;) tick(await sleep(5)); }
    wss.on("connection", (socket) => socket.on("message", async () => {
      while (state.tickCount < 5) await sleep(5);
      socket.send("died");
    }));
    ${start}`,
  messages: [""],
  expected: ["died"],
  refusal: /the timer from server.mjs:\d+ is pending/,
});

const buildLoader = (callback: string): ProgramCase => ({
  source: `
    const state = { bonusCount: 0 };
    const prices = new Map();
    function loadPrices() { prices.set("apple", 5); }
    const loader = new (class { refresh() { loadPrices(); } })();
    setTimeout(${callback}, 1);
    setTimeout(() => { state.bonusCount++; loadTotal(); }, 1);
    const loadTotal = () => prices.size;
    wss.on("connection", (socket) => socket.on("message", async () => {
      await sleep(20);
      socket.send([prices.get("apple"), state.bonusCount].join());
    }));
    await serve({ state, localVariables: ["prices"] });`,
  messages: ["", ""],
  expected: ["5,1", "5,1"],
});

const buildStart = (start: string, condition = "true"): ProgramCase => ({
  source: `
    const state = { chips: 0 }, prices = new Map();
    ${start}
    wss.on("connection", (socket) => socket.on("message", async () => {
      await started;
      socket.send(${condition} && (state.chips -= 10));
    }));
    await serve({ state, localVariables: ["prices"] });`,
  messages: ["", "", ""],
  expected: ["90", "80", "70"],
});

testPrograms(WS_PRELUDE, {
  "a timeout that fills a local variable changes the state once": buildStart(
    "setTimeout(() => { state.chips += 100; prices.set(1, 5); }, 1); const started = sleep(20);",
    "prices.get(1) === 5",
  ),
  "a timeout that resolves a promise changes the state once": buildStart(
    "const started = new Promise((done) => setTimeout(() => { state.chips = 100; done(); }, 1));",
  ),
  "the code after a module's sleep changes the state once": buildStart(
    "const started = sleep(1).then(() => { state.chips += 100; });",
  ),
  "handleActivate keeps what it writes after a module's sleep": {
    source: `
      const state = { chips: 0, holderPid: 0 };
      const ready = sleep(1);
      const started = ready.then(() => {}).then(() => { state.chips += 100; });
      wss.on("connection", (socket) => socket.on("message", async () => {
        await started;
        socket.send([state.holderPid === process.pid, state.chips].join());
      }));
      await serve({ state, async handleActivate() { await ready; state.holderPid = process.pid; } });`,
    messages: ["", "", ""],
    expected: ["true,100", "true,100"],
  },
  "a connection listener can await a module's sleep": {
    source: `
      const state = { chips: 0, listenerPid: 0 };
      const ready = sleep(1).then(() => { state.chips += 100; });
      wss.on("connection", async (socket) => {
        await ready;
        state.listenerPid = process.pid;
        socket.on("message", () => socket.send([state.listenerPid === process.pid, state.chips].join()));
      });
      await serve({ state });`,
    messages: ["", "", ""],
    expected: ["true,100", "true,100"],
  },
  "the code after a module's sleep sets a movable timer once": {
    source: `
      import { Timers } from "splice-sdk/ws";
      const state = { roundCount: 0 };
      const timers = new Timers({ endRound() { state.roundCount++; } });
      const started = sleep(1).then(() => { timers.set("endRound", 0); });
      wss.on("connection", (socket) => socket.on("message", async () => {
        await started;
        socket.send(timers.snapshotTimers().entries.size + state.roundCount);
      }));
      await serve({ state, timers });`,
    messages: ["", "", ""],
    expected: ["1", "1"],
  },
  "a module's timeout runs again if a function fills a local variable":
    buildLoader("() => loadPrices()"),
  "a module's timeout runs again if a method fills a local variable":
    buildLoader("() => loader.refresh()"),
  "a timeout from a module's chained timeouts refuses moves": buildGame(
    "runLoop(); await serve({ state });",
  ),
  "a timeout from the sleep loop of handleActivate refuses moves": buildGame(
    "await serve({ state, handleActivate() { runSleepLoop(); } });",
  ),
  "a module's fired timeout does not run again, unless it has started a loop": {
    source: `
      const state = { bonusCount: 0, tickCount: 0 };
      setTimeout(() => state.bonusCount++, 1);
      async function runDay() { await sleep(1); state.tickCount++; setTimeout(runNight, 5); }
      function runNight() { setTimeout(runDay, 5); }
      setTimeout(() => runDay(), 2);
      wss.on("connection", (socket) => socket.on("message", async () => {
        for (const end = state.tickCount + 3; state.tickCount < end; ) await sleep(5);
        socket.send(state.bonusCount);
      }));
      await serve({ state });`,
    messages: ["", ""],
    expected: ["1", "1"],
  },
});

test("a revision with edited callbacks keeps a cleared timer cleared, and a pending one pending", async (context) => {
  const source = `${WS_PRELUDE}
    wss.on("connection", (socket) => {
      const login = setTimeout(() => socket.close(4001, "revision 1"), 600_000);
      const heartbeat = setInterval(() => socket.ping("revision 1"), 500_000);
      socket.on("message", () => {
        socket.send([login._destroyed, heartbeat._destroyed].join());
        clearTimeout(login);
      });
    });
    await serve();`;
  const { tester, path } = await startProgram(context, source);
  const client = await tester.connectWebSocket();
  await writeFile(path, source.replaceAll("revision 1", "revision 2").replace("500_", "400_"));
  for (const text of ["", ""]) await tester.sendMessage(client, text);
  assert.deepEqual(client.messages, ["false,false", "true,false"]);
  checkRefusals(tester);
});
