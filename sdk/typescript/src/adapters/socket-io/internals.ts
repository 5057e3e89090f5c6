/** The private members of Socket.IO 4.8 that the adapter uses. No other file assumes any. */

import { EventEmitter } from "node:events";
import type { IncomingMessage, Server, ServerResponse } from "node:http";

import * as socketIo from "socket.io";

import type { RedisClient } from "../../redis.js";
import type { Listener, Owned } from "../work/owner.js";
import type { Session } from "./session.js";

export type Callback = (...values: unknown[]) => void;

export interface InternalEngine extends EventEmitter {
  opts: {
    pingInterval: number;
    pingTimeout: number;
    upgradeTimeout: number;
    maxHttpBufferSize: number;
    transports: string[];
    allowUpgrades: boolean;
    allowEIO3: boolean;
    cookie?: unknown;
  };
  clients: Record<string, Session>;
  clientsCount: number;
  constructor: { errorMessages: Record<number, string> };
  _computePath(options: object): string;
  _applyMiddlewares(request: IncomingMessage, response: ServerResponse, done: Callback): void;
  prepare(request: IncomingMessage): void;
  verify(
    request: IncomingMessage,
    isUpgrade: boolean,
    done: (code?: number, context?: { message?: string }) => void,
  ): void;
  generateId(request: IncomingMessage): string | Promise<string>;
}

export interface InternalServer {
  engine: InternalEngine;
  httpServer: Server;
  local: object;
  _nsps: Map<string, InternalNamespace>;
  parentNsps: Map<unknown, InternalParent>;
  parentNamespacesFromRegExp: Map<RegExp, InternalParent>;
  encoder: { encode(packet: object): unknown[] };
  _parser: { Decoder: new () => EventEmitter & { add(chunk: unknown): void } };
  _checkNamespace(
    name: string,
    auth: unknown,
    done: (namespace: InternalNamespace | false) => void,
  ): void;
  of(name: string): InternalNamespace;
}

export interface InternalParent {
  children: Set<InternalNamespace>;
  createChild(name: string): InternalNamespace;
}

export interface LoggedPacket {
  data: unknown[];
}

export interface InternalAdapter extends EventEmitter {
  nsp: InternalNamespace;
  rooms: Map<string, Set<string>>;
  sids: Map<string, Set<string>>;
  uid?: string;
  /** With `connectionStateRecovery`. */
  packets?: LoggedPacket[];
  sessions?: Map<string, object>;
  serverSideEmit: unknown;
  broadcastWithAck(
    packet: object,
    options: { flags?: { timeout?: number } },
    handleCount: (count: number) => void,
    handleAnswer: Callback,
  ): void;
  close(): void;
}

/** Of `@socket.io/redis-adapter` 8. */
export interface InternalRedisAdapter extends InternalAdapter {
  pubClient: RedisClient;
  subClient: RedisClient;
  channel: string;
  requestChannel: string;
  friendlyErrorHandler(): void;
  onmessage(pattern: null, channel: string, message: Buffer): void;
  onrequest(channel: string, message: Buffer): Promise<void>;
}

export interface InternalNamespace extends EventEmitter {
  name: string;
  server: InternalServer;
  sockets: Map<string, InternalSocket>;
  adapter: InternalAdapter;
  _ids: number;
  _fns: ((socket: InternalSocket, next: Callback) => void)[];
  _initAdapter(): void;
  _onServerSideEmit(event: unknown[]): void;
  run(socket: InternalSocket, done: Callback): void;
  emitReserved(name: string, ...values: unknown[]): unknown;
}

export interface InternalClient {
  conn: Session;
  server: InternalServer;
  sockets: Map<string, InternalSocket>;
  nsps: Map<string, InternalSocket>;
  decoder: { reconstructor?: unknown };
  connectTimeout?: NodeJS.Timeout;
  connect(name: string, auth: unknown): void;
  _packet(packet: { type: number; nsp: string }, options?: object): void;
  destroy(): void;
}

export interface InternalSocket extends EventEmitter, Owned {
  id: string;
  pid?: string;
  nsp: InternalNamespace;
  server: InternalServer;
  client: InternalClient;
  conn: Session;
  rooms: Set<string>;
  handshake: { auth: unknown; headers?: object };
  recovered: boolean;
  connected: boolean;
  flags: { timeout?: number };
  acks: Map<number, Callback>;
  fns: Listener[];
  _anyListeners?: Listener[];
  ack(id: number): Callback;
  onevent(packet: { id?: number; data?: unknown[] }): void;
  run(event: unknown[], done: Callback): void;
  emitReserved(name: string, ...values: unknown[]): unknown;
  emitWithAck(name: string, ...values: unknown[]): Promise<unknown>;
  registerAckCallback(id: number, callback: Callback): void;
  _onerror(error: unknown): void;
}

export interface InternalBroadcast {
  adapter: InternalAdapter;
  emit(...values: unknown[]): unknown;
}

// The classes that socket.io does not export come from an unused server, so a bundler needs no path.
const probeServer = new socketIo.Server();

export const Adapter: { prototype: InternalAdapter } = probeServer.adapter() as never;

export const Client: {
  new (server: InternalServer, session: Session): InternalClient;
  prototype: InternalClient;
} = findClientClass() as never;

export const Namespace: { prototype: InternalNamespace } = socketIo.Namespace as never;

export const Socket: {
  new (
    nsp: InternalNamespace,
    client: InternalClient,
    auth: object,
    session: object,
  ): InternalSocket;
  prototype: InternalSocket;
} = socketIo.Socket as never;

/** The properties of a socket that are not the application's. */
export const SOCKET_KEYS = new Set(
  `_events _eventsCount _maxListeners _anyListeners _anyOutgoingListeners nsp client recovered
  connected acks fns flags server adapter id pid handshake`.split(/\s+/),
);

/** A session of revision 3 joins the main namespace at once, which passes its client on. */
function findClientClass() {
  let client: InternalClient | undefined;
  Reflect.set(probeServer.of("/"), "_add", (joiningClient: InternalClient) => {
    client = joiningClient;
  });
  const session = Object.assign(new EventEmitter(), { protocol: 3 });
  Reflect.get(probeServer, "onconnection").call(probeServer, session);
  if (!client) throw new TypeError("this version of socket.io has no class Client");
  clearTimeout(client.connectTimeout);
  return client.constructor;
}

export function getQuery(request: IncomingMessage): Record<string, string | undefined> {
  return Reflect.get(request, "_query");
}
