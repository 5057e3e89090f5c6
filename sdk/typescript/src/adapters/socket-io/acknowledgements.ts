/** The acknowledgements that the server awaits. Their callbacks cannot move, so a move fails them. */

import { AcknowledgementError } from "../pending-work.js";
import type { Callback, InternalSocket } from "./internals.js";

/** Bounds the repeats of an application that asks again whenever an acknowledgement fails. */
const MAX_FAILURE_ROUNDS = 16;

interface PendingAcknowledgement {
  fail(error: Error): void;
}

export class Acknowledgements {
  #pending = new Set<PendingAcknowledgement>();
  /** Those without a timeout, which Socket.IO drops when their socket disconnects. */
  #socketEntries = new WeakMap<InternalSocket, Set<PendingAcknowledgement>>();
  /** Zero outside a move's pause. */
  #remainingRoundCount = 0;
  #nextRound?: NodeJS.Immediate;

  constructor() {
    if (!process.listeners("unhandledRejection").includes(handleRejection)) {
      process.on("unhandledRejection", handleRejection);
    }
  }

  /** Returns the callback to give to Socket.IO. At most one of `callback` and `fail` runs. */
  trackCallback(callback: Callback, fail: Callback, socket?: InternalSocket): Callback {
    const entry = { fail };
    const socketEntries = socket && (this.#socketEntries.get(socket) ?? new Set());
    if (socket && socketEntries) this.#socketEntries.set(socket, socketEntries.add(entry));
    const pending = this.#pending.add(entry);
    if (this.#remainingRoundCount > 0) this.#nextRound ??= setImmediate(() => this.#failPending());
    return function (this: unknown, ...values) {
      socketEntries?.delete(entry);
      if (pending.delete(entry)) callback.apply(this, values);
    };
  }

  /** A listener that awaited a disconnected client forever would block every move. */
  removeSocket(socket: InternalSocket): void {
    this.#failEntries(this.#socketEntries.get(socket) ?? [], "the client has disconnected");
  }

  /** Answers that have arrived are still in Socket.IO's tick queue, so the failure is deferred. */
  setFreezing(isFreezing: boolean): void {
    clearImmediate(this.#nextRound);
    this.#remainingRoundCount = isFreezing ? MAX_FAILURE_ROUNDS : 0;
    this.#nextRound = isFreezing ? setImmediate(() => this.#failPending()) : undefined;
  }

  checkNonePending(): void {
    if (this.#pending.size === 0) return;
    throw new Error(`${this.#pending.size} acknowledgements were requested again during the pause`);
  }

  #failPending(): void {
    this.#nextRound = undefined;
    this.#remainingRoundCount--;
    this.#failEntries(this.#pending, "a move has interrupted the acknowledgement");
  }

  #failEntries(entries: Iterable<PendingAcknowledgement>, reason: string): void {
    for (const entry of [...entries]) {
      try {
        if (!this.#pending.delete(entry)) continue;
        entry.fail(new AcknowledgementError(reason));
      } catch (error) {
        console.error("an acknowledgement's callback failed:", error);
      }
    }
  }
}

/** `emitWithAck` without a timeout never rejects in Socket.IO, so its callers may have no `catch`. */
function handleRejection(error: unknown): void {
  if (error instanceof AcknowledgementError) console.error("unhandled rejection:", error);
  else if (process.listenerCount("unhandledRejection") === 1) throw error;
}
