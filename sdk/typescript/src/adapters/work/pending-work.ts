/** The running handlers that a declared transfer waits for. */

import type { EventEmitter } from "node:events";

import { isPending } from "../../awaiting.js";
import { collectGarbage } from "./garbage.js";
import { type Listener, Owner } from "./owner.js";

const PURGE_INTERVAL_MS = 10_000;
const INERT_CONNECTION = { terminate() {}, interrupt() {} };

/**
 * - "task" ends by itself, and "setup" is the task of a connection listener.
 * - "callback" ends when the application calls back, which it may never do.
 * - "client" ends only by a client's input, of which the pause has none.
 * - "permanent" lasts as long as its connection.
 */
export type OperationKind = "task" | "setup" | "callback" | "client" | "permanent";

export interface Operation {
  owner: Owner;
  description: string;
  kind: OperationKind;
  startTime: number;
  /** The function that ends it. Once that is unreachable, no code of the operation can run. */
  ending: WeakRef<() => void>;
}

/** A disconnect has ended the wait for an answer. The client may have got the event. */
export class AcknowledgementError extends Error {
  override name = "AcknowledgementError";
}

export class PendingWork {
  /** Owns what no client has caused, such as a timer's handler. */
  readonly serviceOwner = new Owner(this, { ...INERT_CONNECTION, description: "the service" });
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
    const endOperation = () => this.#removeOperation(operation);
    const ending = new WeakRef(endOperation);
    const operation: Operation = { owner, description, kind, startTime: performance.now(), ending };
    this.#purgeOperations(operation.startTime);
    this.#operations.add(operation);
    if (kind !== "task" && kind !== "setup") {
      owner.connectionOperations ??= new Set();
      owner.connectionOperations.add(operation);
    }
    return endOperation;
  }

  /** Ends the operations that a closed connection no longer waits for. Its tasks go on. */
  releaseOwner(owner: Owner): void {
    for (const operation of owner.connectionOperations ?? []) this.#operations.delete(operation);
    owner.connectionOperations = undefined;
    owner.isClosed = true;
  }

  /** Returns the operations that a transfer now would lose. */
  listOperations(): Operation[] {
    for (const it of this.#operations) {
      if (mayBeAbandoned(it) && !it.ending.deref()) this.#removeOperation(it);
    }
    return [...this.#operations];
  }

  /** Removes the operations that nothing can continue. It stalls the process for a collection. */
  collectAbandoned(): void {
    this.#detachClosedOwners();
    collectGarbage();
  }

  /** A listener that awaits its closed socket is reachable through the owner, and only so. */
  #detachClosedOwners(): void {
    for (const operation of this.#operations) {
      if (!operation.owner.isClosed) continue;
      const { description } = operation.owner.connection;
      operation.owner = new Owner(this, { ...INERT_CONNECTION, description });
      operation.owner.isClosed = true;
    }
  }

  /** Only a transfer lists the operations, so abandoned ones would otherwise accumulate. */
  #purgeOperations(now: number): void {
    if (now < this.#nextPurgeTime) return;
    this.#nextPurgeTime = now + PURGE_INTERVAL_MS;
    this.#detachClosedOwners();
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

/** Returns whether the application may have dropped what would end `operation`. */
export function mayBeAbandoned({ owner, kind }: Operation): boolean {
  return kind === "callback" || owner.isClosed;
}
