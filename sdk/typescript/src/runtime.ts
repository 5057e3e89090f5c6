/** Connects to the sidecar, and turns its events into calls of the service. */

import { createConnection } from "node:net";

import { FrameReader, FrameWriter, readUint64 } from "./codec.js";
import { Context, InstanceState } from "./context.js";
import { Event, PROTOCOL_VERSION, Reply } from "./frames.js";
import { Handover } from "./handover.js";
import type { Service } from "./service.js";
import { createWarmUpService, sendWarmUpEvents } from "./warm-up.js";

const SOCKET_VARIABLE = "SPLICE_SIDECAR_SOCKET";

type Handlers = Record<number, (id: number, payload: Buffer) => void>;

/** Serves until the service has moved away or is stopped. The process should then exit. */
export async function serve(createService: (context: Context) => Service): Promise<void> {
  const path = process.env[SOCKET_VARIABLE];
  if (!path) throw new Error(`${SOCKET_VARIABLE} is not set; run this with "splice sidecar --"`);
  sendWarmUpEvents(createInstance(createWarmUpService, () => {}).reader);
  const { state, reader, writer } = createInstance(createService, (bytes) => socket.write(bytes));
  const socket = createConnection(path);
  writer.writeFrame(Reply.Hello, PROTOCOL_VERSION);
  try {
    await new Promise<void>((resolve, reject) => {
      socket.on("data", (chunk) => {
        try {
          reader.readChunk(chunk);
          if (state.phase === "stopped") resolve();
        } catch (error) {
          reject(error);
        }
      });
      socket.on("error", reject);
      socket.on("end", () => reject(new Error("the sidecar closed its socket")));
    });
  } finally {
    socket.destroy();
    state.setPhase("stopped");
  }
}

function createInstance(
  createService: (context: Context) => Service,
  writeBytes: (bytes: Buffer) => void,
): { state: InstanceState; reader: FrameReader; writer: FrameWriter } {
  const state = new InstanceState();
  const writer = new FrameWriter(writeBytes);
  const context = new Context(state, writer);
  const service = createService(context);
  const handlers: Handlers = {
    ...catchErrors(buildStreamHandlers(service, context), (id) => context.reset(id)),
    ...catchErrors(buildConnectionHandlers(service), (id) => context.closeConnection(id)),
    ...buildInstanceHandlers(service, state, new Handover(service, state, writer)),
    [Event.Ping]: (stream) => writer.writeFrame(Reply.Pong, stream),
  };
  const reader = new FrameReader((type, id, payload) => handlers[type]?.(id, payload));
  return { state, reader, writer };
}

function buildStreamHandlers(service: Service, context: Context): Handlers {
  return {
    [Event.Open]: (stream, info) => service.handleOpen?.(stream, parseJson(info)),
    [Event.Data]: (stream, data) => service.handleData?.(stream, data),
    [Event.BinaryMessage]: (stream, data) => service.handleMessage?.(stream, data),
    [Event.TextMessage]: (stream, text) => service.handleMessage?.(stream, text.toString()),
    [Event.Finish]: (stream) =>
      service.handleFinish ? service.handleFinish(stream) : context.finish(stream),
    [Event.Close]: (stream, reason) => service.handleClose?.(stream, parseJson(reason)),
    [Event.Writable]: (stream) => service.handleWritable?.(stream),
    [Event.StreamStatus]: (stream, status) => service.handleStatus?.(stream, parseJson(status)),
    [Event.StreamOpened]: (stream, token) =>
      service.handleStreamOpened?.(stream || undefined, readUint64(token, 0)),
  };
}

function buildConnectionHandlers(service: Service): Handlers {
  return {
    [Event.ConnectionOpen]: (id, info) => service.handleConnectionOpen?.(id, parseJson(info)),
    [Event.Datagram]: (id, data) => service.handleDatagram?.(id, data),
    [Event.ConnectionClose]: (id, reason) => service.handleConnectionClose?.(id, parseJson(reason)),
  };
}

function buildInstanceHandlers(
  service: Service,
  state: InstanceState,
  handover: Handover,
): Handlers {
  return {
    [Event.Activate]: (_, instance) => {
      handover.resumeService();
      service.handleActivate?.(parseJson(instance));
    },
    [Event.Stop]: (_, reason) => {
      state.setPhase("stopped");
      service.handleStop?.(parseJson(reason));
    },
    [Event.Timer]: (key) => service.handleTimer?.(key),
    [Event.Prepare]: () => handover.markAllPartsDirty(),
    [Event.Copy]: () => handover.copySlice(),
    [Event.Freeze]: () => handover.freezeService(),
    [Event.Resume]: () => handover.resumeService(),
    [Event.Part]: (key, part) => handover.restorePart(key, part),
    [Event.PartRemoved]: (key) => handover.restorePart(key),
    [Event.Sync]: () => handover.confirmParts(),
    [Event.Restore]: (_, snapshot) => handover.restoreService(snapshot),
  };
}

/** Returns `handlers` with each exception logged, and followed by `abort` of the event's id. */
function catchErrors(handlers: Handlers, abort: (id: number) => void): Handlers {
  const guarded: Handlers = {};
  for (const [type, handler] of Object.entries(handlers)) {
    guarded[Number(type)] = (id, payload) => {
      try {
        handler(id, payload);
      } catch (error) {
        console.error(`the service failed on ${Event[Number(type)]} with id ${id}:`, error);
        abort(id);
      }
    };
  }
  return guarded;
}

function parseJson<T>(payload: Buffer): T {
  return JSON.parse(payload.toString());
}
