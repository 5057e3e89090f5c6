/** The connection to the sidecar. */

import { Socket } from "node:net";

import { encodeUint64s, FrameReader, FrameWriter } from "./codec.js";
import { Context } from "./context.js";
import { Dispatcher } from "./dispatcher.js";
import {
  ALLOWS_ROLLOUTS_FLAG,
  ANSWERS_PINGS_FLAG,
  ANSWERS_REQUESTS_FLAG,
  ANSWERS_UPGRADES_FLAG,
  CHECKPOINTS_FLAG,
  Command,
  GETS_PINGS_FLAG,
  IMAGE_FLAG,
  PROTOCOL_VERSION,
  Reply,
} from "./frames.js";
import type { Awaitable, Service } from "./service.js";
import { SocketWriter } from "./socket-writer.js";
import { InstanceState } from "./state.js";
import { describeValue } from "./values.js";
import { warmUpLibrary } from "./warm-up.js";

/** @internal */
export const SOCKET_VARIABLE = "SPLICE_SIDECAR_SOCKET";
/** @internal The test kit sets it for its programs. */
export const TEST_KIT_VARIABLE = "SPLICE_TEST_KIT";
const BLOCKER_REPORT_INTERVAL_MS = 1000;
/** A process that is neither active nor a target after this long is a standby. */
const STANDBY_DELAY_MS = 5000;

/** Serves until the service has moved away or is stopped. The process should then exit. */
export async function serve(
  createService: (context: Context) => Awaitable<Service>,
): Promise<void> {
  const path = process.env[SOCKET_VARIABLE];
  if (!path) throw new Error(`${SOCKET_VARIABLE} is not set; run this with "splice sidecar --"`);
  const socket = new Socket();
  const socketWriter = new SocketWriter(socket);
  const state = new InstanceState(new FrameWriter((bytes) => socketWriter.writeBytes(bytes)));
  const context = new Context(state);
  const service = await createService(context);
  if (!service) throw new TypeError(`createService returned ${describeValue(service)}`);
  await warmUpLibrary();
  const dispatcher = new Dispatcher(service, context, state);
  const [, host, port] = /^tcp:(.+):(\d+)$/.exec(path) ?? [];
  if (host) socket.setNoDelay().connect(Number(port), host);
  else socket.connect(path);
  sendHello(service, state);
  const blockerReports = startBlockerReports(service, state);
  const standbyTimer = setTimeout(() => {
    for (const subscription of state.subscriptions.values()) subscription.discardEarlyMessages();
  }, STANDBY_DELAY_MS).unref();
  const flushOutput = () => {
    const awaitsEnd = host !== undefined && state.phase === "active";
    if (awaitsEnd) state.writer.writeFrame(Reply.Exit, 0);
    state.writer.flushFrames();
    socketWriter.flushSynchronously();
    if (awaitsEnd) socketWriter.waitForEndSynchronously();
  };
  process.on("exit", flushOutput);
  try {
    await dispatchUntilStopped(socket, dispatcher, state);
  } finally {
    process.off("exit", flushOutput);
    clearTimeout(standbyTimer);
    clearInterval(blockerReports);
    socket.destroy();
    dispatcher.stopService();
    state.rejectsCommands = true;
    state.discardDeferredCommands();
  }
}

function sendHello(service: Service, { writer, subscriptions }: InstanceState): void {
  const { settings = {} } = service;
  // A replica is not subscribed, so it would miss messages.
  const refusesReplicas = settings.refusesReplicas || subscriptions.size > 0;
  const flags =
    (service.handleWebSocketUpgrade ? ANSWERS_UPGRADES_FLAG : 0) |
    (service.handleHttpRequest ? ANSWERS_REQUESTS_FLAG : 0) |
    (service.handlePing || service.handlePong ? GETS_PINGS_FLAG : 0) |
    (settings.answersPings ? ANSWERS_PINGS_FLAG : 0) |
    (settings.adapter ? IMAGE_FLAG : 0) |
    (settings.adapter?.allowsRollouts ? ALLOWS_ROLLOUTS_FLAG : 0) |
    (refusesReplicas ? 0 : CHECKPOINTS_FLAG);
  const json = JSON.stringify({
    message_limit_bytes: settings.messageLimitBytes,
    request_body_limit_bytes: settings.requestBodyLimitBytes,
    backlog_limit_bytes: settings.backlogLimitBytes,
    ping_interval_ms: settings.pingIntervalMs,
    pong_timeout_ms: settings.pongTimeoutMs,
    rollout_option: settings.adapter && "allowsRollouts: true to the adapter's options",
  });
  writer.writeFrame(Reply.Hello, PROTOCOL_VERSION, json, encodeUint64s([PROTOCOL_VERSION, flags]));
}

/** Tells the sidecar when the work that blocks a move changes. */
function startBlockerReports(service: Service, state: InstanceState): NodeJS.Timeout {
  let reportedCause = "";
  return setInterval(() => {
    if (state.phase !== "active") return;
    const cause =
      state.holds.findBlocker(performance.now() - state.timeouts.refusal_age_ms) ??
      service.findMoveBlocker?.();
    if ((cause ?? "") === reportedCause) return;
    reportedCause = cause ?? "";
    state.writer.writeFrame(Command.SetMoveBlocker, 0, reportedCause);
  }, BLOCKER_REPORT_INTERVAL_MS).unref();
}

function dispatchUntilStopped(
  socket: Socket,
  dispatcher: Dispatcher,
  state: InstanceState,
): Promise<void> {
  const reader = new FrameReader(dispatcher);
  return new Promise((resolve, reject) => {
    /** The restore, activation or stop that the unread frames wait for. */
    let blockingStep: Promise<unknown> | undefined;
    const dispatchFrames = () => {
      try {
        blockingStep = reader.dispatchFrames();
        blockingStep?.then(() => {
          if (state.phase === "stopped") return resolve();
          socket.resume();
          dispatchFrames();
        }, reject);
      } catch (error) {
        reject(error);
      }
    };
    socket.on("data", (chunk) => {
      reader.appendChunk(chunk);
      if (blockingStep) socket.pause();
      else dispatchFrames();
    });
    const handleDisconnect = (error: Error) => {
      if (state.phase !== "stopped") reject(error);
    };
    socket.on("error", handleDisconnect);
    socket.on("end", () => handleDisconnect(new Error("the sidecar closed its socket")));
  });
}
