/** Makes a Socket.IO server movable. See docs/adapters.md. */

import { createServer } from "node:http";

import type { Server } from "socket.io";

import type { Context } from "../../context.js";
import { serve } from "../../runtime.js";
import type { Service } from "../../service.js";
import { type AdapterOptions, AdapterService, type Recovery } from "../adapter-service.js";
import { HttpConnection } from "../http-connection.js";
import {
  checkValue,
  collectProperties,
  deserializeValue,
  serializeValue,
} from "../serialization.js";
import { Acknowledgements } from "./acknowledgements.js";
import { Engine } from "./engine.js";
import { observeServer } from "./interception.js";
import {
  type InternalNamespace,
  type InternalServer,
  type InternalSocket,
  SOCKET_KEYS,
  Socket,
} from "./internals.js";
import { Session, type SessionRecord } from "./session.js";

export { AcknowledgementError } from "../pending-work.js";
export type { AdapterOptions };

/** A server with any event types. */
type AnyServer = Pick<Server, "engine"> & {
  attach(server: ReturnType<typeof createServer>): unknown;
};

/** Replaces `listen`. Resolves once the service has moved away or stopped. */
export function serveSocketIo(io: AnyServer, options: AdapterOptions = {}): Promise<void> {
  return serve((context) => createSocketIoService(context, io, options));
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

/** A namespace's name, and the index of the dynamic namespace that created it, or -1. */
type NamespacePath = [name: string, parentIndex: number];

interface SessionPart {
  record: SessionRecord;
  sockets: (Pick<InternalSocket, "id" | "pid" | "rooms" | "handshake"> & { path: NamespacePath })[];
}

interface NamespaceSnapshot {
  path: NamespacePath;
  /** Moves so that a late answer to a failed acknowledgement matches no new one. */
  nextAcknowledgementId: number;
  /** `data` and the application's other properties, in the order of `socketIds`. */
  properties: object[];
  socketIds: string[];
  /** The members of each room in the order of their joins, except for sockets' private rooms. */
  rooms: Map<string, Set<string>>;
}

interface RestoredSocket {
  socket: InternalSocket;
  rooms: Set<string>;
  privateRoom: Set<string>;
}

class SocketIoService extends AdapterService<NamespaceSnapshot[]> {
  readonly acknowledgements = new Acknowledgements();
  #engine: Engine;
  /** By id, the sockets that were built ahead of the pause. The application cannot see them yet. */
  #restoredSockets = new Map<string, RestoredSocket>();
  #observedAdapters = new WeakSet<object>();

  constructor(
    context: Context,
    private readonly io: InternalServer,
    options: AdapterOptions,
  ) {
    super(context, io.httpServer, options);
    this.#engine = new Engine(io, this.output);
    observeServer(io, this);
  }

  handleMessage(stream: number, message: string | Buffer): void {
    this.#engine.streamSessions.get(stream)?.handleMessage(stream, message);
  }

  handleClose(stream: number): void {
    this.#engine.streamSessions.get(stream)?.handleClose(stream);
    this.#engine.streamSessions.delete(stream);
  }

  handleTimer(key: number): void {
    (this.#engine.sessions.get(key) ?? this.#engine.streamSessions.get(key))?.handleTimer(key);
  }

  handleConnection(socket: InternalSocket): void {
    socket.conn.markDirty();
    this.#observeRooms(socket.nsp);
  }

  override handleFreeze(): void {
    super.handleFreeze();
    this.acknowledgements.setFreezing(true);
  }

  override handleAbort(): void {
    this.acknowledgements.setFreezing(false);
    super.handleAbort();
  }

  listParts(): Iterable<number> {
    return this.#engine.sessions.keys();
  }

  snapshotPart(key: number): Buffer | undefined {
    const session = this.#engine.sessions.get(key);
    if (!session) return;
    // A value that cannot move fails before the pause, and V8 compiles this code ahead of it.
    for (const socket of session.client.sockets.values()) {
      checkValue(collectProperties(socket, SOCKET_KEYS));
    }
    const sockets = [...session.client.sockets.values()].map(
      ({ id, pid, rooms, handshake, nsp }) => {
        return { id, pid, rooms, handshake, path: this.#getNamespacePath(nsp) };
      },
    );
    return serializeValue({ record: session.record, sockets } satisfies SessionPart);
  }

  restorePart(key: number, part: Buffer | undefined): void {
    const previous = this.#engine.sessions.get(key);
    if (previous) {
      previous.client.destroy();
      this.#engine.removeSession(previous);
    }
    if (!part) return;
    const { record, sockets } = deserializeValue<SessionPart>(part);
    const { message } = new HttpConnection(this.output, key, record.request).detachStream();
    this.io.engine.prepare(message);
    const session = new Session(this.#engine, record, message);
    const { client } = session;
    this.#engine.addSession(session);
    for (const data of record.partialPacket) session.emit("data", data);
    for (const { id, pid, rooms, handshake, path } of sockets) {
      const previousSession = { sid: id, pid, rooms: [], data: {}, missedPackets: [] };
      const socket = new Socket(this.#resolveNamespace(path), client, {}, previousSession);
      socket.handshake = handshake;
      socket.connected = true;
      client.sockets.set(id, socket);
      client.nsps.set(socket.nsp.name, socket);
      clearTimeout(client.connectTimeout);
      this.#restoredSockets.set(id, { socket, rooms, privateRoom: new Set([id]) });
    }
  }

  protected override dispatchRequest(
    type: "request" | "upgrade",
    connection: HttpConnection,
  ): void {
    if (this.#engine.isSessionRequest(connection)) {
      this.#engine.handleRequest(connection, type === "upgrade").catch((error) => {
        console.error(`the request on stream ${connection.stream} failed:`, error);
        this.refuseRequest(connection, 500);
      });
    } else if (type === "upgrade") this.refuseRequest(connection, 404);
    else super.dispatchRequest(type, connection);
  }

  protected snapshotConnections(): NamespaceSnapshot[] {
    this.acknowledgements.checkNonePending();
    return [...this.io._nsps.values()].map((namespace) => ({
      path: this.#getNamespacePath(namespace),
      nextAcknowledgementId: namespace._ids,
      properties: [...namespace.sockets.values()].map((it) => collectProperties(it, SOCKET_KEYS)),
      rooms: selectSharedRooms(namespace.adapter.rooms),
      socketIds: [...namespace.sockets.keys()],
    }));
  }

  protected recoverConnections(namespaces: NamespaceSnapshot[]): Recovery[] {
    const sockets: InternalSocket[] = [];
    for (const { path, nextAcknowledgementId, properties, socketIds, rooms } of namespaces) {
      const namespace = this.#resolveNamespace(path);
      const { adapter } = namespace;
      namespace._ids = nextAcknowledgementId;
      socketIds.forEach((id, index) => {
        const restored = this.#restoredSockets.get(id);
        if (!restored) throw new Error(`the part of socket ${id} is missing`);
        namespace.sockets.set(id, Object.assign(restored.socket, properties[index]));
        adapter.sids.set(id, restored.rooms);
        if (restored.rooms.has(id)) adapter.rooms.set(id, restored.privateRoom);
        sockets.push(restored.socket);
      });
      for (const [name, members] of rooms) adapter.rooms.set(name, members);
      // Nobody has joined, but an adapter for several servers subscribes to each room on this event.
      if (adapter.listenerCount("create-room") > 0) {
        for (const name of adapter.rooms.keys()) adapter.emit("create-room", name);
      }
      this.#observeRooms(namespace);
    }
    this.#restoredSockets.clear();
    const recoveries: Recovery[] = [];
    for (const name of ["connect", "connection"]) {
      for (const socket of sockets.filter(({ nsp }) => nsp.listenerCount(name) > 0)) {
        const completion = this.work.emitEvent(socket.nsp, name, [socket], socket.conn);
        if (completion) recoveries.push([socket.conn, completion]);
      }
    }
    return recoveries;
  }

  #observeRooms({ adapter, sockets }: InternalNamespace): void {
    if (this.#observedAdapters.has(adapter)) return;
    this.#observedAdapters.add(adapter);
    const markDirty = (_: string, id: string) => sockets.get(id)?.conn.markDirty();
    adapter.on("join-room", markDirty).on("leave-room", markDirty);
  }

  #getNamespacePath(namespace: InternalNamespace): NamespacePath {
    const parents = [...this.io.parentNsps.values()];
    return [namespace.name, parents.findIndex(({ children }) => children.has(namespace))];
  }

  /** A dynamic namespace's matcher does not run again, because its credentials may have expired. */
  #resolveNamespace([name, parentIndex]: NamespacePath): InternalNamespace {
    const parent = [...this.io.parentNsps.values()][parentIndex];
    return this.io._nsps.get(name) ?? parent?.createChild(name) ?? this.io.of(name);
  }
}

function selectSharedRooms(rooms: Map<string, Set<string>>): Map<string, Set<string>> {
  const sharedRooms = new Map<string, Set<string>>();
  rooms.forEach((members, name) => {
    if (members.size > 1 || !members.has(name)) sharedRooms.set(name, members);
  });
  return sharedRooms;
}
