/** Attaches a Socket.IO server to the sidecar, and moves its sessions, sockets and rooms. */

import { runInNewScope } from "../../async-scope.js";
import type { Context } from "../../context.js";
import { MoveRefusedError } from "../../holds.js";
import { TEST_KIT_VARIABLE } from "../../runtime.js";
import type { HttpRequest, InstanceInfo, MoveInfo, StopReason } from "../../service.js";
import { type AdapterOptions, AdapterService } from "../adapter-service.js";
import { HttpConnection, type RequestRecord } from "../http-connection.js";
import { FIRST_LOG_KEY } from "../part-keys.js";
import type { SendWindow } from "../send-window.js";
import { deserializeValue, serializeValue } from "../serialization.js";
import { collectProperties } from "../value-graph.js";
import type { Recovery } from "../work/recovery.js";
import { Engine } from "./engine.js";
import { observeServer } from "./interception.js";
import {
  Adapter,
  type InternalNamespace,
  type InternalServer,
  type InternalSocket,
  SOCKET_KEYS,
  Socket,
} from "./internals.js";
import { getNamespacePath, type NamespacePath, resolveNamespace } from "./namespaces.js";
import { type LogRecord, RecoveryLogs } from "./recovery-log.js";
import { isLegacyAdapter, RedisRelay } from "./redis-relay.js";
import { Session, type SessionRecord } from "./session.js";
import { getOwner, hasInputListener } from "./socket-connection.js";

type SocketPart = Pick<InternalSocket, "id" | "pid" | "rooms" | "handshake"> & {
  path: NamespacePath;
};

interface SessionPart {
  record: SessionRecord;
  sockets: SocketPart[];
}

interface NamespaceSnapshot {
  path: NamespacePath;
  /** Moves so that a late answer to an acknowledgement that has timed out matches no new one. */
  nextAcknowledgementId: number;
  /** `data` and the application's other properties, in the order of `socketIds`. */
  properties: (object | undefined)[];
  /** In the same order. One has no `headers` if they are those of its request. */
  handshakes?: InternalSocket["handshake"][];
  /** Whether each has a listener for its events. */
  listenerFlags?: boolean[];
  /** Whether each has a middleware of `socket.use`. */
  middlewareFlags?: boolean[];
  middlewareCount?: number;
  /** Release 0.4.0 sends this instead, without the middlewares of the start. */
  handlers?: { middlewareCount: number };
  socketIds: string[];
  /** The members of each room in the order of their joins, except for sockets' private rooms. */
  rooms: Map<string, Set<string>>;
  /** The id by which an adapter for several servers ignores its own messages. */
  serverId?: string;
  log?: LogRecord;
}

interface ServerSnapshot {
  namespaces: NamespaceSnapshot[];
  /** By the key of the session. */
  requests?: [number, RequestRecord][];
  redisClientId?: string;
}

interface RestoredSocket {
  part: SocketPart;
  session: Session;
  /** Built ahead of the pause, if its namespace exists. The application cannot see it yet. */
  socket?: InternalSocket;
  privateRoom: Set<string>;
}

export class SocketIoService extends AdapterService<ServerSnapshot> {
  readonly redisRelay?: RedisRelay;
  #engine: Engine;
  #logs: RecoveryLogs;
  /** By id. */
  #restoredSockets = new Map<string, RestoredSocket>();
  #observedAdapters = new WeakSet<object>();

  constructor(
    context: Context,
    private readonly io: InternalServer,
    options: AdapterOptions,
  ) {
    super(context, io.httpServer, options, io.engine.opts.maxHttpBufferSize);
    this.#engine = new Engine(
      io,
      this.output,
      context.state.isInTestKit || TEST_KIT_VARIABLE in process.env,
    );
    this.#logs = new RecoveryLogs(io);
    observeServer(io, this);
    this.redisRelay = RedisRelay.attachServer(context, io, this.work);
  }

  handleMessage(stream: number, message: string | Buffer): void {
    this.#engine.streamSessions.get(stream)?.handleMessage(stream, message);
  }

  handleClose(stream: number, { name }: { name: string }): void {
    const reason = name === "message_too_large" ? "transport error" : "transport close";
    this.#engine.streamSessions.get(stream)?.handleClose(stream, reason);
    this.#engine.streamSessions.delete(stream);
  }

  override handleTimer(key: number): void {
    const session = this.#engine.sessions.get(key) ?? this.#engine.streamSessions.get(key);
    if (session) session.handleTimer(key);
    else super.handleTimer(key);
  }

  handleConnection(socket: InternalSocket): void {
    socket.conn.markDirty();
    this.#observeRooms(socket.nsp);
  }

  override handleActivate(instance: InstanceInfo): Promise<void> {
    this.redisRelay?.activateRelay();
    return super.handleActivate(instance);
  }

  override handleAbort(): void {
    this.#logs.forgetParts();
    super.handleAbort();
  }

  override handleDrain(move: MoveInfo): Promise<void> {
    this.#checkAdapters();
    return super.handleDrain(move);
  }

  override async snapshot(): Promise<Buffer> {
    if (this.redisRelay) await this.redisRelay.flushPublications();
    return super.snapshot();
  }

  async handleStop(reason: StopReason): Promise<void> {
    await this.redisRelay?.stopRelay(reason === "moved");
  }

  protected getWindow(stream: number): SendWindow | undefined {
    return this.#engine.streamSessions.get(stream)?.window;
  }

  protected override canRequestWait(request: HttpRequest): boolean {
    return !this.#engine.continuesSession(request);
  }

  protected override hasUnsentOutput(): boolean {
    return [...this.#engine.sessions.values()].some(({ record }) => record.outbox.length > 0);
  }

  protected override dispatchRequest(
    type: "request" | "upgrade",
    connection: HttpConnection,
  ): void {
    if (this.#engine.isSessionRequest(connection)) {
      this.#engine.handleRequest(connection, type === "upgrade").catch((error) => {
        console.error(`the request on stream ${connection.stream} failed:`, error);
        connection.refuseRequest(500);
      });
    } else if (type === "upgrade") connection.refuseRequest(404);
    else super.dispatchRequest(type, connection);
  }

  protected listConnectionParts(): Iterable<number> {
    return [...this.#engine.sessions.keys(), ...this.#logs.listParts()];
  }

  protected snapshotConnectionPart(key: number): Buffer | undefined {
    if (key >= FIRST_LOG_KEY) return this.#logs.snapshotPart(key);
    const session = this.#engine.sessions.get(key);
    if (!session) return;
    const sockets = Array.from(session.client.sockets.values(), (socket) => {
      const { id, pid, rooms, handshake, nsp } = socket;
      return {
        id,
        pid,
        rooms,
        handshake,
        path: getNamespacePath(nsp),
      };
    });
    return serializeValue({ record: session.record, sockets } satisfies SessionPart);
  }

  protected restoreConnectionPart(key: number, bytes: Buffer | undefined): void {
    if (key >= FIRST_LOG_KEY) {
      this.#logs.restorePart(key, bytes);
      return;
    }
    const previous = this.#engine.sessions.get(key);
    if (previous) {
      previous.client.destroy();
      this.#engine.removeSession(previous);
    }
    if (!bytes) return;
    const { record, sockets } = deserializeValue<SessionPart>(bytes);
    const connection = new HttpConnection(
      this.output,
      this.work,
      key,
      record.request,
    ).detachStream();
    this.io.engine.prepare(Object.assign(connection.message, { recovered: true }));
    const session = new Session(this.#engine, record, connection);
    this.#engine.addSession(session);
    for (const data of record.partialPacket) session.emit("data", data);
    for (const part of sockets) {
      const namespace = this.io._nsps.get(part.path[0]);
      const socket = namespace && createSocket(namespace, session, part);
      this.#restoredSockets.set(part.id, {
        part,
        session,
        socket,
        privateRoom: new Set([part.id]),
      });
    }
  }

  protected listConnectionValues(key: number): unknown[] {
    const sockets = this.#engine.sessions.get(key)?.client.sockets.values() ?? [];
    return Array.from(sockets, (it) => [it.handshake, collectProperties(it, SOCKET_KEYS)]);
  }

  protected snapshotConnections(): ServerSnapshot {
    const requests: [number, RequestRecord][] = [];
    for (const [key, { connection }] of this.#engine.sessions) {
      const properties = connection.snapshotProperties();
      if (properties) requests.push([key, properties]);
    }
    const namespaces = Array.from(this.io._nsps.values(), (namespace) => ({
      path: getNamespacePath(namespace),
      nextAcknowledgementId: namespace._ids,
      properties: Array.from(namespace.sockets.values(), (it) =>
        collectProperties(it, SOCKET_KEYS),
      ),
      handshakes: Array.from(namespace.sockets.values(), ({ handshake, conn }) =>
        handshake.headers === conn.request.headers
          ? { ...handshake, headers: undefined }
          : handshake,
      ),
      listenerFlags: Array.from(namespace.sockets.values(), hasInputListener),
      middlewareFlags: Array.from(namespace.sockets.values(), (it) => it.fns.length > 0),
      middlewareCount: new Set(namespace._fns).size,
      rooms: selectSharedRooms(namespace.adapter.rooms),
      socketIds: [...namespace.sockets.keys()],
      serverId: namespace.adapter.uid,
      log: this.#logs.snapshotLog(namespace),
    }));
    return { namespaces, requests, redisClientId: this.redisRelay?.snapshotRelay() };
  }

  protected async restoreConnections(
    { namespaces, requests = [], redisClientId }: ServerSnapshot,
    recovery: Recovery,
  ) {
    this.redisRelay?.restoreRelay(redisClientId);
    const sockets: InternalSocket[] = [];
    // The restored state already has what these listeners did to it on the source.
    const emitsNamespaces =
      this.io.of("/").listenerCount("new_namespace") > 0 &&
      namespaces.some(({ path }) => !this.io._nsps.has(path[0]));
    const undoChanges = emitsNamespaces ? this.saveState() : undefined;
    for (const record of namespaces) {
      const members = record.socketIds.map((id) => {
        const restored = this.#restoredSockets.get(id);
        if (!restored) throw new Error(`the part of socket ${id} is missing`);
        return restored;
      });
      const isNew = !this.io._nsps.has(record.path[0]);
      const namespace = await resolveNamespace(
        this.io,
        record.path,
        members[0]?.part.handshake.auth,
      );
      // A namespace that a listener has created would otherwise admit clients without its checks.
      if (namespace && isNew) recovery.addCheck(() => findMissingMiddleware(namespace, record));
      if (namespace) this.#restoreNamespace(namespace, record, members, recovery, sockets);
      else {
        const problem = `is in the namespace ${record.path[0]}, which the target lacks`;
        for (const { session } of members) recovery.addFailure(session, problem);
      }
    }
    undoChanges?.();
    this.#restoredSockets.clear();
    this.#logs.forgetParts();
    const replayedSessions = new Set<Session>();
    for (const [key, properties] of requests) {
      const session = this.#engine.sessions.get(key);
      if (session?.connection.restoreProperties(properties)) replayedSessions.add(session);
      else session?.connection.restoreHead();
    }
    return () => {
      for (const socket of sockets)
        if (!replayedSessions.has(socket.conn)) this.#emitConnection(socket);
      for (const session of replayedSessions) {
        const endOperation = this.work.startOperation(
          session.owner,
          "Engine.IO's middlewares",
          "setup",
        );
        const handleEnd = (problem?: string) => {
          if (problem) recovery.addFailure(session, problem);
          else for (const socket of session.client.sockets.values()) this.#emitConnection(socket);
          endOperation();
        };
        runInNewScope(() => this.#engine.replayMiddlewares(session.connection, handleEnd));
      }
    };
  }

  #restoreNamespace(
    namespace: InternalNamespace,
    record: NamespaceSnapshot,
    members: RestoredSocket[],
    recovery: Recovery,
    sockets: InternalSocket[],
  ): void {
    const { adapter } = namespace;
    namespace._ids = record.nextAcknowledgementId;
    if (record.serverId && adapter.uid) adapter.uid = record.serverId;
    this.#logs.restoreLog(namespace, record.log);
    members.forEach((member, index) => {
      const { part, session, privateRoom } = member;
      const socket = member.socket ?? createSocket(namespace, session, part);
      socket.handshake = record.handshakes?.[index] ?? socket.handshake;
      socket.handshake.headers ??= session.request.headers;
      namespace.sockets.set(part.id, Object.assign(socket, record.properties[index]));
      adapter.sids.set(part.id, part.rooms);
      if (part.rooms.has(part.id)) adapter.rooms.set(part.id, privateRoom);
      recovery.addConnection(getOwner(socket), record.listenerFlags?.[index]);
      // A namespace's middleware does not run again, so a check that it has added would be gone.
      const cause = `the socket ${part.id} has a middleware of socket.use that the connection listener does not add again`;
      if (record.middlewareFlags?.[index])
        recovery.addCheck(() => (socket.fns.length > 0 ? undefined : cause));
      sockets.push(socket);
    });
    for (const [name, members] of record.rooms) adapter.rooms.set(name, members);
    this.#observeRooms(namespace);
  }

  #emitConnection(socket: InternalSocket): void {
    const owner = getOwner(socket);
    runInNewScope(() => {
      this.work.emitEvent(socket.nsp, "connect", [socket], owner, "setup");
      this.work.emitEvent(socket.nsp, "connection", [socket], owner, "setup");
    });
  }

  /** Input from other servers that cannot be handed over concerns every client. */
  #checkAdapters(): void {
    const adapter = Array.from(this.io._nsps.values(), ({ adapter }) => adapter).find(
      (adapter) => isForSeveralServers(adapter) && !this.redisRelay?.hasAdapter(adapter),
    );
    const name = adapter ? adapter.constructor.name : this.redisRelay?.problem;
    if (!name) return;
    const advice =
      adapter && isLegacyAdapter(adapter) ? "; use @socket.io/redis-adapter 8.2 or later" : "";
    throw new MoveRefusedError(`the input from other servers (${name}${advice}) cannot move`);
  }

  #observeRooms({ adapter, sockets }: InternalNamespace): void {
    if (this.#observedAdapters.has(adapter)) return;
    this.#observedAdapters.add(adapter);
    const markDirty = (_: string, id: string) => sockets.get(id)?.conn.markDirty();
    adapter.on("join-room", markDirty).on("leave-room", markDirty);
  }
}

function createSocket(
  namespace: InternalNamespace,
  { client }: Session,
  part: SocketPart,
): InternalSocket {
  const previousSession = { sid: part.id, pid: part.pid, rooms: [], data: {}, missedPackets: [] };
  const socket = new Socket(namespace, client, {}, previousSession);
  socket.handshake = part.handshake;
  socket.connected = true;
  client.sockets.set(part.id, socket);
  client.nsps.set(namespace.name, socket);
  clearTimeout(client.connectTimeout);
  return socket;
}

function findMissingMiddleware(namespace: InternalNamespace, record: NamespaceSnapshot) {
  const expectedCount = record.middlewareCount ?? record.handlers?.middlewareCount ?? 0;
  if (new Set(namespace._fns).size >= expectedCount) return;
  return `the namespace ${namespace.name} has a middleware that the target does not add again; add it in the option restore`;
}

function isForSeveralServers(adapter: InternalNamespace["adapter"]): boolean {
  return isLegacyAdapter(adapter) || adapter.serverSideEmit !== Adapter.prototype.serverSideEmit;
}

function selectSharedRooms(rooms: Map<string, Set<string>>): Map<string, Set<string>> {
  const sharedRooms = new Map<string, Set<string>>();
  rooms.forEach((members, name) => {
    if (members.size > 1 || !members.has(name)) sharedRooms.set(name, members);
  });
  return sharedRooms;
}
