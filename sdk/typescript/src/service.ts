/** The interface of services. Its values are plain JSON data, so a snapshot can hold them. */

export type StopReason = "moved" | "retired" | "terminated";

export interface InstanceInfo {
  service_name: string;
  host: string;
  instance_id: string;
  generation: number;
  epoch: number;
  activation: "fresh" | "moved";
}

export interface ClientInfo {
  protocol: "tcp" | "tls" | "ws" | "wss" | "quic" | "webtransport";
  client_address: string;
  public_address: string;
}

/** The HTTP request that opened a WebSocket. Header names are in lower case. */
export interface UpgradeRequest {
  path: string;
  headers: Record<string, string>;
  subprotocol: string | null;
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

/** `name` is "finished" after a clean close. `code` is the client's QUIC error code, or 0. */
export interface CloseReason {
  name: string;
  code: number;
}

/**
 * Handlers are synchronous, so that a snapshot between two of them is consistent.
 *
 * An exception in a handler of a stream or connection resets that stream or connection. One in a
 * snapshot or restore method aborts the move. Any other rejects the promise of `serve`.
 * Each `Buffer` is a view of a larger one, so copy it before keeping it for long.
 */
export interface Service {
  /** Serializes the state that is not in parts. Clients wait meanwhile. */
  snapshot(): Uint8Array;
  /** Loads a snapshot on the target, after all parts. Clients wait meanwhile. */
  restore(snapshot: Buffer): void;
  /** Returns the keys of the state that is copied ahead, while clients are served. */
  listParts?(): Iterable<number>;
  /** Serializes one part, or returns undefined if it no longer exists. */
  snapshotPart?(key: number): Uint8Array | undefined;
  /** Loads one part on the target, or removes it if `part` is undefined. A key may repeat. */
  restorePart?(key: number, part: Buffer | undefined): void;

  /** This process now holds the service. */
  handleActivate?(instance: InstanceInfo): void;
  /** The last call. */
  handleStop?(reason: StopReason): void;
  /** A client opened a stream. Its id stays the same across moves. */
  handleOpen?(stream: number, info: StreamInfo): void;
  /** Bytes arrived on a TCP, TLS or QUIC stream. */
  handleData?(stream: number, data: Buffer): void;
  /** One whole WebSocket message arrived. */
  handleMessage?(stream: number, message: string | Buffer): void;
  /** The client half-closed the stream. Without this handler, the service does the same. */
  handleFinish?(stream: number): void;
  /** The stream is gone. This is called exactly once, whoever closed it. */
  handleClose?(stream: number, reason: CloseReason): void;
  /** The answer to `Context.requestWritable`. */
  handleWritable?(stream: number): void;
  /** The answer to `Context.requestStatus`. */
  handleStatus?(stream: number, status: StreamStatus): void;
  /** A QUIC client connected. */
  handleConnectionOpen?(connection: number, info: ClientInfo): void;
  /** A QUIC datagram arrived. */
  handleDatagram?(connection: number, data: Buffer): void;
  /** The answer to `Context.openStream`. `stream` is undefined if it could not be opened. */
  handleStreamOpened?(stream: number | undefined, token: number): void;
  /** A QUIC connection is gone, after its streams. */
  handleConnectionClose?(connection: number, reason: CloseReason): void;
  /** A timer of `Context.setTimer` expired. */
  handleTimer?(key: number): void;
}
