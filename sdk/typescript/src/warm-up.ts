/**
 * Runs the library's code once before a move does. V8 compiles a function at its first call, and
 * gives it inline caches only after several, which would otherwise happen while clients wait.
 * See journal/sidecar.md.
 */

import { setImmediate } from "node:timers/promises";

import { FrameReader, FrameWriter } from "./codec.js";
import { Context } from "./context.js";
import { Dispatcher } from "./dispatcher.js";
import { Event } from "./frames.js";
import type { Service } from "./service.js";
import { InstanceState } from "./state.js";

const ROUND_COUNT = 100;
const TIMEOUT_MS = 50;
const EVENTS = [
  Event.Part,
  Event.Sync,
  Event.Restore,
  Event.Activate,
  Event.Data,
  Event.BinaryMessage,
  Event.TextMessage,
  Event.Datagram,
  Event.Prepare,
  Event.Freeze,
];

export async function warmUpLibrary(): Promise<void> {
  const state = new InstanceState(new FrameWriter(() => {}));
  const context = new Context(state);
  const reader = new FrameReader(new Dispatcher(createWarmUpService(context), context, state));
  const writer = new FrameWriter((bytes) => reader.appendChunk(bytes));
  const deadline = performance.now() + TIMEOUT_MS;
  for (let round = 0; round < ROUND_COUNT && performance.now() < deadline; round++) {
    for (const event of EVENTS) writer.writeFrame(event, event === Event.Prepare ? 0 : 1, "{}");
    writer.flushFrames();
    for (let step = reader.dispatchFrames(); step; step = reader.dispatchFrames()) await step;
    while (context.isActive) await state.waitForChange();
    await setImmediate();
  }
}

/** Returns a stand-in for the real service, whose code must not run before its activation. */
function createWarmUpService(context: Context): Service {
  return {
    snapshot: () => Buffer.from("{}"),
    restore() {},
    listParts: () => [1],
    snapshotPart: () => Buffer.from("{}"),
    restorePart() {},
    handleActivate: () => context.markDirty(1),
    handleData: (stream, data) => context.send(stream, data),
    handleMessage: (stream, message) => context.broadcast([stream], message),
    handleDatagram: (connection, data) => context.sendDatagram(connection, data),
  };
}
