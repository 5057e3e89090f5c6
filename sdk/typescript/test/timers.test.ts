// Which of the target's timers and listeners continue those of the source.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { WebSocket } from "ws";

import { listPendingTimers, observeResources } from "../src/adapters/work/resources.js";
import { getLoopTime, type InternalTimeout } from "../src/adapters/work/timers.js";
import { ServiceDriver, waitUntil } from "./adapter-instances.js";

const HOUR_MS = 3_600_000;

/** Returns undefined if `timer` has ended. */
function getRemainingHours(timer?: NodeJS.Timeout): number | undefined {
  const tracked = [...listPendingTimers()].find((it) => it.timer === timer);
  return tracked && Math.round(tracked.getRemainingMs(getLoopTime()) / HOUR_MS);
}

async function startLoginServer(createCallback: (socket: WebSocket) => () => void) {
  const timers: NodeJS.Timeout[] = [];
  const driver = await ServiceDriver.startWebSockets((sockets) =>
    sockets.on("connection", async (socket) => {
      let timer: NodeJS.Timeout | undefined;
      socket.on("message", () => clearTimeout(timer));
      await sleep(1);
      timer = setTimeout(createCallback(socket), HOUR_MS);
      timers.push(timer);
    }),
  );
  return { driver, timers };
}

test("a cleared timer does not continue that of a client that has left", async () => {
  const { driver, timers } = await startLoginServer((socket) => () => socket.close());
  const [member, guest] = [await driver.connectWebSocket(), await driver.connectWebSocket()];
  await waitUntil(() => timers.length === 2);
  await driver.sendMessage(member);
  await driver.closeStream(guest);
  await driver.moveService();
  assert.deepEqual(timers.slice(2).map(getRemainingHours), [undefined]);
});

test("the timer of a client that has left refuses moves if it affects more than its socket", async () => {
  const { driver, timers } = await startLoginServer((socket) => () => {
    socket.close();
    process.emitWarning("a login has timed out");
  });
  const stream = await driver.connectWebSocket();
  await waitUntil(() => timers.length === 1);
  await driver.closeStream(stream);
  await assert.rejects(driver.moveService(), /the timer from timers.test.js:\d+ is pending/);
});

for (const [name, createCallback, sendsEarly] of [
  ["is bound", (socket: WebSocket) => socket.close.bind(socket), false],
  ["has started after the first message", (socket: WebSocket) => () => socket.close(), true],
] as const) {
  test(`a cleared timer that ${name} stays cleared`, async () => {
    const { driver, timers } = await startLoginServer(createCallback);
    const stream = await driver.connectWebSocket();
    if (sendsEarly) await driver.sendMessage(stream);
    await waitUntil(() => timers.length === 1);
    await driver.sendMessage(stream);
    await driver.moveService();
    assert.deepEqual(timers.map(getRemainingHours), [undefined, undefined]);
  });
}

for (const usesRemainingDelay of [true, false]) {
  test(`restored timers keep their own deadlines, given ${usesRemainingDelay ? "those" : "any delay"}`, async () => {
    const timers = new Map<string, NodeJS.Timeout>();
    const driver = await ServiceDriver.startWebSockets((sockets, options) => {
      const state = { hours: new Map<string, number>() };
      const startTimer = (name: string, hours: number) =>
        timers.set(
          name,
          setTimeout(() => state.hours.delete(name), hours * HOUR_MS),
        );
      sockets.on("connection", (socket) =>
        socket.on("message", (data) => {
          const [name, hours] = JSON.parse(`${data}`);
          clearTimeout(timers.get(name));
          state.hours.set(name, hours);
          startTimer(name, hours);
        }),
      );
      options.state = state;
      options.restore = () => {
        for (const [name, hours] of state.hours) startTimer(name, usesRemainingDelay ? hours : 9);
      };
    });
    const stream = await driver.connectWebSocket();
    for (const text of ['["vase",1]', '["lamp",2]', '["vase",3]'])
      await driver.sendMessage(stream, text);
    for (let index = 0; index < 2; index++) {
      await driver.moveService();
      assert.deepEqual([...timers.values()].map(getRemainingHours), [3, 2]);
    }
  });
}

test("an unrelated timer of the target does not replace a pending one", async () => {
  const driver = await ServiceDriver.startWebSockets((sockets, options) => {
    sockets.on("connection", (socket) =>
      socket.on("message", () => setTimeout(() => socket.send("reminder"), HOUR_MS)),
    );
    options.restore = () => setTimeout(() => {}, HOUR_MS);
  });
  await driver.sendMessage(await driver.connectWebSocket());
  await assert.rejects(driver.moveService(), /the timer from timers.test.js:\d+ is pending/);
});

for (const [delayMs, expected] of [
  [1, undefined],
  [HOUR_MS, 1],
]) {
  test(`a room's timer of ${delayMs} ms outlasts the client that has started it`, async () => {
    const timers: NodeJS.Timeout[] = [];
    const driver = await ServiceDriver.startWebSockets((sockets) => {
      const index = timers.length;
      sockets.on("connection", () => {
        timers[index] ??= setTimeout(
          () => sockets.emit("start"),
          index === 0 ? delayMs : 9 * HOUR_MS,
        );
      });
    });
    const first = await driver.connectWebSocket();
    await driver.connectWebSocket();
    await driver.closeStream(first);
    await driver.moveService();
    assert.deepEqual(timers.slice(1).map(getRemainingHours), [expected]);
  });
}

test("a short timer and a once listener of a slow connection listener fire once", async () => {
  const driver = await ServiceDriver.startWebSockets((sockets) =>
    sockets.on("connection", async (socket) => {
      socket.on("message", () => {});
      setTimeout(() => socket.send("timer"), 1);
      await new Promise((done) => setTimeout(() => done(0), 20));
      socket.once("message", () => socket.send("listener"));
    }),
  );
  const stream = await driver.connectWebSocket();
  await driver.sendMessage(stream);
  await driver.holder.waitUntilIdle();
  await driver.sendMessage(stream);
  await driver.moveService();
  await driver.sendMessage(stream);
  await driver.holder.waitUntilIdle();
  assert.deepEqual(driver.listOutput(stream), ["timer", "listener"]);
});

test("a module's timeout counts as a sleep only if it resolves an older promise", async () => {
  observeResources();
  const timers = [setTimeout(async () => {}, 1)];
  const delay = new Promise<void>((resolve) => timers.push(setTimeout(() => resolve(), 1)));
  const tracked = timers.map((timer) => [...listPendingTimers()].find((it) => it.timer === timer));
  await delay;
  assert.deepEqual(
    tracked.map((it) => it?.lineage?.hasResolvedPromise),
    [false, true],
  );
});

test("timers that are overdue at the snapshot fire in the order of their deadlines", async () => {
  const driver = await ServiceDriver.startWebSockets((sockets, options) => {
    const timers: NodeJS.Timeout[] = [];
    sockets.on("connection", (socket) => {
      timers.push(setTimeout(() => socket.send("second"), HOUR_MS));
      timers.push(setTimeout(() => socket.send("first"), 2 * HOUR_MS));
    });
    // The deadlines pass while the pause blocks the event loop.
    options.handleStart = ({ state }) => {
      const setPhase = state.setPhase.bind(state);
      state.setPhase = (phase) => {
        for (const [index, timer] of phase === "waiting" ? timers.entries() : [])
          (timer as InternalTimeout)._idleStart -= 2 * (index + 1) * HOUR_MS;
        setPhase(phase);
      };
    };
  });
  const stream = await driver.connectWebSocket();
  await driver.moveService();
  await waitUntil(() => driver.listOutput(stream).length === 2);
  assert.deepEqual(driver.listOutput(stream), ["first", "second"]);
});
