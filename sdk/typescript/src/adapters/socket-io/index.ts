/** Makes a Socket.IO server movable. See docs/adapters.md. */

import "../namespace-request.js";

import { createServer } from "node:http";

import type { Server } from "socket.io";

import type { Context } from "../../context.js";
import { serve } from "../../runtime.js";
import type { Service } from "../../service.js";
import type { AdapterOptions } from "../adapter-service.js";
import type { InternalServer } from "./internals.js";
import { SocketIoService } from "./service.js";

export { Timers } from "../movable-timers.js";
export { Parts } from "../parts.js";
export { AcknowledgementError } from "../work/pending-work.js";
export type { AdapterOptions };

/** A server with any event types. */
type AnyServer = Pick<Server, "engine"> & {
  attach(server: ReturnType<typeof createServer>): unknown;
};

/** Replaces `listen`. Resolves once the service has moved away or stopped. */
export function serveSocketIo(io: AnyServer, options: AdapterOptions = {}): Promise<void> {
  return serve(async (context) => {
    const service = createSocketIoService(context, io, options) as SocketIoService;
    await service.redisRelay?.waitUntilConnected();
    return service;
  });
}

/** Returns the service that `serveSocketIo` runs, for the test kit. */
export function createSocketIoService(
  context: Context,
  io: AnyServer,
  options: AdapterOptions = {},
): Service {
  if (!io.engine) io.attach(createServer((_, response) => response.writeHead(404).end()));
  return new SocketIoService(context, io as unknown as InternalServer, options);
}
