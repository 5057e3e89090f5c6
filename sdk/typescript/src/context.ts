/** The operations that a service has on its clients, timers and state. */

import { encodeUint64s, type FrameWriter, type Payload } from "./codec.js";
import { Command } from "./frames.js";

/** The service is not yet activated, is frozen for a move, or has stopped. */
export class NotActiveError extends Error {}

type Phase = "waiting" | "active" | "stopped";

/** What the runtime shares with the context. */
export class InstanceState {
  phase: Phase = "waiting";
  /** The parts that the target lacks, oldest first. Undefined while no move is under way. */
  dirtyParts?: Set<number>;
  #waiters: (() => void)[] = [];

  setPhase(phase: Phase): void {
    this.phase = phase;
    for (const wake of this.#waiters.splice(0)) wake();
  }

  waitForChange(): Promise<void> {
    return new Promise((resolve) => this.#waiters.push(resolve));
  }
}

/**
 * Operations on a closed stream or connection have no effect.
 *
 * Every operation except `call` throws `NotActiveError` unless the service is active. It is in each
 * `handle*` method but `handleStop`, and inside `call`. Keys and codes are non-negative integers.
 */
export class Context {
  constructor(
    private readonly state: InstanceState,
    private readonly writer: FrameWriter,
  ) {}

  /**
   * Runs the synchronous `callback` once the service is active. Asynchronous code changes the
   * service only this way. Rejects with `NotActiveError` if the service has stopped.
   */
  async call<T>(callback: () => T): Promise<T> {
    while (this.state.phase === "waiting") await this.state.waitForChange();
    this.#checkActive();
    return callback();
  }

  /** Sends one message on a WebSocket, or bytes on any other stream. */
  send(stream: number, message: Payload): void {
    const command = typeof message === "string" ? Command.SendText : Command.SendBinary;
    this.#sendCommand(command, stream, message);
  }

  /** Sends `message` on each of `streams`. It crosses each link only once. */
  broadcast(streams: Iterable<number>, message: Payload): void {
    const command = typeof message === "string" ? Command.BroadcastText : Command.BroadcastBinary;
    const ids = [...streams];
    this.#sendCommand(command, ids.length, message, encodeUint64s(ids));
  }

  /** Half-closes after all output. Input still arrives. */
  finish(stream: number): void {
    this.#sendCommand(Command.Finish, stream);
  }

  /** Finishes the stream and discards its further input. */
  close(stream: number): void {
    this.#sendCommand(Command.Close, stream);
  }

  /** Closes with a WebSocket status code. */
  closeWebSocket(stream: number, code: number, reason = ""): void {
    this.#sendCommand(Command.CloseWebSocket, stream, reason, Uint8Array.of(code, code >> 8));
  }

  /** Aborts both directions. */
  reset(stream: number, code = 0): void {
    this.#sendCommand(Command.Reset, stream, encodeUint64s([code]));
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

  /** Asks for one `handleStatus`. */
  requestStatus(stream: number): void {
    this.#sendCommand(Command.RequestStatus, stream);
  }

  /** Sends a QUIC datagram. It may be dropped. */
  sendDatagram(connection: number, data: Uint8Array): void {
    this.#sendCommand(Command.SendDatagram, connection, data);
  }

  /** Opens a QUIC stream. `handleStreamOpened` gets its id with `token`. */
  openStream(connection: number, token: number, isBidirectional = true): void {
    const flag = Uint8Array.of(Number(isBidirectional));
    this.#sendCommand(Command.OpenStream, connection, flag, encodeUint64s([token]));
  }

  /** Closes a QUIC connection cleanly once all of its streams have ended. */
  finishConnection(connection: number): void {
    this.#sendCommand(Command.FinishConnection, connection);
  }

  /** Aborts a QUIC connection and its streams. */
  closeConnection(connection: number, code = 0): void {
    this.#sendCommand(Command.CloseConnection, connection, encodeUint64s([code]));
  }

  /** Calls `handleTimer(key)` once. It replaces the timer with that key, and survives moves. */
  setTimer(key: number, delayMs: number): void {
    const delayUs = Math.max(0, Math.round(delayMs * 1000));
    this.#sendCommand(Command.SetTimer, key, encodeUint64s([delayUs]));
  }

  /** Cancels a timer. If it has just expired, `handleTimer` is still called. */
  cancelTimer(key: number): void {
    this.#sendCommand(Command.CancelTimer, key);
  }

  /** Records that the part `key` was changed, added or removed. */
  markDirty(key: number): void {
    this.#checkActive();
    this.state.dirtyParts?.add(key);
  }

  #sendCommand(command: Command, id: number, payload?: Payload, prefix?: Uint8Array): void {
    this.#checkActive();
    this.writer.writeFrame(command, id, payload, prefix);
  }

  #checkActive(): void {
    if (this.state.phase !== "active") throw new NotActiveError("the service is not active");
  }
}
