/**
 * Runs the library's code once before a move does. V8 compiles a function at its first call, and
 * gives it inline caches only after several, which would otherwise happen while clients wait.
 * See journal/sidecar.md.
 */

import { type FrameReader, FrameWriter } from "./codec.js";
import type { Context } from "./context.js";
import { Event } from "./frames.js";
import type { Service } from "./service.js";

const ROUND_COUNT = 100;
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

/** Returns a stand-in for the real service, whose code must not run before its activation. */
export function createWarmUpService(context: Context): Service {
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

export function sendWarmUpEvents(reader: FrameReader): void {
  const writer = new FrameWriter((bytes) => reader.readChunk(bytes));
  for (let round = 0; round < ROUND_COUNT; round++) {
    for (const event of EVENTS) writer.writeFrame(event, 1, "{}");
    writer.flushFrames();
  }
}
