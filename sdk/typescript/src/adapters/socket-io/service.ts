/** Attaches a Socket.IO server to the sidecar, and moves its sessions, sockets and rooms. */

import { runInNewScope } from "../../async-scope.js";
import type { Context } from "../../context.js";
import { TEST_KIT_VARIABLE } from "../../runtime.js";
import type { HttpRequest, InstanceInfo, MoveInfo, StopReason } from "../../service.js";
import { type AdapterOptions, AdapterService } from "../adapter-service.js";
import { HttpConnection, type RequestRecord } from "../http-connection.js";
import { FIRST_LOG_KEY } from "../part-keys.js";
import type { SendWindow } from "../send-window.js";
import { deserializeValue, serializeValue } from "../serialization.js";
import { collectProperties } from "../value-graph.js";
import { describeSetup, type SetupRecord } from "../work/listeners.js";
import type { Owner } from "../work/owner.js";
import { prepareRecovery, type Recovery } from "../work/recovery.js";
import { Engine } from "./engine.js";
import { listFrameworkProperties } from "./framework-properties.js";
import { observeServer } from "./interception.js";
import {
  Adapter,
  type InternalNamespace,
  type InternalServer,
  type InternalSocket,
  SOCKET_KEYS,
  Socket,
} from "./internals.js";
import { type HandlersRecord, NamespaceHandlers } from "./namespace-handlers.js";
import { getNamespacePath, type NamespacePath, resolveNamespace } from "./namespaces.js";
import { type LogRecord, RecoveryLogs } from "./recovery-log.js";
import { isLegacyAdapter, RedisRelay } from "./redis-relay.js";
import { Session, type SessionRecord } from "./session.js";
import { getOwner } from "./socket-connection.js";

type SocketPart = Pick<InternalSocket, "id" | "pid" | "rooms" | "handshake"> & {
  path: NamespacePath;
  setup?: SetupRecord;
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
  handlers?: HandlersRecord;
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

/** Release 0.2.0 sends only the namespaces. */
export class SocketIoService extends AdapterService<ServerSnapshot | NamespaceSnapshot[]> {
  readonly redisRelay?: RedisRelay;
  #engine: Engine;
  #logs: RecoveryLogs;
  #handlers: NamespaceHandlers;
  /** By id. */
  #restoredSockets = new Map<string, RestoredSocket>();
  #observedAdapters = new WeakSet<object>();
  #endAdapterBlocker?: () => void;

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
    this.#handlers = new NamespaceHandlers(io);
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
    const owner = getOwner(socket);
    // Each socket starts with a listener of "error".
    owner.middlewareEvents = owner.connection.listenerSet
      ?.listEvents()
      .filter((it) => it !== "error");
    socket.conn.markDirty();
    this.#observeRooms(socket.nsp);
  }

  override handleActivate(instance: InstanceInfo): Promise<void> {
    this.redisRelay?.activateRelay();
    return this.#handlers.observeActivation(() => super.handleActivate(instance));
  }

  override findMoveBlocker(): string | undefined {
    this.#checkAdapters();
    return super.findMoveBlocker();
  }

  override handleAbort(): void {
    this.#logs.forgetParts();
    super.handleAbort();
  }

  override handleDrain(move: MoveInfo): Promise<void> {
    this.#checkAdapters();
    return super.handleDrain(move);
  }

  async handleStop(reason: StopReason): Promise<void> {
    await this.redisRelay?.stopRelay(reason === "moved");
  }

  protected getWindow(stream: number): SendWindow | undefined {
    return this.#engine.streamSessions.get(stream)?.window;
  }

  protected override listFrameworkProperties(): Map<string, unknown> {
    return listFrameworkProperties(this.io);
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
        setup: describeSetup(getOwner(socket)),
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

  protected listConnectionValues(key: number): [Owner, unknown][] {
    const session = this.#engine.sessions.get(key);
    session?.connection.snapshotProperties();
    return Array.from(session?.client.sockets.values() ?? [], (socket) => [
      getOwner(socket),
      [socket.handshake, collectProperties(socket, SOCKET_KEYS)],
    ]);
  }

  protected collectSocketProperties(socket: object): object | undefined {
    return collectProperties(socket, SOCKET_KEYS);
  }

  protected listOwners(): Owner[] {
    return [...this.io._nsps.values()].flatMap(({ sockets }) =>
      Array.from(sockets.values(), getOwner),
    );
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
      handlers: this.#handlers.describeHandlers(namespace),
      rooms: selectSharedRooms(namespace.adapter.rooms),
      socketIds: [...namespace.sockets.keys()],
      serverId: namespace.adapter.uid,
      log: this.#logs.snapshotLog(namespace),
    }));
    return { namespaces, requests, redisClientId: this.redisRelay?.snapshotRelay() };
  }

  protected async restoreConnections(
    snapshot: ServerSnapshot | NamespaceSnapshot[],
    recovery: Recovery,
  ) {
    const {
      namespaces,
      requests = [],
      redisClientId,
    } = Array.isArray(snapshot) ? ({ namespaces: snapshot } as ServerSnapshot) : snapshot;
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
      const namespace = await resolveNamespace(
        this.io,
        record.path,
        members[0]?.part.handshake.auth,
      );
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
      recovery.addConnection(getOwner(socket));
      sockets.push(socket);
    });
    recovery.addCheck(() => {
      const cause = record.handlers && this.#handlers.verifyHandlers(namespace, record.handlers);
      if (cause)
        recovery.addSharedFailure(
          members.map(({ session }) => session),
          cause,
        );
    });
    for (const [name, members] of record.rooms) adapter.rooms.set(name, members);
    // Nobody has joined, but an adapter for several servers subscribes to each room on this event.
    if (
      adapter.listenerCount("create-room") > 0 &&
      isForSeveralServers(adapter) &&
      !this.redisRelay
    ) {
      for (const name of adapter.rooms.keys()) adapter.emit("create-room", name);
    }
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
    this.#endAdapterBlocker?.();
    if (!name) return;
    const interruptSessions = () => {
      for (const session of this.#engine.sessions.values()) session.interrupt();
    };
    const advice =
      adapter && isLegacyAdapter(adapter) ? "; use @socket.io/redis-adapter 8.2 or later" : "";
    const description = `the input from other servers (${name}${advice})`;
    this.#endAdapterBlocker = this.work.startOperation(
      this.work.serviceOwner,
      description,
      "permanent",
      interruptSessions,
    );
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
  // The first call changes the shape of the socket, and V8 must see the final one too.
  getOwner(socket);
  prepareRecovery(getOwner(socket), part.setup, namespace);
  return socket;
}

function isForSeveralServers(adapter: InternalNamespace["adapter"]): boolean {
  return (
    isLegacyAdapter(adapter) ||
    `${adapter.serverSideEmit}` !== `${Adapter.prototype.serverSideEmit}`
  );
}

function selectSharedRooms(rooms: Map<string, Set<string>>): Map<string, Set<string>> {
  const sharedRooms = new Map<string, Set<string>>();
  rooms.forEach((members, name) => {
    if (members.size > 1 || !members.has(name)) sharedRooms.set(name, members);
  });
  return sharedRooms;
}
