/** Makes a server of the `ws` package movable. See docs/adapters.md. */

import "../namespace-request.js";

import type { IncomingMessage, Server } from "node:http";

import type { WebSocket, WebSocketServer } from "ws";

import type { Context } from "../../context.js";
import { serve } from "../../runtime.js";
import type { Service } from "../../service.js";
import type { AdapterOptions } from "../adapter-service.js";
import { WebSocketService } from "./service.js";

export { Timers } from "../movable-timers.js";
export { Parts } from "../parts.js";

export interface WebSocketOptions extends AdapterOptions {
  /** The HTTP server whose "upgrade" listener calls `handleUpgrade`. Needed with `noServer`. */
  server?: Server;
}

/** Several servers are best passed by name, by which a new program finds each client's. */
export type WebSocketServers =
  WebSocketServer | WebSocketServer[] | Record<string, WebSocketServer>;

/** Replaces `server.listen`. Resolves once the service has moved away or stopped. */
export function serveWebSockets(
  servers: WebSocketServers,
  options: WebSocketOptions = {},
): Promise<void> {
  return serve((context) => createWebSocketService(context, servers, options));
}

/** Returns the service that `serveWebSockets` runs, for the test kit. */
export function createWebSocketService(
  context: Context,
  servers: WebSocketServers,
  options: WebSocketOptions = {},
): Service {
  const names = nameServers(servers);
  const httpServer = options.server ?? Reflect.get([...names.keys()][0], "_server");
  if (!httpServer) throw new TypeError("a WebSocketServer with noServer needs the option server");
  return new WebSocketService(context, httpServer, options, names);
}

/** Returns whether a socket or its request was opened in an earlier process, and has moved here. */
export function isRecovered(
  socketOrRequest: WebSocket | IncomingMessage | { raw: IncomingMessage },
): boolean {
  const { recovered, raw } = socketOrRequest as { recovered?: true; raw?: { recovered?: true } };
  return (recovered ?? raw?.recovered) === true;
}

function nameServers(servers: WebSocketServers): Map<WebSocketServer, string | undefined> {
  if (Array.isArray(servers)) {
    return new Map(servers.map((server) => [server, servers.length === 1 ? "" : undefined]));
  }
  if (typeof servers.handleUpgrade === "function")
    return new Map([[servers as WebSocketServer, ""]]);
  return new Map(Object.entries(servers).map(([name, server]) => [server, name]));
}
