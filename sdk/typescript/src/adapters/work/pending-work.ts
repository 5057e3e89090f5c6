/** The running handlers that a declared transfer waits for. */

import type { EventEmitter } from "node:events";

import { isPending } from "../../awaiting.js";
import { type Listener, Owner } from "./owner.js";

/** An application that has not called a callback within this time is assumed never to call it. */
const ABANDONED_CALLBACK_MS = 60_000;

/**
 * - "task" ends by itself, and "setup" is the task of a connection listener.
 * - "callback" ends when the application calls back, which it may never do.
 * - "optional" is a callback that the application may not know of, so it refuses no transfer.
 * - "client" ends only by a client's input, of which the pause has none.
 * - "permanent" lasts as long as its connection.
 */
export type OperationKind = "task" | "setup" | "callback" | "optional" | "client" | "permanent";

export interface Operation {
  owner: Owner;
  description: string;
  kind: OperationKind;
  startTime: number;
}

/** A disconnect has ended the wait for an answer. The client may have got the event. */
export class AcknowledgementError extends Error {
  override name = "AcknowledgementError";
}

export class PendingWork {
  /** Owns what no client has caused, such as a timer's handler. */
  readonly serviceOwner = new Owner(this, {
    description: "the service",
    terminate() {},
    interrupt() {},
  });
  /** During a restore, takes a listener's error instead of closing its connection. */
  handleRecoveryError?: (owner: Owner, error: unknown) => void;
  /** Oldest first. */
  #operations = new Set<Operation>();
  #nextPurgeTime = 0;

  /** Like `emitter.emit`, but it awaits the listeners, and an error closes only their connection. */
  emitEvent(
    emitter: Pick<EventEmitter, "rawListeners">,
    name: string,
    values: unknown[],
    owner: Owner,
    kind: OperationKind = "task",
  ): void {
    for (const listener of emitter.rawListeners(name)) {
      this.callListener(listener as Listener, emitter, name, values, owner, kind);
    }
  }

  callListener(
    listener: Listener,
    self: unknown,
    name: string,
    values: unknown[],
    owner: Owner,
    kind: OperationKind = "task",
  ): void {
    try {
      const result = Reflect.apply(listener, self, values);
      if (!isPending(result)) return;
      const description = `a listener of ${JSON.stringify(String(name).slice(0, 64))}`;
      const endOperation = this.startOperation(owner, description, kind);
      result.then(endOperation, (error) => {
        endOperation();
        this.#handleListenerError(name, error, owner);
      });
    } catch (error) {
      this.#handleListenerError(name, error, owner);
    }
  }

  /** Returns the function that ends the operation. */
  startOperation(owner: Owner, description: string, kind: OperationKind = "task"): () => void {
    const operation = { owner, description, kind, startTime: performance.now() };
    this.#purgeOperations(operation.startTime);
    this.#operations.add(operation);
    if (kind !== "task" && kind !== "setup") {
      owner.connectionOperations ??= new Set();
      owner.connectionOperations.add(operation);
    }
    return () => this.#removeOperation(operation);
  }

  /** Ends the operations that a closed connection no longer waits for. Its tasks go on. */
  releaseOwner(owner: Owner): void {
    for (const operation of owner.connectionOperations ?? []) this.#operations.delete(operation);
    owner.connectionOperations = undefined;
    owner.isClosed = true;
  }

  /** Returns the operations that a transfer now would lose. */
  listOperations(): Operation[] {
    const now = performance.now();
    for (const it of this.#operations) if (isAbandoned(it, now)) this.#removeOperation(it);
    return [...this.#operations];
  }

  /** Only a transfer lists the operations, so abandoned ones would otherwise accumulate. */
  #purgeOperations(now: number): void {
    if (now < this.#nextPurgeTime) return;
    this.#nextPurgeTime = now + ABANDONED_CALLBACK_MS;
    this.listOperations();
  }

  #removeOperation(operation: Operation): void {
    this.#operations.delete(operation);
    operation.owner.connectionOperations?.delete(operation);
  }

  #handleListenerError(name: string, error: unknown, owner: Owner): void {
    console.error("a listener of the event %j failed:", name, error);
    if (error instanceof AcknowledgementError) return;
    if (this.handleRecoveryError) this.handleRecoveryError(owner, error);
    else owner.connection.terminate();
  }
}

/** A listener of a closed connection may await a message that never comes. */
function isAbandoned({ owner, kind, startTime }: Operation, now: number): boolean {
  const mayNeverEnd = kind === "callback" || kind === "optional" || owner.isClosed;
  return mayNeverEnd && startTime < now - ABANDONED_CALLBACK_MS;
}
