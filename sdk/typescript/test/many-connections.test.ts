// The captured variables of hundreds or thousands of connections.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Command, Event } from "../src/frames.js";
import { waitUntil } from "./adapter-instances.js";
import { startDriver, WS_PRELUDE } from "./programs.js";

for (const [name, listener, setup] of [
  ["its listener", 'if (String(data) === "set") nickname = "ann"', ""],
  [
    "another client",
    'if (String(data) === "set") for (const it of setters) it()',
    'setters.add(() => { nickname = "ann"; });',
  ],
]) {
  test(`a variable that ${name} assigns just before the pause is not lost`, async (context) => {
    const source = `${WS_PRELUDE}
      const setters = new Set();
      wss.on("connection", (socket, request) => {
        let nickname = request.url;
        if (request.url === "/last") { ${setup} }
        socket.on("message", (data) => { ${listener}; socket.send(nickname); });
      });
      await serve({ localVariables: ["setters"] });`;
    const driver = await startDriver(context, source);
    for (let index = 0; index < 1000; index++) await driver.connectWebSocket();
    const stream = await driver.connectWebSocket("/last");
    await driver.holder.waitUntilIdle();
    const beforePause = () => driver.sendMessage(setup ? 1 : stream, "set");
    await driver.moveService({ isForced: true, beforePause });
    await waitUntil(() => driver.listOutput(stream, [Command.Interrupt]).length > 0);
  });
}

test("captured objects of many clients are all compared, and more than 10,000 refuse", async (context) => {
  const source = `${WS_PRELUDE}
    wss.on("connection", (socket) => {
      const session = { count: 0 };
      socket.on("message", () => session.count++);
    });
    await serve();`;
  const driver = await startDriver(context, source);
  const streams: number[] = [];
  while (streams.length <= 10_000) streams.push(await driver.connectWebSocket());
  await driver.holder.waitUntilIdle();
  await assert.rejects(
    driver.moveService(),
    /"session" is a captured object of over 10000 connections|a pause can read/,
  );
  const changedStreams = streams.slice(-3);
  const beforePause = () => Promise.all(changedStreams.map((it) => driver.sendMessage(it)));
  await driver.moveService({ isForced: true, beforePause });
  await driver.holder.waitUntilIdle();
  for (const stream of changedStreams)
    assert.equal(driver.listOutput(stream, [Command.Interrupt]).length, 1);
});

test("the pause does not read the connections again that have had input during the scan", async (context) => {
  const source = `${WS_PRELUDE}
    import { Session } from "node:inspector";
    const probe = { callCount: 0 };
    const { post } = Session.prototype;
    Session.prototype.post = function (...values) {
      if (probe.context?.isActive === false) probe.callCount++;
      return post.apply(this, values);
    };
    // The scan reads this map after the connections that have had input.
    class Trigger extends Map {
      *entries() {
        for (const socket of probe.isArmed ? wss.clients : []) socket._handleMessage("");
        probe.isArmed = false;
      }
    }
    wss.on("connection", (socket, { url }) => {
      let nickname = url;
      const trigger = url === "/last" ? new Trigger() : null;
      socket.on("message", (data) => {
        if (data.length > 9) nickname = [nickname, trigger];
        if (String(data) === "arm") probe.isArmed = true;
        if (String(data) === "count") socket.send(probe.callCount);
      });
    });
    await serve({ localVariables: ["probe"], handleActivate(context) { probe.context = context; } });`;
  const driver = await startDriver(context, source);
  for (let index = 0; index < 200; index++) await driver.connectWebSocket();
  await driver.connectWebSocket("/last");
  await driver.sendMessage(1, "arm");
  const parts = await driver.holder.copyParts();
  for (const step of [Event.Drain, Event.Freeze]) await driver.holder.requestAnswer(step, parts);
  await driver.holder.sendEvent(Event.Resume);
  await driver.sendMessage(1, "count");
  await waitUntil(() => driver.listOutput(1).length > 0);
  assert(Number(driver.listOutput(1)[0]) < 100, `${driver.listOutput(1)} inspector calls`);
});
