import assert from "node:assert/strict";
import { test } from "node:test";

import type { Context, Service } from "splice-sdk";
import { ServiceTester } from "splice-sdk/testing";

type Bug = "none" | "missed markDirty" | "incomplete snapshot";

/** Keeps `messageCount` in a part, and `tickCount` in the snapshot. */
function createCounter(context: Context, bug: Bug): Service {
  let messageCount = 0;
  let tickCount = 0;
  const handleMessage = (stream: number) => {
    if (bug !== "missed markDirty") context.markDirty(7);
    context.broadcast([stream], `${++messageCount} ${tickCount}`);
  };
  return {
    snapshot: () => `${bug === "incomplete snapshot" ? 0 : tickCount}`,
    restore(snapshot) {
      tickCount = Number(snapshot);
    },
    listParts: () => [7],
    snapshotPart: () => `${messageCount}`,
    restorePart(_, part) {
      messageCount = Number(part);
    },
    handleActivate: ({ activation }) => activation === "fresh" && context.setTimer(0, 100),
    handleTimer(key) {
      tickCount++;
      context.setTimer(key, 100);
    },
    handleMessage,
    handleData: handleMessage,
    handleDatagram: (connection, data) => context.sendDatagram(connection, data),
  };
}

async function runScenario(bug: Bug, failsOver = false): Promise<void> {
  const tester = await ServiceTester.start((context) => createCounter(context, bug), { failsOver });
  const client = await tester.connectWebSocket();
  await tester.sendMessage(client, "a");
  await tester.advanceTime(350);
  const connection = await tester.openConnection();
  const stream = await tester.openStream(connection);
  await tester.sendData(stream, "b");
  await tester.sendDatagram(connection, "c");
  await tester.closeStream(stream);
  await tester.closeConnection(connection);
  await tester.stopService();
  const received = [client, stream, connection].map(({ messages }) => messages.join());
  assert.deepEqual(received, ["1 0", "2 3", "c"]);
}

test("a correct service passes", () => runScenario("none"));

test("a missed markDirty fails", () =>
  assert.rejects(runScenario("missed markDirty"), /part 7 has changed without markDirty/));

test("an incomplete snapshot fails", () =>
  assert.rejects(runScenario("incomplete snapshot"), /the snapshot is incomplete/));

test("a failover after every event finds the same bugs", async () => {
  await runScenario("none", true);
  await assert.rejects(runScenario("missed markDirty", true), /part 7 has changed/);
  await assert.rejects(runScenario("incomplete snapshot", true), /the snapshot is incomplete/);
});

for (const failsOver of [false, true]) {
  test(`an ignored removal of a part fails, with failsOver ${failsOver}`, async () => {
    const togglePart = async (ignoresRemoval: boolean) => {
      const createService = (context: Context): Service => {
        const keys = new Set<number>();
        return {
          snapshot: () => "",
          restore() {},
          listParts: () => [...keys],
          snapshotPart: (key) => (keys.has(key) ? "room" : undefined),
          restorePart: (key, part) => (part ? keys.add(key) : ignoresRemoval || keys.delete(key)),
          handleMessage(stream) {
            if (!keys.delete(1)) keys.add(1);
            context.markDirty(1);
            context.send(stream, `${keys.size}`);
          },
        };
      };
      const tester = await ServiceTester.start(createService, { failsOver });
      const client = await tester.connectWebSocket();
      for (const text of "abc") await tester.sendMessage(client, text);
      return client.messages;
    };
    assert.deepEqual(await togglePart(false), ["1", "0", "1"]);
    await assert.rejects(togglePart(true), /the snapshot is incomplete/);
  });
}
