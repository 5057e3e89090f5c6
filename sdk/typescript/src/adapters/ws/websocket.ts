/** A `WebSocket` of the `ws` package whose frames the sidecar reads and writes. */

import type { EventEmitter } from "node:events";

import { WebSocket } from "ws";

import type { CloseReason } from "../../service.js";
import { normalizePayload } from "../../values.js";
import type { AdapterService } from "../adapter-service.js";
import type { HttpConnection } from "../http-connection.js";

type Callback = (error?: Error) => void;

/** The fields behind the getters of `WebSocket`, which its type declarations omit. */
const BaseWebSocket = WebSocket as unknown as new (
  address: null,
  protocols: undefined,
  options: object,
) => EventEmitter & {
  _readyState: number;
  _protocol: string;
  _paused: boolean;
  binaryType: string;
};

export class MovableWebSocket extends BaseWebSocket {
  /** Whether the connection was opened in an earlier process. */
  recovered = false;
  _connection!: HttpConnection;
  readonly #service: AdapterService<unknown>;
  readonly #maxPayloadBytes: number;

  constructor(service: AdapterService<unknown>, maxPayloadBytes = 0) {
    super(null, undefined, {});
    this.#service = service;
    this.#maxPayloadBytes = maxPayloadBytes || Infinity;
  }

  /** `WebSocketServer` calls this once it has written the response. */
  setSocket(connection: HttpConnection): void {
    this._connection = connection;
    this._readyState = WebSocket.OPEN;
    // Applications read the client's address from this field.
    Reflect.set(this, "_socket", connection);
  }

  /** The sidecar holds the backlog, and resets a client at its limit. */
  get bufferedAmount(): number {
    return 0;
  }

  send(data: unknown, options?: { binary?: boolean; fin?: boolean } | Callback, done?: Callback) {
    const callback = typeof options === "function" ? options : done;
    if (this._readyState !== WebSocket.OPEN) {
      const message = `WebSocket is not open: readyState ${this._readyState}`;
      if (callback) process.nextTick(callback, new Error(message));
      return;
    }
    const payload = normalizePayload(typeof data === "number" ? String(data) : data);
    const { binary = typeof payload !== "string", fin = true } = Object(options);
    if (!fin) throw new TypeError("the option fin: false is not supported; send whole messages");
    const { output } = this.#service;
    const { stream } = this._connection;
    if (binary) output.flushText().send(stream, toBuffer(payload));
    else output.sendText(stream, typeof payload === "string" ? payload : `${toBuffer(payload)}`);
    if (callback) process.nextTick(callback);
  }

  close(code = 1000, reason: string | Buffer = ""): void {
    if (this._readyState !== WebSocket.OPEN) return;
    this.#markDirty().closeWebSocket(this._connection.stream, code, reason.toString());
    this._readyState = WebSocket.CLOSING;
  }

  terminate(): void {
    if (this._readyState === WebSocket.CLOSED) return;
    this.#markDirty().reset(this._connection.stream);
    this._readyState = WebSocket.CLOSING;
  }

  pause(): void {
    this.#markDirty().pauseReading(this._connection.stream);
    this._paused = true;
  }

  resume(): void {
    this.#markDirty().resumeReading(this._connection.stream);
    this._paused = false;
  }

  /** The sidecar's own pings close a dead connection, so an open one counts as having answered. */
  ping(...values: unknown[]): void {
    const [data] = values;
    const payload = Buffer.from(typeof data === "string" || Buffer.isBuffer(data) ? data : "");
    this.pong(...values);
    if (this._readyState === WebSocket.OPEN)
      process.nextTick(() => this.#emitEvent("pong", payload));
  }

  pong(...values: unknown[]): void {
    const callback = values.at(-1);
    if (typeof callback === "function") process.nextTick(callback);
  }

  _handleMessage(message: string | Buffer): void {
    const data = Buffer.from(message);
    if (data.length > this.#maxPayloadBytes) {
      this.close(1009);
      this.#emitEvent("error", new RangeError("Max payload size exceeded"));
    } else if (typeof message === "string") this.#emitEvent("message", data, false);
    else this.#emitEvent("message", convertBinary(data, this.binaryType), true);
  }

  _handleClose({ code, reason }: CloseReason): void {
    this._readyState = WebSocket.CLOSED;
    this.#emitEvent("close", code || 1006, Buffer.from(reason));
  }

  #emitEvent(name: string, ...values: unknown[]): void {
    this.#service.work.emitEvent(this, name, values, this);
  }

  #markDirty() {
    this.#service.context.markDirty(this._connection.stream);
    return this.#service.output.flushText();
  }
}

function toBuffer(payload: string | Uint8Array): Buffer {
  return Buffer.isBuffer(payload) ? payload : Buffer.from(payload);
}

function convertBinary(data: Buffer, binaryType: string): unknown {
  if (binaryType === "arraybuffer") return new Uint8Array(data).buffer;
  if (binaryType === "blob") return new Blob([data]);
  return binaryType === "fragments" ? [data] : data;
}
