/** The connection to the sidecar. */

import { Socket } from "node:net";

import { encodeUint64s, FrameReader, FrameWriter } from "./codec.js";
import { Context } from "./context.js";
import { Dispatcher } from "./dispatcher.js";
import {
  ANSWERS_REQUESTS_FLAG,
  ANSWERS_UPGRADES_FLAG,
  MAX_PROTOCOL_VERSION,
  MIN_PROTOCOL_VERSION,
  Reply,
} from "./frames.js";
import type { Awaitable, Service } from "./service.js";
import { InstanceState } from "./state.js";
import { describeValue } from "./values.js";
import { warmUpLibrary } from "./warm-up.js";

const SOCKET_VARIABLE = "SPLICE_SIDECAR_SOCKET";

/** Serves until the service has moved away or is stopped. The process should then exit. */
export async function serve(
  createService: (context: Context) => Awaitable<Service>,
): Promise<void> {
  const path = process.env[SOCKET_VARIABLE];
  if (!path) throw new Error(`${SOCKET_VARIABLE} is not set; run this with "splice sidecar --"`);
  const socket = new Socket();
  const state = new InstanceState(new FrameWriter((bytes) => socket.write(bytes)));
  const context = new Context(state);
  const service = await createService(context);
  if (!service) throw new TypeError(`createService returned ${describeValue(service)}`);
  await warmUpLibrary();
  const dispatcher = new Dispatcher(service, context, state);
  socket.connect(path);
  sendHello(service, state.writer);
  try {
    await dispatchUntilStopped(socket, dispatcher, state);
  } finally {
    socket.destroy();
    dispatcher.stopService();
    state.rejectsCommands = true;
    state.discardDeferredCommands();
  }
}

function sendHello(service: Service, writer: FrameWriter): void {
  const flags =
    (service.handleWebSocketUpgrade ? ANSWERS_UPGRADES_FLAG : 0) |
    (service.handleHttpRequest ? ANSWERS_REQUESTS_FLAG : 0);
  // A version 1 sidecar would accept every upgrade without asking, so it must refuse us.
  const lowestVersion = flags ? 2 : MIN_PROTOCOL_VERSION;
  writer.writeFrame(Reply.Hello, lowestVersion, encodeUint64s([MAX_PROTOCOL_VERSION, flags]));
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
