// A promise that a listener has not returned refuses moves for as long as it can settle.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { isRecovered } from "splice-sdk/ws";

import { BLOCKING_AGE_MS } from "../src/holds.js";
import { ServiceDriver, waitUntil } from "./adapter-instances.js";

type Listener = (job: Promise<void>, reply: () => void) => unknown;

async function startJob(listener: Listener) {
  let finishJob = () => {};
  const job = new Promise<void>((resolve) => {
    finishJob = resolve;
  });
  const driver = await ServiceDriver.startWebSockets((sockets) =>
    sockets.on("connection", (socket) =>
      socket.on("message", () => void listener(job, () => socket.send("done"))),
    ),
  );
  const stream = await driver.connectWebSocket();
  await driver.sendMessage(stream);
  await sleep(BLOCKING_AGE_MS);
  return { driver, stream, finishJob };
}

const BLOCKING_LISTENERS: Record<string, Listener> = {
  "a callback of then": (job, reply) => job.then(reply),
  async "an await"(job, reply) {
    await job;
    reply();
  },
};

const HARMLESS_LISTENERS: Record<string, Listener> = {
  "a promise that nothing can settle": (_, reply) => new Promise(() => {}).then(reply),
  "the loser of a race": (job, reply) => Promise.race([job.then(() => {}), 0]).then(reply),
};

test("a young promise aborts the pause although a race has left one that never settles", async () => {
  const jobs = [once(new EventEmitter(), "never"), once(new EventEmitter(), "later")];
  let count = 0;
  const { driver, stream } = await startJob((_, reply) =>
    count++ === 0 ? Promise.race([jobs[0], 0]) : jobs[1].then(reply),
  );
  const beforePause = () => driver.sendMessage(stream);
  await assert.rejects(driver.moveService({ beforePause }), /a promise on the WebSocket/);
});

describe("old promises", { concurrency: true }, () => {
  for (const [name, listener] of Object.entries(BLOCKING_LISTENERS)) {
    test(`${name} refuses moves until it has run`, async () => {
      const { driver, stream, finishJob } = await startJob(listener);
      await assert.rejects(driver.moveService(), /the promise from old-promises.test.js:\d+/);
      finishJob();
      await waitUntil(() => driver.listOutput(stream).length === 1);
      await driver.moveService();
    });
  }
  test("a sleep that the target starts again refuses no move", async () => {
    const driver = await ServiceDriver.startWebSockets((sockets) =>
      sockets.on("connection", (socket) => {
        const startReminder = () => void sleep(3_600_000).then(() => socket.send("reminder"));
        if (isRecovered(socket)) startReminder();
        socket.on("message", startReminder);
      }),
    );
    await driver.sendMessage(await driver.connectWebSocket());
    await sleep(BLOCKING_AGE_MS);
    await assert.doesNotReject(driver.moveService());
  });
  for (const [name, listener] of Object.entries(HARMLESS_LISTENERS)) {
    test(`${name} refuses no move`, async () => {
      const { driver, finishJob } = await startJob(listener);
      await assert.doesNotReject(driver.moveService());
      finishJob();
    });
  }
});
