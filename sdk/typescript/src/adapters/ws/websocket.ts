/** A `WebSocket` of the `ws` package whose frames the sidecar reads and writes. */

import { EventEmitter } from "node:events";

import { WebSocket } from "ws";

import { runInNewScope } from "../../async-scope.js";
import type { CloseReason } from "../../service.js";
import { checkCloseCode, normalizePayload } from "../../values.js";
import type { HttpConnection } from "../http-connection.js";
import type { Output } from "../output.js";
import { SendWindow } from "../send-window.js";
import { type Connection, type Listener, OWNER, type Owner } from "../work/owner.js";

type Callback = (error?: Error) => void;
type SocketOptions = { maxPayload?: number; autoPong?: boolean; closeTimeout?: number };
type SendOptions = { binary?: boolean; fin?: boolean };

const NO_STATUS_CODE = 1005;
const NO_FRAME_CODE = 0;
const MAX_REASON_BYTES = 123;
/** That of `ws`. */
const DEFAULT_CLOSE_TIMEOUT_MS = 30_000;
/** The servers of these protocols keep each connection's subscriptions in closures. */
const UNMOVABLE_PROTOCOLS = ["graphql-transport-ws", "graphql-ws"];

const [kForOnEventAttribute, kListener] = findWrapperSymbols();

/** The fields behind the getters of `WebSocket`, which its type declarations omit. */
const BaseWebSocket = WebSocket as unknown as new (
  address: null,
  protocols: undefined,
  options: object,
) => EventEmitter & {
  _readyState: number;
  _protocol: string;
  _paused: boolean;
  _closeFrameSent: boolean;
  _closeFrameReceived: boolean;
  binaryType: string;
};

export class MovableWebSocket extends BaseWebSocket {
  /** Whether the connection was opened in an earlier process. */
  recovered = false;
  _connection!: HttpConnection;
  _window!: SendWindow;
  [OWNER]!: Owner;
  /** The message so far of `send` with `fin: false`. */
  #fragments?: { chunks: Buffer[]; isBinary: boolean; endOperation(): void };
  #endPause?: () => void;
  /** Defined from this side's Close frame until the close. */
  #closeTimer?: NodeJS.Timeout;
  /** Whether a message has exceeded `maxPayload`, after which no other is delivered. */
  #hasOverflowed = false;
  /** The status of `close`, which a client repeats in its own Close frame. */
  _sentClose?: { code: number; reason: string };
  /** Defined while a `Blob` is read: the calls that must follow its message. */
  #queuedCalls?: (() => void)[];
  readonly #output: Output;
  _options: SocketOptions;
  readonly #handleClosed: (stream: number) => void;

  constructor(output: Output, options: SocketOptions, handleClosed: (stream: number) => void) {
    super(null, undefined, {});
    this.#output = output;
    this._options = options;
    this.#handleClosed = handleClosed;
  }

  /** `WebSocketServer` calls this once it has written the response, and again in a replay. */
  setSocket(connection: HttpConnection): void {
    if (this._connection) return;
    const { owner, stream } = connection;
    this._connection = connection;
    this._window = new SendWindow(this.#output, stream);
    this._readyState = WebSocket.OPEN;
    // Applications read the client's address from this field.
    Reflect.set(this, "_socket", connection);
    this[OWNER] = owner;
    owner.connection = new WebSocketConnection(this);
    if (UNMOVABLE_PROTOCOLS.includes(this._protocol)) {
      owner.work.startOperation(owner, `the ${this._protocol} session`, "permanent");
    }
  }

  get bufferedAmount(): number {
    return this._window.bufferedBytes;
  }

  send(data: unknown, options?: SendOptions | Callback, done?: Callback): void {
    const callback = typeof options === "function" ? options : done;
    if (!this.#checkOpen(callback)) return;
    this.#sendInOrder(data, (it) => this.#sendMessage(it, options, callback));
  }

  /** Calls `callback` at once, or after the output that waits for a `Blob`. */
  _callAfterOutput(callback: () => void): void {
    this.#sendInOrder(undefined, callback);
  }

  /** Calls `send` with `data`, or with the bytes of a `Blob`, after all earlier output. */
  #sendInOrder(data: unknown, send: (data: unknown) => void): void {
    if (this.#queuedCalls) this.#queuedCalls.push(() => this.#sendInOrder(data, send));
    else if (!(data instanceof Blob)) send(data);
    else {
      const calls: (() => void)[] = [];
      this.#queuedCalls = calls;
      const sendBlob = async () => {
        const bytes = Buffer.from(await data.arrayBuffer());
        this.#queuedCalls = undefined;
        send(bytes);
        for (const call of calls) call();
      };
      this[OWNER].work.callListener(sendBlob, undefined, "send", [], this[OWNER]);
    }
  }

  #sendMessage(data: unknown, options: unknown, callback?: Callback): void {
    if (this._readyState === WebSocket.CLOSED && !this.#checkOpen(callback)) return;
    let payload = convertData(data);
    let { binary = typeof payload !== "string", fin = true } = Object(options) as SendOptions;
    if (!fin || this.#fragments) {
      const fragments = this.#addFragment(payload, binary);
      if (!fin) {
        this.#finishSend(0, callback);
        return;
      }
      fragments.endOperation();
      this.#fragments = undefined;
      [payload, binary] = [Buffer.concat(fragments.chunks), fragments.isBinary];
    }
    const { stream } = this._connection;
    if (binary) this.#output.flushText().send(stream, toBuffer(payload));
    else
      this.#output.sendText(stream, typeof payload === "string" ? payload : `${toBuffer(payload)}`);
    this.#finishSend(payload.length, callback);
  }

  ping(...values: unknown[]): void {
    this.#sendControlFrame("sendPing", values);
  }

  pong(...values: unknown[]): void {
    this.#sendControlFrame("sendPong", values);
  }

  close(code?: number, reason: string | Buffer = ""): void {
    if (this._readyState !== WebSocket.OPEN) return;
    if (code !== undefined) checkCloseCode(code);
    const text = code === undefined ? "" : `${Buffer.from(reason ?? "")}`;
    if (Buffer.byteLength(text) > MAX_REASON_BYTES) {
      throw new RangeError(`The message must not be greater than ${MAX_REASON_BYTES} bytes`);
    }
    const status = { code: code ?? NO_STATUS_CODE, reason: text };
    this._sentClose = status;
    this._readyState = WebSocket.CLOSING;
    this._callAfterOutput(() => {
      if (this._readyState === WebSocket.CLOSED) return;
      const context = this._markDirty();
      context.finishWebSocket(this._connection.stream, status.code, text);
      if (!context.state.awaitsCloseFrames) return;
      const { closeTimeout = DEFAULT_CLOSE_TIMEOUT_MS } = this._options;
      const endStream = () => context.state.phase !== "stopped" && this.#endStream();
      this.#closeTimer = setTimeout(endStream, closeTimeout).unref();
    });
  }

  get _isAwaitingClose(): boolean {
    return this.#closeTimer !== undefined;
  }

  /** Closes now, with the status that was sent. The client still gets all output. */
  _abandonHandshake(): void {
    this.#endStream();
    this._handleClose({ name: "finished", code: 0, reason: "" });
  }

  /** Output within the window still arrives, as it would from a kernel's socket buffer. */
  terminate(): void {
    if (this._readyState === WebSocket.CLOSED) return;
    if (this.bufferedAmount > 0 || this.#queuedCalls) this._reset();
    else this.#endStream();
  }

  #endStream(): void {
    this._markDirty().closeWebSocketUnchecked(this._connection.stream, NO_FRAME_CODE, "");
    this._readyState = WebSocket.CLOSING;
  }

  _reset(): void {
    if (this._readyState === WebSocket.CLOSED) return;
    this._markDirty().reset(this._connection.stream);
    this._readyState = WebSocket.CLOSING;
  }

  pause(): void {
    if (this._readyState === WebSocket.CLOSED || this._paused) return;
    this._markDirty().pauseReading(this._connection.stream);
    this._paused = true;
    // What resumes it, such as a stream with buffered input, does not reach a new program.
    this.#endPause = this[OWNER].work.startOperation(this[OWNER], "a pause", "callback");
  }

  resume(): void {
    if (this._readyState === WebSocket.CLOSED || !this._paused) return;
    this._markDirty().resumeReading(this._connection.stream);
    this._paused = false;
    this.#endPause?.();
  }

  /** The wrapper of `ws` drops the promise of `handler`. */
  addEventListener(
    type: string,
    handler: Listener | { handleEvent: Listener },
    options = {},
  ): void {
    const isHandler = (wrapper: object) =>
      Reflect.get(wrapper, kListener) === handler && !Reflect.get(wrapper, kForOnEventAttribute);
    if (!Reflect.get(options, kForOnEventAttribute) && this.listeners(type).some(isHandler)) return;
    const callHandler = (event: unknown) => {
      const [listener, self] =
        "handleEvent" in handler ? [handler.handleEvent, handler] : [handler, this];
      this[OWNER].work.callListener(listener, self, type, [event], this[OWNER]);
    };
    Reflect.apply(WebSocket.prototype.addEventListener, this, [type, callHandler, options]);
    const wrapper = this.listeners(type).find((it) => Reflect.get(it, kListener) === callHandler);
    if (wrapper) Reflect.set(wrapper, kListener, handler);
  }

  _handleMessage(message: string | Buffer): void {
    if (this.#hasOverflowed) return;
    const data = Buffer.from(message);
    // The sidecar's limit is the highest of all servers.
    if (data.length > (this._options.maxPayload || Infinity)) {
      this.close(1009);
      this.#hasOverflowed = true;
      this.#emitSizeError();
    } else if (typeof message === "string") this.#emitEvent("message", data, false);
    else this.#emitEvent("message", convertBinary(data, this.binaryType), true);
  }

  _handlePing(data: Buffer): void {
    if (this._options.autoPong) this.pong(data);
    this.#emitEvent("ping", Buffer.from(data));
  }

  _handlePong(data: Buffer): void {
    this.#emitEvent("pong", Buffer.from(data));
  }

  _handleClose(closeReason: CloseReason): void {
    const { name } = closeReason;
    // A handshake that was abandoned, or that the test kit has skipped, has no status.
    const isAnswer = name === "finished" && (closeReason.code || 1006) === 1006;
    const { code, reason } = (isAnswer && this._sentClose) || closeReason;
    if (this._readyState === WebSocket.CLOSED) return;
    this.#handleClosed(this._connection.stream);
    this._readyState = WebSocket.CLOSING;
    if (name === "message_too_large") this.#emitSizeError();
    this._readyState = WebSocket.CLOSED;
    this._closeFrameSent = this._closeFrameReceived = name === "finished";
    clearTimeout(this.#closeTimer);
    this.#closeTimer = undefined;
    this._window.closeWindow();
    this.#endPause?.();
    this[OWNER].work.releaseOwner(this[OWNER]);
    // `createWebSocketStream` waits for the end of this socket.
    this._connection.end(() => this._connection.destroy());
    this.#emitEvent("close", code || 1006, Buffer.from(reason));
  }

  /** Marks the socket's part dirty, and returns the context for the command of that change. */
  _markDirty() {
    const context = this.#output.flushText();
    context.markDirty(this._connection.stream);
    return context;
  }

  #checkOpen(callback?: Callback): boolean {
    if (this._readyState === WebSocket.OPEN) return true;
    const name = this._readyState === WebSocket.CLOSED ? "CLOSED" : "CLOSING";
    const message = `WebSocket is not open: readyState ${this._readyState} (${name})`;
    if (callback) process.nextTick(callback, new Error(message));
    return false;
  }

  #sendControlFrame(method: "sendPing" | "sendPong", values: unknown[]): void {
    const callback = values.find((value) => typeof value === "function") as Callback | undefined;
    if (!this.#checkOpen(callback)) return;
    const payload = convertData(values[0] === callback ? "" : values[0]);
    this.#output.flushText()[method](this._connection.stream, payload);
    this.#finishSend(payload.length, callback);
  }

  #finishSend(byteCount: number, callback?: Callback): void {
    this._window.recordOutput(byteCount);
    if (!callback) return;
    const owner = this[OWNER];
    const { work } = owner;
    if (this._window.bufferedBytes === 0) {
      process.nextTick(callback, null);
      return;
    }
    const endOperation = work.startOperation(owner, "a send that waits for its client", "client");
    this._window.waitForSpace((error) => {
      endOperation();
      work.callListener(callback, undefined, "send", [error ?? null], owner);
    });
  }

  #addFragment(payload: string | Uint8Array, isBinary: boolean) {
    const owner = this[OWNER];
    this.#fragments ??= {
      chunks: [],
      isBinary,
      endOperation: owner.work.startOperation(owner, "a fragmented message", "callback"),
    };
    this.#fragments.chunks.push(Buffer.from(payload));
    return this.#fragments;
  }

  #emitSizeError(): void {
    const error = new RangeError("Max payload size exceeded");
    this.#emitEvent("error", Object.assign(error, { code: "WS_ERR_UNSUPPORTED_MESSAGE_LENGTH" }));
  }

  #emitEvent(name: string, ...values: unknown[]): void {
    const owner = this[OWNER];
    owner.work.emitEvent(this, name, values, owner);
  }
}

class WebSocketConnection implements Connection {
  constructor(private readonly socket: MovableWebSocket) {}

  get description(): string {
    return `the WebSocket of ${this.socket._connection.request.client_address}`;
  }

  terminate(): void {
    this.socket._reset();
  }

  interrupt(): void {
    this.socket._markDirty().interrupt(this.socket._connection.stream);
    runInNewScope(() => this.socket._handleClose({ name: "finished", code: 1012, reason: "" }));
  }

  hasInputListener(): boolean {
    return this.socket.listenerCount("message") > 0;
  }
}

/** Returns the keys that `addEventListener` sets on its wrapper. `ws` does not export them. */
function findWrapperSymbols(): symbol[] {
  const emitter = new EventEmitter();
  Reflect.apply(WebSocket.prototype.addEventListener, emitter, ["open", () => {}]);
  const symbols = Object.getOwnPropertySymbols(emitter.listeners("open")[0]);
  return ["kIsForOnEventAttribute", "kListener"].map((name) => {
    const symbol = symbols.find(({ description }) => description === name);
    if (!symbol) throw new TypeError(`this version of ws has no symbol ${name}`);
    return symbol;
  });
}

function convertData(data: unknown): string | Uint8Array {
  if (typeof data === "number") return String(data);
  if (Array.isArray(data)) return Buffer.from(data);
  return data || data === "" ? normalizePayload(data) : Buffer.alloc(0);
}

function toBuffer(payload: string | Uint8Array): Uint8Array {
  return typeof payload === "string" || !Buffer.isBuffer(payload) ? Buffer.from(payload) : payload;
}

function convertBinary(data: Buffer, binaryType: string): unknown {
  if (binaryType === "arraybuffer") return new Uint8Array(data).buffer;
  if (binaryType === "blob") return new Blob([data]);
  return binaryType === "fragments" ? [data] : data;
}
