/** Runs the handlers of each stream, connection and timer one at a time, in order. */

import type { AsyncResource } from "node:async_hooks";

import { createScope } from "./async-scope.js";
import { isPending, resolveResult } from "./awaiting.js";
import { copyUnpooled, FrameWriter, parseJson } from "./codec.js";
import type { Context } from "./context.js";
import { Event } from "./frames.js";
import type { HoldEntry } from "./holds.js";
import type { InstanceState } from "./state.js";

// The sidecar bounds a stream's queue, because `Ping` waits in it. Datagrams have no `Ping`.
const MAX_QUEUED_DATAGRAM_BYTES = 1 << 20;
const EVENT_OVERHEAD_BYTES = 128;
/** A handler that has run for this long may be waiting for an answer that is queued behind it. */
const DEADLOCK_TIMEOUT_MS = 5000;

/** A field of an exported `Open`. A target cannot otherwise learn that its connection is closed. */
export const REFUSED_KEY = "is_refused";

const CONNECTION_EVENTS = [Event.ConnectionOpen, Event.Datagram];
const REQUEST_EVENTS = [Event.WebSocketUpgrade, Event.HttpRequest];
const ANSWER_EVENTS = [Event.Writable, Event.StreamStatus];
const CLOSE_EVENTS = [Event.Close, Event.ConnectionClose, Event.HttpClose];
const INPUT_EVENTS = [
  Event.Data,
  Event.BinaryMessage,
  Event.TextMessage,
  Event.WebSocketPing,
  Event.WebSocketPong,
  Event.Finish,
  Event.Datagram,
];
/** What `withholdEvents` queues besides requests and timers. The other events may end running work. */
const WITHHELD_EVENTS = [...INPUT_EVENTS, Event.Open];
/** What may end running work until `handleFreeze`, after which no client event may run. */
const NOTIFICATION_EVENTS = [
  ...CLOSE_EVENTS,
  ...ANSWER_EVENTS,
  Event.ConnectionOpen,
  Event.StreamOpened,
];

export type Handlers = Record<number, (id: number, payload: Buffer) => unknown>;

/** The events that wait for an asynchronous handler. */
class EventQueue {
  /** Oldest first. */
  events = new Set<{ type: Event; payload: Buffer }>();
  sizeBytes = 0;
  hasOverflowed = false;
  completion?: Promise<void>;
  /** Ends the wait for the running handler. */
  abandonHandler = () => {};
  /** Defined while a handler runs. */
  handlerStartTime?: number;
  deadlockTimer?: NodeJS.Timeout;

  constructor(readonly id: number) {}
}

/** A queue's key is the id of its stream or connection. All other keys are negative. */
export class Scheduler {
  #queues = new Map<number, EventQueue>();
  /** The asynchronous context of each open stream and connection. */
  #scopes = new Map<number, AsyncResource>();
  /** The closes that wait for the handlers of their connection's streams. */
  #delayedCloses = new Map<number, Buffer>();
  /** Defined while the queues are suspended. */
  #resumeCallbacks?: (() => void)[];
  /** Defined while new requests are held back. */
  #requestCallbacks?: (() => void)[];
  #withheldEvents?: Event[];

  constructor(
    private readonly state: InstanceState,
    private readonly context: Context,
    private readonly handlers: Handlers,
  ) {
    state.closedInput.hasQueue = (id) => this.#queues.has(id) || this.#delayedCloses.has(id);
  }

  scheduleEvent(key: number, type: Event, id: number, payload: Buffer): void {
    if (this.#requestCallbacks && REQUEST_EVENTS.includes(type)) this.#startQueue(key, id);
    const resumedHandler = this.state.requestHandlers.get(key)?.resumption;
    if (resumedHandler && !this.#queues.has(key)) this.#startQueue(key, id, resumedHandler);
    if (this.#withheldEvents?.includes(type) && !this.#queues.has(key)) this.#startQueue(key, id);
    const queue = this.#queues.size > 0 ? this.#queues.get(key) : undefined;
    if (!queue) {
      const result = this.#callHandler(key, type, id, payload);
      if (result) this.#startQueue(key, id, result);
    } else if (type !== Event.Datagram || queue.sizeBytes < MAX_QUEUED_DATAGRAM_BYTES) {
      // A copy, because a view would retain all input that was read with it.
      queue.events.add({ type, payload: copyUnpooled(payload) });
      queue.sizeBytes += EVENT_OVERHEAD_BYTES + payload.length;
      if (ANSWER_EVENTS.includes(type) && !queue.deadlockTimer) this.#resolveDeadlock(key, queue);
    } else if (!queue.hasOverflowed) {
      queue.hasOverflowed = true;
      console.warn(`dropping datagrams of connection ${id}, whose handler is behind`);
    }
  }

  /** Returns a promise for the end of the handlers of `key`, if one is unfinished. */
  getCompletion(key: number): Promise<void> | undefined {
    return this.#queues.get(key)?.completion;
  }

  /** Schedules the close after results of `getCompletion`. Until then it counts as queued. */
  async scheduleConnectionClose(id: number, reason: Buffer, completions: Promise<void>[]) {
    if (completions.length > 0) {
      this.#delayedCloses.set(id, reason);
      await Promise.all(completions);
      while (this.#resumeCallbacks) await this.#waitForResumption();
      this.#delayedCloses.delete(id);
    }
    if (this.state.phase !== "stopped") this.scheduleEvent(id, Event.ConnectionClose, id, reason);
  }

  /** Starts no further queued event, so that a long queue does not delay the snapshot. */
  suspendQueues(): void {
    this.#resumeCallbacks ??= [];
  }

  /** Queues new requests until `resumeRequests`, so that overlapping ones cannot block a move. */
  suspendRequests(): void {
    this.#requestCallbacks ??= [];
  }

  /** Suspends the queues and queues new input too, across checkpoints, until `resumeRequests`. */
  withholdEvents({ includesTimers }: { includesTimers: boolean }): void {
    this.#withheldEvents = includesTimers ? [...WITHHELD_EVENTS, Event.Timer] : WITHHELD_EVENTS;
    this.suspendRequests();
    this.suspendQueues();
  }

  /** Adds the remaining client events to those of `withholdEvents`. */
  withholdNotifications(): void {
    this.#withheldEvents = this.#withheldEvents?.concat(NOTIFICATION_EVENTS);
  }

  /** Returns whether a queue with no running handler has events that wait for a resumption. */
  hasSuspendedQueue(): boolean {
    return [...this.#queues.values()].some((it) => it.handlerStartTime === undefined);
  }

  resumeRequests(): void {
    this.#withheldEvents = undefined;
    for (const resume of this.#requestCallbacks ?? []) resume();
    this.#requestCallbacks = undefined;
  }

  resumeQueues(): void {
    if (this.#withheldEvents) return;
    for (const resume of this.#resumeCallbacks ?? []) resume();
    this.#resumeCallbacks = undefined;
  }

  /** Puts back the running event of `key`, which the service has not seen, and returns true. */
  requeueIfSuspended(key: number, type: Event, payload: Buffer): boolean {
    const queue = this.#queues.get(key);
    if (!this.#resumeCallbacks || !queue) return false;
    // `#runQueue` iterates this set, so it must stay the same object.
    const events = [{ type, payload }, ...queue.events];
    queue.events.clear();
    for (const event of events) queue.events.add(event);
    queue.sizeBytes += EVENT_OVERHEAD_BYTES + payload.length;
    return true;
  }

  discardEvents(key: number): void {
    this.#queues.get(key)?.events.clear();
  }

  /** Encodes the queued events. Each `Ping` is answered instead, which unpauses its stream. */
  exportEvents(): Buffer {
    const chunks: Buffer[] = [];
    const writer = new FrameWriter((bytes) => chunks.push(bytes));
    // A connection's close must follow the events of its streams.
    const closes = [...this.#delayedCloses];
    // No hold exists now, so each unfinished request handler is in `waitRestartable`.
    for (const [stream, { hasRequestEnded, type, payload }] of this.state.requestHandlers) {
      if (!hasRequestEnded) writer.writeFrame(type, stream, payload);
    }
    for (const queue of this.#queues.values()) {
      for (const event of queue.events) {
        if (event.type === Event.Ping) {
          queue.events.delete(event);
          this.handlers[Event.Ping](queue.id, event.payload);
        } else if (event.type === Event.ConnectionClose) closes.push([queue.id, event.payload]);
        else if (event.type === Event.Open && this.state.closedInput.isClosed(queue.id)) {
          const info = { ...parseJson<object>(event.payload), [REFUSED_KEY]: true };
          writer.writeFrame(event.type, queue.id, JSON.stringify(info));
        } else if (!this.#isDiscarded(queue.id, event.type))
          writer.writeFrame(event.type, queue.id, event.payload);
      }
    }
    for (const [id, reason] of closes) writer.writeFrame(Event.ConnectionClose, id, reason);
    writer.flushFrames();
    return Buffer.concat(chunks);
  }

  /** Handles the queued answers beside a handler that may await them, once that is old enough. */
  #resolveDeadlock(key: number, queue: EventQueue): void {
    queue.deadlockTimer = undefined;
    const answers = [...queue.events].filter(
      ({ type }) => ANSWER_EVENTS.includes(type) && !this.#isWithheldNotification(type),
    );
    if (answers.length === 0 || this.state.phase === "stopped") return;
    const now = performance.now();
    const delayMs = (queue.handlerStartTime ?? now) + DEADLOCK_TIMEOUT_MS - now;
    if (delayMs > 0) {
      queue.deadlockTimer = setTimeout(() => this.#resolveDeadlock(key, queue), delayMs).unref();
      return;
    }
    for (const event of answers) {
      queue.events.delete(event);
      queue.sizeBytes -= EVENT_OVERHEAD_BYTES + event.payload.length;
      const handler = this.#callHandler(key, event.type, queue.id, event.payload);
      if (!handler) continue;
      const hold = this.state.holds.acquireHold(`a handler of stream ${queue.id}`, () =>
        this.context.interrupt(queue.id),
      );
      void handler.then(hold.release);
    }
  }

  #isWithheldNotification(type: Event): boolean {
    return NOTIFICATION_EVENTS.includes(type) && !!this.#withheldEvents?.includes(type);
  }

  #isDiscarded(id: number, type: Event): boolean {
    return this.state.closedInput.isClosed(id) && INPUT_EVENTS.includes(type);
  }

  #waitForResumption(): Promise<void> {
    return new Promise((resolve) => this.#resumeCallbacks?.push(resolve));
  }

  /** Without `result`, the queue starts with an event that is held back. */
  #startQueue(key: number, id: number, result?: Promise<unknown>): void {
    const queue = new EventQueue(id);
    this.#queues.set(key, queue);
    queue.completion = this.#runQueue(key, queue, result);
  }

  async #runQueue(key: number, queue: EventQueue, result?: Promise<unknown>): Promise<void> {
    const { id } = queue;
    const description = key > 0 ? `a handler of stream ${id}` : `a handler with id ${id}`;
    const acquireHold = () =>
      this.state.holds.acquireHold(description, () => {
        if (key > 0) this.context.interrupt(id);
        else this.state.holds.reportAbandonedWork();
        // The queue releases this hold once it is empty or suspended.
        hold = acquireHold();
        queue.abandonHandler();
      });
    const waitForHandler = (handler: Promise<unknown>) =>
      new Promise<unknown>((resolve) => {
        hold.startTime = queue.handlerStartTime = performance.now();
        const finishWait = () => {
          if (queue.abandonHandler === finishWait) queue.handlerStartTime = undefined;
          resolve(undefined);
        };
        queue.abandonHandler = finishWait;
        handler.then(finishWait);
      });
    if (!result) await new Promise<void>((resolve) => this.#requestCallbacks?.push(resolve));
    let hold: HoldEntry = acquireHold();
    if (result) await waitForHandler(result);
    for (const event of queue.events) {
      const resumedHandler = this.state.requestHandlers.get(key)?.resumption;
      if (resumedHandler) await waitForHandler(resumedHandler);
      while (this.#resumeCallbacks) {
        hold.release();
        await this.#waitForResumption();
        hold = acquireHold();
      }
      if (this.state.phase === "stopped") return;
      queue.sizeBytes -= EVENT_OVERHEAD_BYTES + event.payload.length;
      if (!queue.events.delete(event)) continue;
      const handler = this.#callHandler(key, event.type, id, event.payload);
      await (handler && waitForHandler(handler));
    }
    this.#queues.delete(key);
    hold.release();
  }

  /** Returns a promise, which never rejects, if the handler is asynchronous. */
  #callHandler(
    key: number,
    type: Event,
    id: number,
    payload: Buffer,
  ): Promise<unknown> | undefined {
    if (this.#isDiscarded(id, type)) return;
    if (CLOSE_EVENTS.includes(type)) this.state.closedInput.forgetId(id);
    const scope = this.#scopes.get(key) ?? createScope();
    if (CLOSE_EVENTS.includes(type)) this.#scopes.delete(key);
    else if (INPUT_EVENTS.includes(type)) this.#scopes.set(key, scope);
    this.state.holds.isInHandler = true;
    try {
      const result = scope.runInAsyncScope(() => this.handlers[type]?.(id, payload));
      if (isPending(result)) return this.#awaitHandler(key, type, id, result);
    } catch (error) {
      this.#handleError(key, type, id, error);
    } finally {
      this.state.holds.isInHandler = false;
    }
  }

  #awaitHandler(key: number, type: Event, id: number, result: unknown): Promise<unknown> {
    return resolveResult(result, `a handler with id ${id}`).catch((error) =>
      this.#handleError(key, type, id, error),
    );
  }

  #handleError(key: number, type: Event, id: number, error: unknown): void {
    console.error(`the service failed on ${Event[type]} with id ${id}:`, error);
    if (key <= 0 || CLOSE_EVENTS.includes(type) || !this.context.isActive) return;
    if (CONNECTION_EVENTS.includes(type)) this.context.closeConnection(id);
    else this.context.reset(id);
  }
}
