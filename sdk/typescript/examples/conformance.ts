// The service that sdk/conformance/README.md specifies.

import { EventEmitter, once } from "node:events";
import { setTimeout } from "node:timers/promises";

import { type Context, type InstanceInfo, type Service, serve } from "splice-sdk";

const REPORT_STREAM = 1;
const FAILING_ID = 13;
const SLOW_ID = 50;
const DELAYS_MS: Record<string, number> = { slow: 50, hang: 3_600_000 };

let state: Buffer = Buffer.alloc(0);
let reportsHooks = false;
let blockedHook = "";
const parts = new Map<number, Buffer>();
const signals = new EventEmitter();
const snapshotInstructions: string[] = [];

function transferValue<T>(value: Buffer, consumeValue: () => T): T | Promise<T> {
  const finishTransfer = () => {
    if (value.toString().endsWith("invalid")) throw new Error("the state is invalid");
    return consumeValue();
  };
  const delayMs = DELAYS_MS[value.toString("utf8", 0, 4)];
  return delayMs ? setTimeout(delayMs).then(finishTransfer) : finishTransfer();
}

function deferCallback(context: Context, mode: string, delayMs: number, callback: () => unknown) {
  const runLater = () => setTimeout(delayMs).then(callback);
  if (mode === "handler") return runLater();
  if (mode === "callback") setImmediate(() => setImmediate(() => setImmediate(callback)));
  if (mode === "call") context.call(runLater);
  if (mode === "hold") runLater().finally(context.hold().release);
}

function runInstruction(context: Context, instruction: string): unknown {
  const [operation, target, argument, extra, headers] = JSON.parse(instruction);
  const value = Array.isArray(argument) ? Buffer.from(argument) : argument;
  const operations: Record<string, () => unknown> = {
    send: () => context.send(target, value),
    broadcast: () => context.broadcast(target, value),
    finish: () => context.finish(target),
    close: () => context.close(target),
    close_websocket: () => context.closeWebSocket(target, value, extra),
    reset: () => context.reset(target, value),
    send_ping: () => context.sendPing(target, value),
    send_pong: () => context.sendPong(target, value),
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
    respond: () => context.respond(target, value, extra, headers),
    start_response: () => context.startResponse(target, value, extra),
    accept_websocket: () => context.acceptWebSocket(target, value, extra),
    finish_service: () => context.finishService(),
    defer: () =>
      deferCallback(context, target, value * 1000, () =>
        runInstruction(context, JSON.stringify(extra)),
      ),
    after_snapshot: () => snapshotInstructions.push(JSON.stringify(target)),
    continue: () => signals.emit("continue"),
    report_hooks() {
      reportsHooks = true;
    },
    block_hook() {
      blockedHook = target;
    },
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
  return operations[operation]();
}

await serve((context) => {
  const createReporter =
    (event: string) =>
    (...values: unknown[]) => {
      if (values[0] === FAILING_ID) throw new Error(`id ${FAILING_ID} is invalid`);
      const encoded = values.map((value) => (value instanceof Buffer ? [...value] : value));
      const sendReport = () => context.send(REPORT_STREAM, JSON.stringify([event, ...encoded]));
      const isSlow =
        event === "activate"
          ? (values[0] as InstanceInfo).service_name === "slow"
          : values[0] === SLOW_ID;
      return isSlow ? setTimeout(DELAYS_MS.slow).then(sendReport) : sendReport();
    };
  const blockHook = async (name: string) => {
    blockedHook = "";
    createReporter(name)();
    await once(signals, "continue");
    createReporter(`${name}_end`)();
  };
  const saveValue = (value: Buffer) => transferValue(value, () => value);
  const httpHandlers: Partial<Service> = {
    handleWebSocketUpgrade: createReporter("websocket_upgrade"),
    handleHttpClose: createReporter("http_close"),
    async handleHttpRequest(stream, request, body) {
      if (request.path !== "/wait") return createReporter("http_request")(stream, request, body);
      await context.waitRestartable(stream, once(signals, "continue"));
      await runInstruction(context, body.toString());
    },
  };
  return {
    ...(process.env.CONFORMANCE_HTTP ? httpHandlers : {}),
    snapshot() {
      const instruction = snapshotInstructions.pop();
      if (instruction) setTimeout(1).then(() => runInstruction(context, instruction));
      return saveValue(state);
    },
    restore: (snapshot) =>
      transferValue(snapshot, () => {
        state = snapshot;
      }),
    listParts: () => parts.keys(),
    snapshotPart(key) {
      const part = parts.get(key);
      return part && saveValue(part);
    },
    restorePart: (key, part) =>
      part ? transferValue(part, () => parts.set(key, part)) : parts.delete(key),
    handleMessage: (stream, message) =>
      typeof message === "string"
        ? runInstruction(context, message)
        : context.send(stream, message),
    handleActivate: createReporter("activate"),
    isDrained: () => `${state}` !== "undrained",
    handleDrain: () => blockedHook === "drain" && blockHook("drain"),
    handleFreeze: () =>
      blockedHook === "freeze" ? blockHook("freeze") : reportsHooks && createReporter("freeze")(),
    handleAbort: () => reportsHooks && createReporter("abort")(),
    handlePing: createReporter("ping"),
    handlePong: createReporter("pong"),
    handleOpen: createReporter("open"),
    handleData: createReporter("data"),
    handleClose: createReporter("close"),
    handleWritable: createReporter("writable"),
    handleStatus: createReporter("status"),
    handleConnectionOpen: createReporter("connection_open"),
    handleDatagram: (connection, data) =>
      data.toString() === "wait"
        ? once(signals, "continue")
        : createReporter("datagram")(connection, data),
    handleStreamOpened: createReporter("stream_opened"),
    handleConnectionClose: createReporter("connection_close"),
    handleTimer: createReporter("timer"),
  };
});
