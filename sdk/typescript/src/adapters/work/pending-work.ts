/** The work that an application's listeners have started, and that a move must not lose. */

import type { EventEmitter } from "node:events";

import { isPending } from "../../awaiting.js";
import { BLOCKING_AGE_MS } from "../../holds.js";
import type { InstanceState } from "../../state.js";
import { findReferent } from "../variables/delayed-calls.js";
import { addValue } from "../variables/module-scopes.js";
import { listContinuations, listWaitingOwners, retainContinuation } from "./continuations.js";
import { listListenerFeeds } from "./feed-listeners.js";
import { ignoreCurrentInput, listSocketFeeds } from "./feed-sockets.js";
import { NATIVE_KEY } from "./function-key.js";
import { listPendingIo } from "./io.js";
import type { Listener } from "./listeners.js";
import { OWNER, Owner } from "./owner.js";
import { createQueryMatcher, hasUnansweredWrite } from "./queries.js";
import { listPendingTimers, observeResources, pendingPromises } from "./resources.js";
import { getLoopTime, SERVICE_KEY, type TrackedTimer } from "./timers.js";

/** An application that has not called a callback within this time is assumed never to call it. */
const ABANDONED_CALLBACK_MS = 60_000;
/** The I/O that a request starts within this time of its wake is not a part of its next wait. */
const WAKE_DURATION_MS = 1000;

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
  /** Ends the operation for a forced move, besides the closing of its connection. */
  failOperation?(): void;
}

/** A move or a disconnect has ended the wait for an answer. The client may have got the event. */
export class AcknowledgementError extends Error {
  override name = "AcknowledgementError";
}

export class PendingWork {
  /** Owns what no client has caused, such as a subscription's message. */
  readonly serviceOwner = this.#createOwner(SERVICE_KEY);
  /** Owns what `handleActivate` starts, which the target starts again. */
  readonly backgroundOwner = this.#createOwner("background");
  /** On a target until its activation, takes a listener's error instead of closing its connection. */
  handleRecoveryError?: (owner: Owner, error: unknown) => void;
  /** Defined on a target until it has matched its timers. */
  handleTimerStart?: (timer: TrackedTimer) => void;
  /** The `id` of each timer that a connection's setup has started, in any holder. */
  readonly setupTimerIds = new Set<number>();
  /** Oldest first. */
  #operations = new Set<Operation>();
  /** Whether some of the application's promises stay pending, as the loser of a race does. */
  #hasStalePromises = false;

  /** By description, the owners of the feeds that the current forced move ends. */
  #abandonedFeeds = new Map<string, Set<Owner>>();

  constructor(
    private readonly state: InstanceState,
    private readonly ignoredFeeds: string[] = [],
  ) {
    observeResources();
  }

  get isCopying(): boolean {
    return this.state.dirtyParts !== undefined;
  }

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
    owner.listenerCallCount++;
    try {
      const result = owner.callFunction(listener, self, values, kind === "setup");
      if (!isPending(result)) return;
      const description = `a listener of ${JSON.stringify(String(name).slice(0, 64))}`;
      const endOperation = this.startOperation(owner, description, kind);
      const endCall = () => {
        owner.runningListenerCount--;
        endOperation();
      };
      owner.runningListenerCount++;
      result.then(endCall, (error) => {
        endCall();
        handleListenerError(name, error, owner);
      });
    } catch (error) {
      handleListenerError(name, error, owner);
    }
  }

  /** Returns the function that ends the operation. */
  startOperation(
    owner: Owner,
    description: string,
    kind: OperationKind = "task",
    failOperation?: () => void,
  ): () => void {
    const operation = { owner, description, kind, startTime: performance.now(), failOperation };
    this.#operations.add(operation);
    if (kind !== "task" && kind !== "setup") {
      owner.connectionOperations = (owner.connectionOperations ?? new Set<Operation>()).add(
        operation,
      );
    }
    return () => {
      // A move has waited for this callback, so the input that has led to it is no feed.
      if (kind === "callback") ignoreCurrentInput();
      this.#operations.delete(operation);
      owner.connectionOperations?.delete(operation);
    };
  }

  /** Ends the operations that a closed connection no longer waits for. Its tasks go on. */
  releaseOwner(owner: Owner): void {
    for (const operation of owner.connectionOperations ?? []) this.#operations.delete(operation);
    owner.connectionOperations = undefined;
    owner.isClosed = true;
    owner.endLoopIteration?.();
  }

  /** Returns the operations that a move now would lose. */
  listOperations(): Operation[] {
    const abandonmentTime = performance.now() - ABANDONED_CALLBACK_MS;
    return [
      ...this.#operations,
      ...listPendingIo(this),
      ...listContinuations(this),
      ...this.#listQueries(),
      ...this.#listFeeds(),
    ].filter((operation) => {
      const { owner, kind, startTime } = operation;
      // The target's connection listener starts the same loop.
      const isLoop = kind === "setup" && owner.hasIterator && owner.inputPromiseId !== undefined;
      // A listener of a closed connection may await a message that never comes.
      const isAbandoned = (kind === "callback" || owner.isClosed) && startTime < abandonmentTime;
      if (isAbandoned || (isLoop && owner.isClosed)) {
        this.#operations.delete(operation);
        owner.connectionOperations?.delete(operation);
        return false;
      }
      const followsWake =
        startTime >= owner.wakeTime && startTime < owner.wakeTime + WAKE_DURATION_MS;
      return !isLoop && (!owner.isRestartable || followsWake);
    });
  }

  /**
   * Returns whether something that has started between two times may be unfinished work. A query
   * with only a callback resembles a write that gets no answer, and a promise that a loop's body has
   * left resembles one that waits for the next message. So a move waits for these, but never fails.
   */
  hasPossibleWork(startTime: number, endTime = Infinity): boolean {
    const isIncluded = (owner: Owner) => owner.work === this && owner !== this.backgroundOwner;
    for (const [id, { owner, startTime: time }] of pendingPromises) {
      if (time > endTime) break;
      const isOfBody =
        owner.inputPromiseId &&
        id !== owner.inputPromiseId &&
        id > (owner.firstInputPromiseId ?? 0);
      if (isOfBody && time > startTime && isIncluded(owner)) return true;
    }
    return hasUnansweredWrite((it) => isIncluded(it) && !it.isRestartable, startTime, endTime);
  }

  /** Returns whether a move would wait for work of `owner`, such as a streamed answer. */
  hasTask(owner: Owner): boolean {
    if (owner === this.backgroundOwner) return false;
    const isTask = (it: Operation) => it.owner === owner && it.kind !== "permanent";
    return [...this.#operations].some(isTask) || listPendingIo(this).some(isTask);
  }

  isIgnoredFeed = (description: string) => this.ignoredFeeds.some((it) => description.includes(it));

  /** Returns the feeds of the whole service that a forced move has ended. */
  listAbandonedFeeds(): string[] {
    return [...this.#abandonedFeeds].flatMap(([description, owners]) =>
      owners.has(this.serviceOwner) ? [description] : [],
    );
  }

  resumeFeeds(): void {
    this.#abandonedFeeds.clear();
  }

  /** Counts a package's timer as the application's, unless it looks after a socket or a cache. */
  classifyPackageTimers(): void {
    const referents = new Map<string, ReturnType<typeof findReferent>>();
    for (const tracked of this.listTimers()) {
      const { packageLocation, timer } = tracked;
      if (!packageLocation || tracked.location) continue;
      if (!referents.has(packageLocation)) {
        referents.set(packageLocation, findReferent([timer._onTimeout, timer._timerArgs]));
      }
      const referent = referents.get(packageLocation);
      if (referent ? referent === "application" : timer.hasRef())
        tracked.location = packageLocation;
    }
  }

  /** Closes the connections of `operations`, and forgets them. */
  interruptOperations(operations: Operation[]): void {
    for (const operation of operations) {
      console.warn(`a forced move ends ${describeOperation(operation)}`);
      this.#operations.delete(operation);
      operation.failOperation?.();
      operation.owner.connection.interrupt();
    }
  }

  /** Includes the timers that no listener has started, unless services share the process. */
  listTimers(): TrackedTimer[] {
    return [...listPendingTimers()].filter(({ owner }) =>
      owner ? owner.work === this : !this.state.isInTestKit,
    );
  }

  /** Every holder starts these intervals itself, but not what their ticks have started. */
  observeBackgroundIntervals(): void {
    for (const { owner = this.backgroundOwner, timer } of this.listTimers()) {
      if (owner === this.backgroundOwner && timer._repeat !== null)
        timer[OWNER] = this.serviceOwner;
    }
  }

  /** Keeps the ticks of a pause from starting further work. */
  suspendIntervals(): void {
    const now = getLoopTime();
    for (const timer of this.listTimers()) {
      if (timer.isRepeating) timer.suspendTimer(timer.getRemainingMs(now));
    }
  }

  /** Returns the timers that fire within `delayMs`, and that the target would not start again. */
  listExpiringTimers(delayMs: number): TrackedTimer[] {
    const now = getLoopTime();
    return this.listTimers().filter((tracked) => {
      if (!tracked.isRequired || tracked.isRepeating) return false;
      const { id, owner, timer } = tracked;
      // Of many long timers from connection listeners, one is always about to fire.
      const isOfSetup = id !== NATIVE_KEY && !owner?.isClosed && owner?.setupTimers?.has(id);
      return (isOfSetup ? timer._idleTimeout : tracked.getRemainingMs(now)) <= delayMs;
    });
  }

  /**
   * Returns the owners of the promises from before `time` that no listener has returned. A promise
   * may never settle, so one that is older than `BLOCKING_AGE_MS` is omitted, unless it awaits a query.
   * `verifyContinuations` then decides whether it blocks moves.
   */
  listPromiseOwners(time = Infinity): Set<Owner> {
    const staleTime = performance.now() - BLOCKING_AGE_MS;
    const owners = new Set<Owner>();
    const isQuery = createQueryMatcher();
    for (const [id, { owner, startTime, continuation }] of pendingPromises) {
      if (startTime > time) break;
      if (owner.work !== this || (owner.inputPromiseId === id && !owner.isClosed)) continue;
      const isAwaited = !owner.inputPromiseId && !owner.isRestartable;
      if (startTime < staleTime && !isQuery(owner, startTime)) {
        pendingPromises.delete(id);
        if (!isAwaited || owner.hasIterator) continue;
        this.#hasStalePromises = true;
        if (continuation) retainContinuation(id, continuation, startTime);
      } else if (isAwaited) owners.add(owner);
    }
    return owners;
  }

  /** Returns the pending promises as operations, except those of a kind that may never settle. */
  listPromiseOperations(knownOperations: Operation[]): Operation[] {
    const owners = this.listPromiseOwners();
    for (const { owner } of knownOperations) owners.delete(owner);
    const waitingOwners = this.#hasStalePromises
      ? listWaitingOwners(this, pendingPromises.values())
      : owners;
    return [...owners]
      .filter((it) => waitingOwners.has(it))
      .map((owner) => ({
        owner,
        description: "a promise",
        kind: "task",
        startTime: 0,
      }));
  }

  #listFeeds(): Operation[] {
    // The socket of a `Subscription` is known only once a move has subscribed to its marker.
    const socketFeeds =
      this.isCopying || this.state.subscriptions.size === 0 ? listSocketFeeds() : [];
    return [...listListenerFeeds(), ...socketFeeds].flatMap((feed): Operation[] => {
      const { description, startTime } = feed;
      // What a listener has opened may end by itself, as a download does.
      const isOfListener = feed.owner && feed.owner !== this.backgroundOwner;
      const owner =
        feed.owner && isOfListener && !feed.owner.isClosed ? feed.owner : this.serviceOwner;
      const owners = this.#abandonedFeeds.get(description);
      const isAbandoned = owners?.has(owner) || (feed.owner && owners?.has(feed.owner));
      if (isAbandoned || this.isIgnoredFeed(description)) return [];
      const failOperation = () => addValue(this.#abandonedFeeds, description, owner);
      const kind = isOfListener ? "task" : "permanent";
      return [{ owner, description, kind, startTime, failOperation }];
    });
  }

  #listQueries(): Operation[] {
    const isQuery = createQueryMatcher();
    const operations: Operation[] = [];
    for (const [id, { owner, startTime }] of pendingPromises) {
      // A loop that forwards its input one way always has a promise.
      if (owner.work !== this || owner.hasIterator || !isQuery(owner, startTime)) continue;
      const failOperation = () => void pendingPromises.delete(id);
      operations.push({ owner, description: "a query", kind: "task", startTime, failOperation });
    }
    return operations;
  }

  #createOwner(key: string): Owner {
    const ignore = () => {};
    const connection = { key, description: "the service", terminate: ignore, interrupt: ignore };
    return Object.assign(new Owner(this, connection), { hasInput: true });
  }
}

export function describeOperation({ description, owner }: Operation): string {
  return `${description} on ${owner.connection.description}`;
}

function handleListenerError(name: string, error: unknown, owner: Owner): void {
  console.error("a listener of the event %j failed:", name, error);
  if (error instanceof AcknowledgementError) return;
  if (owner.work.handleRecoveryError) owner.work.handleRecoveryError(owner, error);
  else owner.connection.terminate();
}
