/** The private members of Socket.IO 4.8 that the adapter uses. No other file assumes any. */

import type { EventEmitter } from "node:events";
import type { IncomingMessage, Server, ServerResponse } from "node:http";
import { createRequire } from "node:module";

import type { RedisClient } from "../../redis.js";
import type { Listener } from "../work/listeners.js";
import type { Owned } from "../work/owner.js";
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
  _anyOutgoingListeners?: Listener[];
  offAny(listener: Listener): void;
  offAnyOutgoing(listener: Listener): void;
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

const requireFromSocketIo = createRequire(createRequire(import.meta.url).resolve("socket.io"));

export const Adapter: { prototype: InternalAdapter } =
  requireFromSocketIo("socket.io-adapter").Adapter;

export const Client: {
  new (server: InternalServer, session: Session): InternalClient;
  prototype: InternalClient;
} = requireFromSocketIo("./client.js").Client;

export const Namespace: { prototype: InternalNamespace } =
  requireFromSocketIo("./namespace.js").Namespace;

export const Socket: {
  new (
    nsp: InternalNamespace,
    client: InternalClient,
    auth: object,
    session: object,
  ): InternalSocket;
  prototype: InternalSocket;
} = requireFromSocketIo("./socket.js").Socket;

/** The properties of a socket that are not the application's. */
export const SOCKET_KEYS = new Set(
  `_events _eventsCount _maxListeners _anyListeners _anyOutgoingListeners nsp client recovered
  connected acks fns flags server adapter id pid handshake`.split(/\s+/),
);

export function getQuery(request: IncomingMessage): Record<string, string | undefined> {
  return Reflect.get(request, "_query");
}
