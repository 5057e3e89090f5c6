/** The operations that a service has on its clients, timers and state. */

import { encodeUint64s } from "./codec.js";
import { Command } from "./frames.js";
import { checkStatus, encodeResponseHead, type ResponseHeaders } from "./response-head.js";
import { type InstanceState, NotActiveError } from "./state.js";
import { Subscription, type SubscriptionTransport } from "./subscription.js";
import {
  checkCloseCode,
  checkType,
  normalizeControlPayload,
  normalizePayload,
  type Payload,
} from "./values.js";

/**
 * Operations on a closed stream or connection have no effect. Payloads are copied at once. Keys and
 * codes are non-negative safe integers.
 *
 * While the service is frozen, a background task's operations are deferred. They take effect if the
 * move is aborted, and are otherwise discarded with this process's state. Once `handleStop` has
 * finished, every operation throws `NotActiveError`.
 */
export class Context {
  constructor(
    /** @internal */
    readonly state: InstanceState,
  ) {}

  /** Whether a change of the state now would be in the next snapshot. */
  get isActive(): boolean {
    return this.state.phase === "active";
  }

  /**
   * Runs `callback` once the service is active. If it returns a promise, the snapshot waits for it.
   * Rejects with `NotActiveError`, without running `callback`, if the service has stopped.
   */
  async call<T>(callback: () => T | PromiseLike<T>): Promise<T> {
    while (this.state.phase === "waiting") await this.state.waitForChange();
    const hold = this.hold("a function in context.call");
    try {
      return await callback();
    } finally {
      hold.release();
    }
  }

  /**
   * Delays the snapshot until the result is released. Throws `NotActiveError` if too late.
   * `description` names the work if it blocks a move.
   */
  hold(description = "a hold"): Hold {
    if (!this.isActive) throw new NotActiveError("the service is not active");
    return { release: this.state.holds.acquireHold(description).release };
  }

  /**
   * Awaits `promise` in the handler of the request on `stream`, without delaying a move.
   *
   * If the service moves meanwhile, the target calls the handler again with the same request. So the
   * code before the wait must be safe to repeat. Rejects with `RequestEndedError`, which the handler
   * need not catch, if the request ends meanwhile, as when its client leaves.
   */
  async waitRestartable<T>(stream: number, promise: PromiseLike<T>): Promise<T> {
    const handler = this.state.requestHandlers.get(stream);
    if (!handler) throw new Error(`stream ${stream} has no unfinished request handler`);
    return handler.waitRestartable(promise);
  }

  /** Upgrades a request. The service may send at once, and `handleOpen` follows. */
  acceptWebSocket(
    stream: number,
    subprotocol?: string | null,
    headers: ResponseHeaders = {},
  ): void {
    this.#sendCommand(Command.Respond, stream, encodeResponseHead(101, headers, subprotocol));
    this.#endRequest(stream);
  }

  /** Answers a request, or refuses an upgrade. A second answer has no effect. */
  respond(stream: number, status: number, body: Payload = "", headers: ResponseHeaders = {}): void {
    const head = encodeResponseHead(checkStatus(status), headers);
    this.#sendCommand(Command.Respond, stream, normalizePayload(body), head);
    this.#endRequest(stream);
  }

  /** Sends the head of a response. `send` adds to its body, and `finish` ends it. */
  startResponse(stream: number, status: number, headers: ResponseHeaders = {}): void {
    const head = encodeResponseHead(checkStatus(status), headers);
    this.#sendCommand(Command.StartResponse, stream, head);
  }

  /** Sends one message on a WebSocket, or bytes on any other stream. */
  send(stream: number, message: Payload): void {
    const command = typeof message === "string" ? Command.SendText : Command.SendBinary;
    this.#sendCommand(command, stream, normalizePayload(message));
  }

  /** Sends `message` on each of `streams`. It crosses each link only once. */
  broadcast(streams: Iterable<number>, message: Payload): void {
    const command = typeof message === "string" ? Command.BroadcastText : Command.BroadcastBinary;
    const ids = [...streams];
    this.#sendCommand(command, ids.length, normalizePayload(message), encodeUint64s(ids));
  }

  /** Half-closes after all output. Input still arrives. */
  finish(stream: number): void {
    this.#sendCommand(Command.Finish, stream);
    this.#endRequest(stream);
  }

  /** Finishes the stream and discards its further input. */
  close(stream: number): void {
    this.#sendCommand(Command.Close, stream);
    this.#closeInput(stream);
  }

  /** Closes with a WebSocket status code. `reason` is truncated to 123 bytes. */
  closeWebSocket(stream: number, code: number, reason = ""): void {
    checkCloseCode(code);
    checkType(reason, "string", "reason");
    this.closeWebSocketUnchecked(stream, code, reason);
    this.#closeInput(stream);
  }

  /** @internal Also takes the codes 1005, for a Close frame without a status, and 0, for none. */
  closeWebSocketUnchecked(stream: number, code: number, reason: string): void {
    this.#sendCommand(Command.CloseWebSocket, stream, reason, Uint8Array.of(code, code >> 8));
  }

  /** @internal Like `closeWebSocketUnchecked`, but input arrives until the client's Close frame. */
  finishWebSocket(stream: number, code: number, reason: string): void {
    const command = this.state.awaitsCloseFrames ? Command.Finish : Command.CloseWebSocket;
    this.#sendCommand(command, stream, reason, Uint8Array.of(code, code >> 8));
  }

  /** Sends a WebSocket Ping frame of at most 125 bytes. `handlePong` gets the answer. */
  sendPing(stream: number, data: Payload = ""): void {
    this.#sendCommand(Command.SendPing, stream, normalizeControlPayload(data));
  }

  /** Sends a WebSocket Pong frame of at most 125 bytes. */
  sendPong(stream: number, data: Payload = ""): void {
    this.#sendCommand(Command.SendPong, stream, normalizeControlPayload(data));
  }

  /** Tells a client to come back: a WebSocket gets status 1012, a request 503, and others a reset. */
  interrupt(streamOrConnection: number): void {
    this.#sendCommand(Command.Interrupt, streamOrConnection);
    this.#closeInput(streamOrConnection);
  }

  /** Aborts both directions. */
  reset(stream: number, code = 0): void {
    this.#sendCommand(Command.Reset, stream, encodeUint64s([code]));
    this.#closeInput(stream);
  }

  /** Holds the stream's input at the client. Events already in flight still arrive. */
  pauseReading(stream: number): void {
    this.#sendCommand(Command.PauseReading, stream);
  }

  /** Undoes `pauseReading`. */
  resumeReading(stream: number): void {
    this.#sendCommand(Command.ResumeReading, stream);
  }

  /** Asks for one `handleWritable`, once everything sent so far has left the backlog. */
  requestWritable(stream: number): void {
    this.#sendCommand(Command.RequestWritable, stream);
  }

  /**
   * Returns whether the client has sent QUIC's `STOP_SENDING`, so that the stream's output is
   * discarded. The next `handleWritable` reports that, so check it there before sending more.
   */
  isOutputStopped(stream: number): boolean {
    return this.state.stoppedStreams.has(stream);
  }

  /** Asks for one `handleStatus`. */
  requestStatus(stream: number): void {
    this.#sendCommand(Command.RequestStatus, stream);
  }

  /** Sends a QUIC or UDP datagram. It may be dropped. */
  sendDatagram(connection: number, data: Payload): void {
    this.#sendCommand(Command.SendDatagram, connection, normalizePayload(data));
  }

  /** Opens a QUIC stream. `handleStreamOpened` gets its id with `token`. */
  openStream(connection: number, token: number, isBidirectional = true): void {
    checkType(isBidirectional, "boolean", "isBidirectional");
    const flag = Uint8Array.of(Number(isBidirectional));
    this.#sendCommand(Command.OpenStream, connection, flag, encodeUint64s([token]));
  }

  /** Closes a QUIC connection cleanly once all of its streams have ended. */
  finishConnection(connection: number): void {
    this.#sendCommand(Command.FinishConnection, connection);
  }

  /** Aborts a UDP flow, or a QUIC connection and its streams. */
  closeConnection(connection: number, code = 0): void {
    this.#sendCommand(Command.CloseConnection, connection, encodeUint64s([code]));
    this.#closeInput(connection);
  }

  /** Closes every client cleanly after its output, and has the service deleted. */
  finishService(): void {
    this.#sendCommand(Command.FinishService, 0);
    this.state.closedInput.isFinished = true;
    // The caller may exit before the next microtask.
    this.state.writer.flushFrames();
  }

  /** Calls `handleTimer(key)` once. It replaces the timer with that key, and survives moves. */
  setTimer(key: number, delayMs: number): void {
    checkType(delayMs, "number", "delayMs");
    const delayUs = Math.max(0, Math.round(delayMs * 1000));
    this.#sendCommand(Command.SetTimer, key, encodeUint64s([delayUs]));
    this.state.discardExpiry(key);
  }

  /** Cancels a timer. If it has just expired, `handleTimer` is still called. */
  cancelTimer(key: number): void {
    this.#sendCommand(Command.CancelTimer, key);
    this.state.discardExpiry(key);
  }

  /**
   * Makes ordered input from outside move with the service. Call it in the function that creates the
   * service. `name` identifies the subscription across revisions.
   */
  createSubscription<Message>(
    name: string,
    transport: SubscriptionTransport<Message>,
  ): Subscription<Message> {
    const { subscriptions, phase } = this.state;
    if (phase !== "waiting" || subscriptions.has(name)) {
      throw new Error(`create the subscription ${name} once, before the service starts`);
    }
    const subscription = new Subscription(name, transport, this.state);
    subscriptions.set(name, subscription as Subscription);
    return subscription;
  }

  /** Records that the part `key` was changed, added or removed. */
  markDirty(key: number): void {
    if (!this.isActive) this.state.recordInactiveOperation();
    this.state.dirtyParts?.add(key);
    this.state.replicaDirtyParts?.add(key);
  }

  /** A handler that waits must not go on until the sidecar confirms the end of its request. */
  #endRequest(stream: number): void {
    this.state.requestHandlers.get(stream)?.endRequest();
  }

  #closeInput(id: number): void {
    this.#endRequest(id);
    this.state.closedInput.closeInput(id);
  }

  #sendCommand(
    command: Command,
    id: number,
    payload?: string | Uint8Array,
    prefix?: Uint8Array,
  ): void {
    this.state.getCommandWriter().writeFrame(command, id, payload, prefix);
  }
}

export interface Hold {
  /** Ends the hold. A second call has no effect. */
  release(): void;
}
