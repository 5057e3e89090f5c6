// What needs whole processes: the exit, the test kit's comparison, and the variables of many clients.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { ServiceTester } from "splice-sdk/testing";

import { Command, Event } from "../src/frames.js";
import { Instance } from "../src/testing/instance.js";
import { waitUntil } from "./adapter-instances.js";
import {
  SOCKET_IO_PATH,
  SOCKET_IO_PRELUDE,
  startDriver,
  startProgram,
  WS_PRELUDE,
  writeProgram,
} from "./programs.js";

const _CLIENT_COUNT = 100;

const buildService = (handler: string) => `
  import { serve } from "splice-sdk";
  let count = 0;
  await serve((context) => ({ handleMessage(stream) { ${handler} }, snapshot: () => "", restore() {} }));
  process.exit();`;

test("output that precedes finishService and an exit arrives", async (context) => {
  const handler = `for (const letter of "abc") context.send(stream, letter.repeat(1e6));
    context.finishService();
    process.exit();`;
  const driver = await startDriver(context, buildService(handler));
  await driver.sendMessage(1);
  await waitUntil(() => driver.listOutput(0, [Command.FinishService]).length === 1);
  assert(driver.listOutput(1).join("") === [..."abc"].map((it) => it.repeat(1e6)).join(""));
});

test("an adapter's text that precedes an exit arrives", async (context) => {
  const source = `${WS_PRELUDE}
    wss.on("connection", (socket) => socket.on("message", () => { socket.send("bye"); process.exit(); }));
    await serve();`;
  const command = [process.execPath, await writeProgram(context, source)];
  const tester = await ServiceTester.startProgram(command, { comparesOutput: false });
  const { id } = await tester.connectWebSocket();
  const holder: Instance = Reflect.get(tester, "mover").holder;
  context.after(() => holder.killProgram());
  await holder.sendEvent(Event.TextMessage, id);
  await waitUntil(() => holder.commands.some(({ payload }) => `${payload}` === "bye"));
});

test("the test kit finds a program's incomplete snapshot", async (context) => {
  const { tester } = await startProgram(
    context,
    buildService("context.send(stream, String(++count));"),
    {},
  );
  const client = await tester.connectWebSocket();
  await tester.sendMessage(client, "");
  await assert.rejects(tester.sendMessage(client, ""), /the snapshot is incomplete/);
});

test("the test kit passes a correct program with ids and asynchronous listeners", async (context) => {
  const source = `${SOCKET_IO_PRELUDE}
    io.on("connection", (socket) => socket.on("id", async () => socket.send(await sleep(50, socket.id))));
    await serve();`;
  const { tester } = await startProgram(context, source, {});
  const client = await tester.connectWebSocket(SOCKET_IO_PATH);
  for (const packet of ["40", '42["id"]']) await tester.sendMessage(client, packet);
  assert.deepEqual([client.messages.length, tester.refusals], [3, []]);
});

test("the test kit shows the module variable that a rollout would reset", async (context) => {
  const source = `${WS_PRELUDE}
    let count = 0;
    wss.on("connection", (socket) => socket.on("message", () => socket.send(++count)));
    await serve();`;
  const { tester } = await startProgram(context, source, {});
  const client = await tester.connectWebSocket();
  await tester.sendMessage(client, "");
  await assert.rejects(
    tester.sendMessage(client, ""),
    /a rollout resets state that the program does not declare: .*'1'.*never moved sent .*'2'/,
  );
});

test("the test kit reports a program that exits at its start", async () => {
  const command = [process.execPath, "--eval", "process.exit(3)"];
  await assert.rejects(ServiceTester.startProgram(command), /exited with status 3/);
});

test("a process that has waited 5 s as a standby keeps no message of a subscription", async (context) => {
  const source = `
    import { serve } from "splice-sdk";
    await serve((context) => {
      const subscription = context.createSubscription("relay", {
        async subscribe() {},
        async unsubscribe() {},
        async publish() {},
        handleMessage: (_, text) => context.send(1, text),
      });
      subscription.addChannel("news");
      subscription.pushMessage("news", "early");
      return { handleMessage: () => subscription.pushMessage("news", "late"), snapshot: () => "", restore() {} };
    });`;
  const standby = await Instance.create([process.execPath, await writeProgram(context, source)]);
  context.after(() => standby.killProgram());
  await standby.waitUntilIdle();
  await sleep(5100);
  await standby.waitUntilIdle();
  await standby.activateService(1);
  await standby.sendEvent(Event.TextMessage, 1);
  await waitUntil(() => standby.commands.length > 0);
  assert.equal(`${standby.commands[0].payload}`, "late");
});
