// Runs the text of a server under the test kit, with each instance in a process of its own.

import assert from "node:assert/strict";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { describe, type TestContext, test } from "node:test";
import { fileURLToPath } from "node:url";

import { ServiceTester, type TesterOptions } from "splice-sdk/testing";

import { ServiceDriver } from "./adapter-instances.js";

const COMMON_PRELUDE = `
import { on, once } from "node:events";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
const server = createServer();`;

export const WS_PRELUDE = `
import { isRecovered, Parts, serveWebSockets } from "splice-sdk/ws";
import { createWebSocketStream, WebSocketServer } from "ws";
${COMMON_PRELUDE}
const wss = new WebSocketServer({ server });
const serve = (options) => serveWebSockets(wss, options).then(() => process.exit());
`;

export const SOCKET_IO_PRELUDE = `
import { serveSocketIo } from "splice-sdk/socket.io";
import { Server } from "socket.io";
${COMMON_PRELUDE}
const io = new Server(server);
const serve = (options) => serveSocketIo(io, options).then(() => process.exit());
`;

export const SOCKET_IO_PATH = "/socket.io/?EIO=4&transport=websocket";

export interface ProgramCase {
  source: string;
  /** One client sends these, each during a move. */
  messages: string[];
  /** The last messages that it receives. */
  expected: string[];
  /** The cause of each refused move. Without it, every move must complete. */
  refusal?: RegExp;
}

/** Returns the path of a module in a directory from which the library's packages resolve. */
export async function writeProgram(context: TestContext, source: string): Promise<string> {
  const directory = await mkdtemp(fileURLToPath(new URL("program-", import.meta.url)));
  context.after(() => rm(directory, { recursive: true }));
  const path = join(directory, "server.mjs");
  await writeFile(path, source);
  return path;
}

export async function startProgram(
  context: TestContext,
  source: string,
  options: TesterOptions = { comparesOutput: false },
) {
  const path = await writeProgram(context, source);
  const tester = await ServiceTester.startProgram([process.execPath, path], {
    allowsRefusals: true,
    ...options,
  });
  context.after(() => tester.stopService());
  return { tester, path };
}

export async function startDriver(context: TestContext, source: string): Promise<ServiceDriver> {
  const driver = await ServiceDriver.start([process.execPath, await writeProgram(context, source)]);
  context.after(() => driver.holder.killProgram());
  return driver;
}

export function checkRefusals({ refusals }: ServiceTester, cause?: RegExp): void {
  if (!cause) assert.deepEqual(refusals, []);
  else
    for (const refusal of refusals.length > 0 ? refusals : ["none"]) assert.match(refusal, cause);
}

export function testPrograms(prelude: string, cases: Record<string, ProgramCase>): void {
  describe("programs", { concurrency: 3 }, () => {
    for (const [name, { source, messages, expected, refusal }] of Object.entries(cases)) {
      test(name, async (context) => {
        const { tester } = await startProgram(context, prelude + source);
        const client = await tester.connectWebSocket(
          prelude === SOCKET_IO_PRELUDE ? SOCKET_IO_PATH : "/",
        );
        for (const message of messages) await tester.sendMessage(client, message);
        assert.deepEqual(client.messages.slice(-expected.length).map(String), expected);
        checkRefusals(tester, refusal);
      });
    }
  });
}
