/** Attaches `WebSocketServer` objects to the sidecar, and moves their sockets. */

import type { IncomingMessage, Server } from "node:http";

import type { WebSocket, WebSocketServer } from "ws";

import { runInNewScope } from "../../async-scope.js";
import { waitForBlockers } from "../../awaiting.js";
import type { Context } from "../../context.js";
import type { CloseReason, HttpRequest, MoveInfo } from "../../service.js";
import { type AdapterOptions, AdapterService } from "../adapter-service.js";
import { HttpConnection, type RequestRecord } from "../http-connection.js";
import { emitRequest } from "../http-requests.js";
import type { SendWindow } from "../send-window.js";
import { collectProperties } from "../value-graph.js";
import { OWNER, type Owner } from "../work/owner.js";
import type { Recovery } from "../work/recovery.js";
import { MovableWebSocket } from "./websocket.js";

/** How long a move waits for the clients that have yet to answer a Close frame. */
const CLOSE_ANSWER_TIMEOUT_MS = 500;

interface SocketPart {
  /** Undefined if only a replay of the upgrade finds the socket's server and handlers. */
  serverName?: string;
  request: HttpRequest;
  fields: Pick<MovableWebSocket, "_protocol" | "_readyState" | "_paused" | "_sentClose">;
}

/** The application's properties on the socket of each stream, and on its request. */
interface SocketProperties {
  streams: number[];
  properties: (object | undefined)[];
  requests?: (RequestRecord | undefined)[];
  /** By stream, each `binaryType` other than the default. */
  binaryTypes?: Map<number, string>;
  /** Whether each has a listener of "message". */
  listenerFlags?: boolean[];
}

interface Entry {
  socket: MovableWebSocket;
  /** Undefined on a target until the replay. */
  server?: WebSocketServer;
  /** Whether the application's own "upgrade" listener has accepted it. */
  needsReplay: boolean;
}

export class WebSocketService extends AdapterService<SocketProperties> {
  #entries = new Map<number, Entry>();
  #frameworkKeys = new Set(Object.keys(this.#createSocket({})));
  /** The socket that the running `completeUpgrade` constructs. */
  #upgradedSocket?: MovableWebSocket;
  #isPaused = false;

  constructor(
    context: Context,
    httpServer: Server,
    options: AdapterOptions,
    private readonly serverNames: Map<WebSocketServer, string | undefined>,
  ) {
    const limits = [...serverNames.keys()].map(({ options }) => options.maxPayload || Infinity);
    super(context, httpServer, options, Math.max(...limits));
    this.settings.answersPings = true;
    for (const server of serverNames.keys()) this.#attachServer(server);
  }

  handleMessage(stream: number, message: string | Buffer): void {
    this.#entries.get(stream)?.socket._handleMessage(message);
  }

  handlePing(stream: number, data: Buffer): void {
    this.#entries.get(stream)?.socket._handlePing(data);
  }

  handlePong(stream: number, data: Buffer): void {
    this.#entries.get(stream)?.socket._handlePong(data);
  }

  protected override finishStream(stream: number): void {
    const socket = this.#entries.get(stream)?.socket;
    if (socket) socket._callAfterOutput(() => super.finishStream(stream));
    else super.finishStream(stream);
  }

  handleClose(stream: number, reason: CloseReason): void {
    this.#entries.get(stream)?.socket._handleClose(reason);
  }

  override async handleDrain(move: MoveInfo): Promise<void> {
    await super.handleDrain(move);
    const sockets = this.#listClosingSockets();
    const findSocket = () => sockets.find((it) => it._isAwaitingClose);
    await waitForBlockers(findSocket, CLOSE_ANSWER_TIMEOUT_MS, move.signal);
  }

  /** A target's connection listener would take a rejected or expelled client for a member. */
  override isBusy(isBeforeCut?: boolean): boolean {
    if (super.isBusy(isBeforeCut)) return true;
    const sockets = this.#isPaused ? this.#listClosingSockets() : [];
    for (const socket of sockets) runInNewScope(() => socket._abandonHandshake());
    return sockets.length > 0;
  }

  override handleFreeze(): void {
    this.#isPaused = true;
    super.handleFreeze();
  }

  override handleAbort(): void {
    this.#isPaused = false;
    super.handleAbort();
  }

  protected getWindow(stream: number): SendWindow | undefined {
    return this.#entries.get(stream)?.socket._window;
  }

  protected listConnectionParts(): Iterable<number> {
    return this.#entries.keys();
  }

  protected snapshotConnectionPart(stream: number): string | undefined {
    const entry = this.#entries.get(stream);
    if (!entry) return;
    const { socket, server, needsReplay } = entry;
    const { _connection, _protocol, _readyState, _paused, _sentClose } = socket;
    return JSON.stringify({
      serverName: needsReplay || !server ? undefined : this.serverNames.get(server),
      request: _connection.request,
      fields: { _protocol, _readyState, _paused, _sentClose },
    } satisfies SocketPart);
  }

  protected restoreConnectionPart(stream: number, bytes: Buffer | undefined): void {
    const previous = this.#entries.get(stream);
    if (previous) this.work.releaseOwner(previous.socket[OWNER]);
    this.#entries.delete(stream);
    if (!bytes) return;
    const part: SocketPart = JSON.parse(bytes.toString());
    const name = part.serverName;
    const [server] = [...this.serverNames].find((it) => name !== undefined && it[1] === name) ?? [];
    const socket = this.#createSocket(server?.options ?? {});
    const connection = new HttpConnection(this.output, this.work, stream, part.request);
    socket._protocol = part.fields._protocol;
    socket.setSocket(connection.detachStream());
    Object.assign(socket, part.fields, { recovered: true });
    Object.assign(connection.message, { recovered: true });
    this.#entries.set(stream, { socket, server, needsReplay: !server });
  }

  protected listConnectionValues(stream: number): unknown[] {
    const socket = this.#entries.get(stream)?.socket;
    return socket ? [collectProperties(socket, this.#frameworkKeys)] : [];
  }

  protected snapshotConnections(): SocketProperties {
    const sockets = Array.from(this.#entries.values(), ({ socket }) => socket);
    return {
      streams: [...this.#entries.keys()],
      properties: sockets.map((socket) => collectProperties(socket, this.#frameworkKeys)),
      requests: sockets.map((socket) => socket._connection.snapshotProperties()),
      listenerFlags: sockets.map((socket) => socket.listenerCount("message") > 0),
      binaryTypes: new Map(
        sockets
          .filter(({ binaryType }) => binaryType !== "nodebuffer")
          .map(({ _connection, binaryType }) => [_connection.stream, binaryType]),
      ),
    };
  }

  protected restoreConnections(
    { streams, properties, requests, binaryTypes, listenerFlags }: SocketProperties,
    recovery: Recovery,
  ) {
    // Parts arrive in any order, and `clients` must keep that of the source.
    const restoredEntries = this.#entries;
    this.#entries = new Map();
    streams.forEach((stream, index) => {
      const entry = restoredEntries.get(stream);
      if (!entry) throw new Error(`the part of stream ${stream} is missing`);
      const { socket, server } = entry;
      this.#entries.set(stream, entry);
      Object.assign(socket, properties[index]);
      socket.binaryType = binaryTypes?.get(stream) ?? socket.binaryType;
      if (requests?.[index] && socket._connection.restoreProperties(requests[index]))
        entry.needsReplay = true;
      recovery.addConnection(socket[OWNER], listenerFlags?.[index]);
      (server ?? this.#getOnlyServer())?.clients?.add(socket as unknown as WebSocket);
    });
    return () => {
      for (const entry of [...this.#entries.values()])
        runInNewScope(() => this.#recoverSocket(entry, recovery));
    };
  }

  #recoverSocket({ socket, server, needsReplay }: Entry, recovery: Recovery): void {
    const { _connection: connection, [OWNER]: owner } = socket;
    if (server && !needsReplay) {
      connection.restoreHead();
      this.work.emitEvent(server, "connection", [socket, connection.message], owner, "setup");
      return;
    }
    const endOperation = this.work.startOperation(owner, "the replay of the upgrade", "setup");
    connection.startReplay((problem) => {
      endOperation();
      if (problem) recovery.addFailure(owner.connection, problem);
    });
    emitRequest(this.httpServer, "upgrade", connection);
  }

  #listClosingSockets(): MovableWebSocket[] {
    const sockets = Array.from(this.#entries.values(), ({ socket }) => socket);
    return sockets.filter((it) => it._isAwaitingClose);
  }

  #getOnlyServer(): WebSocketServer | undefined {
    return this.serverNames.size === 1 ? [...this.serverNames.keys()][0] : undefined;
  }

  #createSocket(options: WebSocketServer["options"]): MovableWebSocket {
    return new MovableWebSocket(this.output, options, (stream) => {
      const { socket, server = this.#getOnlyServer() } = this.#entries.get(stream) ?? {};
      server?.clients?.delete(socket as unknown as WebSocket);
      this.#entries.delete(stream);
      this.context.markDirty(stream);
    });
  }

  #attachServer(server: WebSocketServer): void {
    // A bundler changes the name of the default class, so this looks for a subclass of it.
    if (Object.getPrototypeOf(server.options.WebSocket).prototype?.ping) {
      throw new TypeError("the option WebSocket of WebSocketServer is not supported");
    }
    const service = this;
    function getUpgradedSocket() {
      return service.#upgradedSocket;
    }
    Object.assign(server.options, { perMessageDeflate: false, WebSocket: getUpgradedSocket });
    const emit = server.emit.bind(server);
    server.emit = (name, ...values) => {
      const owner: Owner | undefined = name === "connection" ? values[0]?.[OWNER] : undefined;
      if (!owner) return emit(name, ...values);
      this.work.emitEvent(server, "connection", values, owner, "setup");
      return true;
    };
    const completeUpgrade = Reflect.get(server, "completeUpgrade").bind(server);
    Reflect.set(server, "completeUpgrade", (...values: unknown[]) => {
      const connection = values.find((value) => value instanceof HttpConnection);
      if (!connection) throw new TypeError("handleUpgrade needs the socket of an upgrade event");
      const ownCallback = values.pop() as (socket: unknown, request: IncomingMessage) => unknown;
      // The server's own "upgrade" listener passes a callback that is bound to the original `emit`.
      const callback = server.options.noServer
        ? ownCallback
        : server.emit.bind(server, "connection");
      const socket =
        this.#entries.get(connection.stream)?.socket ?? this.#createSocket(server.options);
      socket._options = server.options;
      this.#upgradedSocket = socket;
      const negotiatedProtocol = this.#entries.has(connection.stream)
        ? socket._protocol
        : undefined;
      const { handleProtocols } = server.options;
      if (negotiatedProtocol !== undefined) {
        // The whole offer may carry a token. A program that prefers another protocol is asked again.
        server.options.handleProtocols = (offer, request) => {
          const choice = handleProtocols?.(offer, request);
          if (!handleProtocols || !negotiatedProtocol || choice === negotiatedProtocol)
            return negotiatedProtocol;
          return handleProtocols(new Set([negotiatedProtocol]), request);
        };
        socket._protocol = "";
      }
      const acceptSocket = (_: unknown, request: IncomingMessage) => {
        if (negotiatedProtocol !== undefined && socket._protocol !== negotiatedProtocol) {
          const name = JSON.stringify(negotiatedProtocol);
          return connection.endReplay(`has the subprotocol ${name}, which the target declines`);
        }
        const entry = { socket, server, needsReplay: server.options.noServer === true };
        this.#entries.set(connection.stream, entry);
        this.context.markDirty(connection.stream);
        connection.reapplyProperties();
        this.work.callListener(
          callback,
          undefined,
          "upgrade",
          [socket, request],
          connection.owner,
          "setup",
        );
        connection.finishReplay();
      };
      try {
        completeUpgrade(...values, acceptSocket);
      } finally {
        if (negotiatedProtocol !== undefined) server.options.handleProtocols = handleProtocols;
      }
    });
  }
}
