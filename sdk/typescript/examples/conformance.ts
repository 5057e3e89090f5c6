// The service that sdk/conformance/README.md specifies.

import { setTimeout } from "node:timers/promises";

import { type Context, serve } from "splice-sdk";

const REPORT_STREAM = 1;

let state: Buffer = Buffer.alloc(0);
const parts = new Map<number, Buffer>();

function rejectInvalid<T extends Buffer | undefined>(data: T): T {
  if (data?.toString() === "invalid") throw new Error("the state is invalid");
  return data;
}

function runInstruction(context: Context, instruction: string): void {
  const [operation, target, argument, extra] = JSON.parse(instruction);
  const value = Array.isArray(argument) ? Buffer.from(argument) : argument;
  const operations: Record<string, () => void> = {
    send: () => context.send(target, value),
    broadcast: () => context.broadcast(target, value),
    finish: () => context.finish(target),
    close: () => context.close(target),
    close_websocket: () => context.closeWebSocket(target, value, extra),
    reset: () => context.reset(target, value),
    pause_reading: () => context.pauseReading(target),
    resume_reading: () => context.resumeReading(target),
    request_writable: () => context.requestWritable(target),
    request_status: () => context.requestStatus(target),
    send_datagram: () => context.sendDatagram(target, value),
    open_stream: () => context.openStream(target, value, extra),
    finish_connection: () => context.finishConnection(target),
    close_connection: () => context.closeConnection(target, value),
    set_timer: () => context.setTimer(target, value * 1000),
    cancel_timer: () => context.cancelTimer(target),
    set_state() {
      state = Buffer.from(target);
    },
    set_part() {
      parts.set(target, Buffer.from(value));
      context.markDirty(target);
    },
    remove_part() {
      parts.delete(target);
      context.markDirty(target);
    },
    async send_from_task() {
      await setTimeout(10);
      await context.call(() => context.send(target, value)).catch(() => {});
    },
  };
  operations[operation]();
}

await serve((context) => {
  const createReporter =
    (event: string) =>
    (...values: unknown[]) => {
      const encoded = values.map((value) => (value instanceof Buffer ? [...value] : value));
      context.send(REPORT_STREAM, JSON.stringify([event, ...encoded]));
    };
  return {
    snapshot: () => rejectInvalid(state),
    restore(snapshot) {
      state = rejectInvalid(snapshot);
    },
    listParts: () => parts.keys(),
    snapshotPart: (key) => rejectInvalid(parts.get(key)),
    restorePart: (key, part) => (part ? parts.set(key, rejectInvalid(part)) : parts.delete(key)),
    handleMessage(stream, message) {
      if (typeof message === "string") runInstruction(context, message);
      else context.send(stream, message);
    },
    handleActivate: createReporter("activate"),
    handleOpen: createReporter("open"),
    handleData: createReporter("data"),
    handleClose: createReporter("close"),
    handleWritable: createReporter("writable"),
    handleStatus: createReporter("status"),
    handleConnectionOpen: createReporter("connection_open"),
    handleDatagram: createReporter("datagram"),
    handleStreamOpened: createReporter("stream_opened"),
    handleConnectionClose: createReporter("connection_close"),
    handleTimer: createReporter("timer"),
  };
});
