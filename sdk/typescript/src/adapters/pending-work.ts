/** Makes a snapshot wait for the work that an application's listeners have started. */

import type { EventEmitter } from "node:events";

import { isPending } from "../awaiting.js";
import type { Context, Hold } from "../context.js";

/** An application that has not called a callback within this time is assumed never to call it. */
const ABANDONED_CALLBACK_MS = 60_000;

/** The connection that an error in a listener closes. */
export interface Terminable {
  terminate(): void;
}

interface Operation {
  startTime: number;
  expire(): void;
}

/**
 * A listener's promise holds the move like any handler. An operation that ends by a callback may
 * never end, so the pause waits only until it is `timeoutMs` old, and then makes it fail visibly.
 */
export class PendingWork {
  /** Both sets are ordered by `startTime`. */
  #requests = new Set<Operation>();
  #callbacks = new Set<Operation>();
  #isFreezing = false;
  #hold?: Hold;
  #timer?: NodeJS.Timeout;

  constructor(
    private readonly context: Context,
    private readonly timeoutMs: number,
  ) {}

  /** Like `emitter.emit`. Returns a promise, which never rejects, if a listener is asynchronous. */
  emitEvent(
    emitter: Pick<EventEmitter, "rawListeners">,
    name: string,
    values: unknown[],
    connection: Terminable,
  ): Promise<unknown> | undefined {
    let completion: Promise<unknown> | undefined;
    for (const listener of emitter.rawListeners(name)) {
      try {
        const result = listener.apply(emitter, values);
        if (!isPending(result)) continue;
        const settled = Promise.resolve(result)
          .catch((error) => handleListenerError(name, error, connection))
          .finally(this.context.isActive ? this.context.hold().release : undefined);
        completion = completion ? Promise.all([completion, settled]) : settled;
      } catch (error) {
        handleListenerError(name, error, connection);
      }
    }
    return completion;
  }

  /** Returns the function to call when the request has ended. */
  trackRequest(expire: () => void): () => void {
    return this.#trackOperation(this.#requests, expire);
  }

  /** Returns the function to call when the application has called the callback. */
  trackCallback(expire: () => void): () => void {
    takeOlderOperations(this.#callbacks, ABANDONED_CALLBACK_MS);
    return this.#trackOperation(this.#callbacks, expire);
  }

  setFreezing(isFreezing: boolean): void {
    this.#isFreezing = isFreezing;
    takeOlderOperations(this.#callbacks, ABANDONED_CALLBACK_MS);
    if (isFreezing) this.#expireOperations();
    else this.#updateHold();
  }

  #trackOperation(operations: Set<Operation>, expire: () => void): () => void {
    const operation = { startTime: performance.now(), expire };
    operations.add(operation);
    this.#updateHold();
    return () => {
      operations.delete(operation);
      this.#updateHold();
    };
  }

  #expireOperations(): void {
    for (const operations of [this.#requests, this.#callbacks]) {
      for (const operation of takeOlderOperations(operations, this.timeoutMs)) operation.expire();
    }
    this.#updateHold();
  }

  #updateHold(): void {
    const hasOperations = this.#requests.size + this.#callbacks.size > 0;
    if (this.#isFreezing && hasOperations && this.context.isActive) {
      this.#hold ??= this.context.hold();
      this.#timer ??= setInterval(() => this.#expireOperations(), this.timeoutMs / 20);
    } else if (this.#hold) {
      clearInterval(this.#timer);
      this.#hold.release();
      this.#hold = this.#timer = undefined;
    }
  }
}

/** A move or a disconnect has ended the wait for an answer. The client may have got the event. */
export class AcknowledgementError extends Error {
  override name = "AcknowledgementError";
}

function takeOlderOperations(operations: Set<Operation>, ageMs: number): Operation[] {
  const latestStartTime = performance.now() - ageMs;
  const taken = [];
  for (const operation of operations) {
    if (operation.startTime > latestStartTime) break;
    operations.delete(operation);
    taken.push(operation);
  }
  return taken;
}

function handleListenerError(name: string, error: unknown, connection: Terminable): void {
  console.error("a listener of the event %j failed:", name, error);
  if (!(error instanceof AcknowledgementError)) connection.terminate();
}
