/** The interface of services. Its values are plain JSON data, so a snapshot can hold them. */

import type { Payload } from "./values.js";

export type Awaitable<T> = T | PromiseLike<T>;

export type StopReason = "moved" | "retired" | "terminated" | "finished";

export interface InstanceInfo {
  service_name: string;
  host: string;
  instance_id: string;
  generation: number;
  epoch: number;
  activation: "fresh" | "moved";
}

export interface ClientInfo {
  protocol: "tcp" | "tls" | "ws" | "wss" | "quic" | "webtransport" | "udp";
  client_address: string;
  public_address: string;
}

/** `path`, with its query, and `origin` are those of a WebTransport request, or null. */
export interface ConnectionInfo extends ClientInfo {
  path: string | null;
  origin: string | null;
}

/** The HTTP request that opened a WebSocket. */
export interface UpgradeRequest {
  path: string;
  /** Names are in lower case, and repeated values are joined. */
  headers: Record<string, string>;
  /** Each name and value in the order received, decoded as Latin-1. */
  raw_headers: [string, string][];
  subprotocol: string | null;
}

/** `path` includes the query. `subprotocol` is the offer that `--subprotocol` prefers. */
export interface HttpRequest extends ClientInfo, UpgradeRequest {
  method: string;
  /** The client's offers, in its order of preference. */
  subprotocols: string[];
}

export interface StreamInfo extends ClientInfo {
  connection: number | null;
  direction: "bidirectional" | "receive_only";
  request: UpgradeRequest | null;
}

/** A stream's offsets, WebSocket framing included, and its unsent output, all in bytes. */
export interface StreamStatus {
  received: number;
  sent: number;
  backlog: number;
}

/** `name` is "finished" after a clean close. `code` and `reason` are the client's. */
export interface CloseReason {
  name: string;
  code: number;
  reason: string;
}

/** An option of `splice sidecar` overrides the limit of the same name. */
export interface ServiceSettings {
  messageLimitBytes?: number;
  requestBodyLimitBytes?: number;
  backlogLimitBytes?: number;
  /** The sidecar pings a WebSocket that is idle for this long. The default is 20000, and 0 is off. */
  pingIntervalMs?: number;
  /** It closes one that then sends nothing for this long. The default is 0, which is off. */
  pongTimeoutMs?: number;
  /** Whether `handlePing` sends the Pong. Otherwise the sidecar does. */
  answersPings?: boolean;
  /** Whether the service is refused a replica, because its snapshot is valid only in a move. */
  refusesReplicas?: boolean;
  /** @internal Set by an adapter, whose program moves as a process image while it stays the same. */
  adapter?: { allowsRollouts: boolean };
}

/** One attempt to move, on its source. */
export interface MoveInfo {
  /** Whether the service must close the connections that block the move, instead of refusing it. */
  isForced: boolean;
  /** Aborts when the attempt has failed. */
  signal: AbortSignal;
}

/**
 * Every method may return a promise. The handlers of one stream, connection or timer run one at a
 * time, in order, and the snapshot waits for all handlers.
 *
 * An error in a handler of a stream or connection resets that stream or connection. One in
 * `handleTimer` or `handleAbort` is logged. One in a snapshot or restore method aborts the move. One in
 * `handleActivate` or `handleStop` rejects the promise of `serve`.
 * A handler's `Buffer` is a view of a larger one, so copy it before keeping it for long.
 */
export interface Service {
  readonly settings?: ServiceSettings;
  /** @internal Keeps the commands of `restore` until the activation, instead of failing. */
  readonly defersCommandsOfRestore?: boolean;

  /** Serializes the state that is not in parts. Clients wait meanwhile. */
  snapshot(): Awaitable<Payload>;
  /** Loads a snapshot on the target, after all parts. Clients wait meanwhile. */
  restore(snapshot: Buffer): unknown;
  /** Returns the keys of the state that is copied ahead, while clients are served. */
  listParts?(): Awaitable<Iterable<number> | AsyncIterable<number>>;
  /** Serializes one part, or returns undefined if it no longer exists. */
  snapshotPart?(key: number): Awaitable<Payload | null | undefined>;
  /** Loads one part on the target, or removes it if `part` is undefined. A key may repeat. */
  restorePart?(key: number, part: Buffer | undefined): unknown;

  /** This process now holds the service. All other events wait until this has finished. */
  handleActivate?(instance: InstanceInfo): unknown;
  /** Returns why an unforced move must be refused now. `splice status` shows it. */
  findMoveBlocker?(): string | undefined;
  /**
   * A move is about to pause, so start no long work, or throw `MoveRefusedError`. A replica's
   * checkpoint, and with it all output, waits for this hook. To wait for clients or for long work,
   * use `isDrained`. Without this handler, new HTTP requests are held back just before the pause.
   */
  handleDrain?(move: MoveInfo): unknown;
  /**
   * Returns whether the pause may begin. It is polled after `handleDrain` for up to 20 s, while
   * clients are served. A forced move polls it for 5 s, and then goes on.
   */
  isDrained?(): boolean;
  /** A move's pause has begun. No client event follows, so end the work that waits for one. */
  handleFreeze?(move: MoveInfo): unknown;
  /** @internal Delays the snapshot, or the subscriptions' cut, while it returns true. */
  isBusy?(isBeforeCut?: boolean): boolean;
  /** @internal Delays the stop while it returns true. */
  hasRunningWork?(): boolean;
  /** The move was aborted, and its other hooks have ended. The service is active. */
  handleAbort?(): unknown;
  /** The last call. */
  handleStop?(reason: StopReason): unknown;
  /**
   * Calls `Context.acceptWebSocket` or `Context.respond`, now or later. Without this handler, the
   * sidecar accepts every valid upgrade.
   */
  handleWebSocketUpgrade?(stream: number, request: HttpRequest): unknown;
  /**
   * Calls `Context.respond` or `Context.startResponse`, now or later. Without this handler, a
   * request that is no WebSocket upgrade gets status 426.
   */
  handleHttpRequest?(stream: number, request: HttpRequest, body: Buffer): unknown;
  /** A request ended without an upgrade: it was answered, or its client left. */
  handleHttpClose?(stream: number, reason: CloseReason): unknown;
  /** A client opened a stream. Its id stays the same across moves. */
  handleOpen?(stream: number, info: StreamInfo): unknown;
  /** Bytes arrived on a TCP, TLS or QUIC stream. */
  handleData?(stream: number, data: Buffer): unknown;
  /** One whole WebSocket message arrived. */
  handleMessage?(stream: number, message: string | Buffer): unknown;
  /** A WebSocket Ping frame arrived. */
  handlePing?(stream: number, data: Buffer): unknown;
  /** A WebSocket Pong frame arrived. */
  handlePong?(stream: number, data: Buffer): unknown;
  /** The client half-closed the stream. Without this handler, the service does the same. */
  handleFinish?(stream: number): unknown;
  /** The stream is gone. This is called exactly once, whoever closed it. */
  handleClose?(stream: number, reason: CloseReason): unknown;
  /** The answer to `Context.requestWritable`. */
  handleWritable?(stream: number): unknown;
  /** The answer to `Context.requestStatus`. */
  handleStatus?(stream: number, status: StreamStatus): unknown;
  /** A QUIC or WebTransport client connected, or a UDP flow began. */
  handleConnectionOpen?(connection: number, info: ConnectionInfo): unknown;
  /** A QUIC or UDP datagram arrived. */
  handleDatagram?(connection: number, data: Buffer): unknown;
  /** The answer to `Context.openStream`. `stream` is undefined if it could not be opened. */
  handleStreamOpened?(stream: number | undefined, token: number): unknown;
  /** A UDP flow is gone, or a QUIC connection after its streams. */
  handleConnectionClose?(connection: number, reason: CloseReason): unknown;
  /** A timer of `Context.setTimer` expired. */
  handleTimer?(key: number): unknown;
}
