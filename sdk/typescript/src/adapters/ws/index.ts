/** Makes a server of the `ws` package movable. See docs/adapters.md. */

import type { Server } from "node:http";

import type { WebSocket, WebSocketServer } from "ws";

import type { Context } from "../../context.js";
import { serve } from "../../runtime.js";
import type { CloseReason, HttpRequest, Service } from "../../service.js";
import { type AdapterOptions, AdapterService, type Recovery } from "../adapter-service.js";
import { HttpConnection } from "../http-connection.js";
import { checkValue, collectProperties } from "../serialization.js";
import { MovableWebSocket } from "./websocket.js";

export interface WebSocketOptions extends AdapterOptions {
  /** The HTTP server whose "upgrade" listener calls `handleUpgrade`. Needed with `noServer`. */
  server?: Server;
}

/** Replaces `server.listen`. Resolves once the service has moved away or stopped. */
export function serveWebSockets(
  servers: WebSocketServer | WebSocketServer[],
  options: WebSocketOptions = {},
): Promise<void> {
  return serve((context) => createWebSocketService(context, servers, options));
}

/** Returns the service that `serveWebSockets` runs, for the test kit. */
export function createWebSocketService(
  context: Context,
  servers: WebSocketServer | WebSocketServer[],
  options: WebSocketOptions = {},
): Service {
  const serverList = [servers].flat();
  const httpServer = options.server ?? Reflect.get(serverList[0], "_server");
  if (!httpServer) throw new TypeError("a WebSocketServer with noServer needs the option server");
  return new WebSocketService(context, httpServer, options, serverList);
}

/** Returns whether `socket` was opened in an earlier process, and has moved here. */
export function isRecovered(socket: WebSocket): boolean {
  return Reflect.get(socket, "recovered") === true;
}

interface SocketPart {
  serverIndex: number;
  request: HttpRequest;
  fields: Pick<MovableWebSocket, "_protocol" | "_readyState" | "_paused">;
}

/** The application's properties on the socket of each stream. */
type SocketProperties = { streams: number[]; properties: object[] };

class WebSocketService extends AdapterService<SocketProperties> {
  #entries = new Map<number, { socket: MovableWebSocket; serverIndex: number }>();
  #frameworkKeys = new Set(Object.keys(new MovableWebSocket(this)));

  constructor(
    context: Context,
    httpServer: Server,
    options: AdapterOptions,
    private readonly servers: WebSocketServer[],
  ) {
    super(context, httpServer, options);
    for (const [index, { options }] of servers.entries()) {
      if (options.WebSocket?.name !== "WebSocket") {
        throw new TypeError("the option WebSocket of WebSocketServer is not supported");
      }
      Object.assign(options, { perMessageDeflate: false, WebSocket: this.#bindClass(index) });
    }
    for (const server of servers) this.#trackConnectionListeners(server);
  }

  handleMessage(stream: number, message: string | Buffer): void {
    this.#entries.get(stream)?.socket._handleMessage(message);
  }

  handleClose(stream: number, reason: CloseReason): void {
    const entry = this.#entries.get(stream);
    if (!entry) return;
    this.#entries.delete(stream);
    this.context.markDirty(stream);
    entry.socket._handleClose(reason);
  }

  listParts(): Iterable<number> {
    return this.#entries.keys();
  }

  snapshotPart(stream: number): string | undefined {
    const entry = this.#entries.get(stream);
    if (!entry) return;
    // A value that cannot move fails before the pause, and V8 compiles this code ahead of it.
    checkValue(collectProperties(entry.socket, this.#frameworkKeys));
    const { _connection, _protocol, _readyState, _paused } = entry.socket;
    return JSON.stringify({
      serverIndex: entry.serverIndex,
      request: _connection.request,
      fields: { _protocol, _readyState, _paused },
    } satisfies SocketPart);
  }

  restorePart(stream: number, part: Buffer | undefined): void {
    this.#entries.delete(stream);
    if (!part) return;
    const { serverIndex, request, fields }: SocketPart = JSON.parse(part.toString());
    const socket = new MovableWebSocket(this, this.servers[serverIndex].options.maxPayload);
    socket.setSocket(new HttpConnection(this.output, stream, request).detachStream());
    Object.assign(socket, fields, { recovered: true });
    socket.on("close", () => this.#getClients(serverIndex)?.delete(socket));
    this.#entries.set(stream, { socket, serverIndex });
  }

  protected snapshotConnections(): SocketProperties {
    const properties = [...this.#entries.values()].map(({ socket }) =>
      collectProperties(socket, this.#frameworkKeys),
    );
    return { streams: [...this.#entries.keys()], properties };
  }

  protected recoverConnections({ streams, properties }: SocketProperties): Recovery[] {
    // Parts arrive in any order, and `clients` must keep that of the source.
    const restoredEntries = this.#entries;
    this.#entries = new Map();
    streams.forEach((stream, index) => {
      const entry = restoredEntries.get(stream);
      if (!entry) throw new Error(`the part of stream ${stream} is missing`);
      this.#entries.set(stream, entry);
      Object.assign(entry.socket, properties[index]);
      this.#getClients(entry.serverIndex)?.add(entry.socket);
    });
    const recoveries: Recovery[] = [];
    this.#entries.forEach(({ socket, serverIndex }) => {
      const values = [socket, socket._connection.message];
      const completion = this.work.emitEvent(
        this.servers[serverIndex],
        "connection",
        values,
        socket,
      );
      if (completion) recoveries.push([socket, completion]);
    });
    return recoveries;
  }

  #trackConnectionListeners(server: WebSocketServer): void {
    const emit = server.emit.bind(server);
    server.emit = (name, ...values) => {
      if (name !== "connection") return emit(name, ...values);
      this.work.emitEvent(server, name, values, values[0]);
      return true;
    };
    if (server.options.noServer) return;
    // The server's own "upgrade" listener passes a callback that is bound to the original `emit`.
    const handleUpgrade = server.handleUpgrade.bind(server);
    server.handleUpgrade = (request, socket, head) =>
      handleUpgrade(request, socket, head, (client) => server.emit("connection", client, request));
  }

  /** Returns undefined if the server's `clientTracking` is off. */
  #getClients(serverIndex: number): Set<unknown> | undefined {
    return this.servers[serverIndex].clients;
  }

  /** Returns the class that the server at `serverIndex` instantiates for each accepted upgrade. */
  #bindClass(serverIndex: number): new () => MovableWebSocket {
    const service = this;
    return class extends MovableWebSocket {
      constructor() {
        super(service, service.servers[serverIndex].options.maxPayload);
      }

      override setSocket(connection: HttpConnection): void {
        super.setSocket(connection);
        service.#entries.set(connection.stream, { socket: this, serverIndex });
        service.context.markDirty(connection.stream);
      }
    };
  }
}
