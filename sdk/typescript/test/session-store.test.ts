// The default store of a session middleware, to which no variable of the application refers.

import assert from "node:assert/strict";
import { mkdir, mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { type TestContext, test } from "node:test";
import { fileURLToPath } from "node:url";

import { ServiceTester } from "splice-sdk/testing";

const PACKAGE_SOURCE = `
  class MemoryStore extends require("node:events") {
    sessions = {};
  }
  module.exports = (store = new MemoryStore()) => (id) =>
    (store.sessions[id] = (store.sessions[id] ?? 0) + 1);
  module.exports.MemoryStore = MemoryStore;`;

async function visitTwice(context: TestContext, mode: string) {
  const directory = await mkdtemp(join(tmpdir(), "splice-"));
  context.after(() => rm(directory, { recursive: true }));
  const packagePath = join(directory, "node_modules/session/index.cjs");
  await mkdir(dirname(packagePath), { recursive: true });
  await writeFile(packagePath, PACKAGE_SOURCE);
  const script = fileURLToPath(new URL("../../test/session-store-service.js", import.meta.url));
  const command = [process.execPath, script, packagePath, mode];
  const options = { allowsRefusals: true, comparesOutput: false };
  const tester = await ServiceTester.startProgram(command, options);
  context.after(() => tester.stopService());
  const client = await tester.connectWebSocket();
  assert.deepEqual(tester.refusals, []);
  await tester.sendMessage(client, "alice");
  await tester.sendMessage(client, "alice");
  return { tester, client };
}

test("a session in a package's default store refuses the move", async (context) => {
  const { tester, client } = await visitTwice(context, "undeclared");
  assert.deepEqual(client.takeMessages(), ["1", "2"]);
  assert.match(tester.refusals.join(), /"new MemoryStore" .* external store/);
  await tester.moveService({ isForced: true });
  assert.equal(client.closeCode, 1012);
});

for (const [mode, expectedMessages] of [
  ["snapshot", ["1", "2"]],
  ["localVariables", ["1", "1"]],
] as const) {
  test(`a session store in the option ${mode} does not refuse the move`, async (context) => {
    const { tester, client } = await visitTwice(context, mode);
    assert.deepEqual(tester.refusals, []);
    assert.deepEqual(client.takeMessages(), expectedMessages);
  });
}
