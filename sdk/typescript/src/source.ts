/** Answers the steps of a handover on its source, and the checkpoints for a replica. */

import { setTimeout } from "node:timers/promises";
import { isAsyncFunction } from "node:util/types";

import {
  callWhenIdle,
  isPending,
  resolveResult,
  runQueuedCallbacks,
  waitForBlockers,
} from "./awaiting.js";
import { encodeUint64s } from "./codec.js";
import { type Failure, reportFailure } from "./failure.js";
import { Event, Reply } from "./frames.js";
import { BLOCKING_AGE_MS, type HoldEntry, MoveRefusedError } from "./holds.js";
import type { Scheduler } from "./scheduler.js";
import type { MoveInfo, Service } from "./service.js";
import type { InstanceState } from "./state.js";
import { SUBSCRIPTIONS_PART_KEY, type Subscription } from "./subscription.js";
import { checkWellFormed, normalizePayload } from "./values.js";

// One slice of parts ends at either limit, which bounds the delay that copying adds for clients.
const SLICE_BYTES = 128 << 10;
const SLICE_DURATION_MS = 1;
/** Replication starts only after the handlers and holds of this age have ended. */
const SLOW_HOLD_AGE_MS = 1000;
const SLOW_HOLD_POLL_INTERVAL_MS = 20;
const MAX_SNAPSHOT_ATTEMPTS = 5;
const ABANDON_INTERVAL_MS = 100;
/** Young work's share of the freeze timeout in a forced move. SIGTERM may allow no second attempt. */
const FORCED_WAIT_FRACTION = 0.4;
/** How long new requests wait before the pause. With the pause, they stall for under 2 s. */
const REQUEST_DELAY_MS = 800;
/** How long a forced drain waits for running handlers before it calls `handleFreeze`. */
const FREEZE_HOOK_DELAY_MS = 200;
/** How long snapshots wait for the `handleFreeze` of an aborted move. Below `BLOCKING_AGE_MS`. */
const ABORTED_HOOK_TIMEOUT_MS = 3000;

const EVENT_HANDLER_NAMES: (keyof Service)[] = [
  "handleWebSocketUpgrade",
  "handleHttpRequest",
  "handleHttpClose",
  "handleOpen",
  "handleData",
  "handleMessage",
  "handlePing",
  "handlePong",
  "handleFinish",
  "handleClose",
  "handleWritable",
  "handleStatus",
  "handleConnectionOpen",
  "handleDatagram",
  "handleStreamOpened",
  "handleConnectionClose",
  "handleTimer",
];

function hasAsyncHandler(service: Service): boolean {
  return EVENT_HANDLER_NAMES.some((name) => isAsyncFunction(service[name]));
}

/** Runs the steps of one move or one replica in order, while other events are still read. */
export class Source {
  #controller = new AbortController();
  #lastStep = Promise.resolve();
  #unansweredCount = 0;
  #isCheckpointRunning = false;
  #hasCalledFreeze = false;
  /** Known from `Drain`. The test kit has none. */
  #freezeTimeoutMs = Infinity;
  /** The first failure of this move. Every later request is answered with it. */
  #failure?: Failure;
  #move: MoveInfo = { isForced: false, signal: this.#controller.signal };

  constructor(
    private readonly service: Service,
    private readonly state: InstanceState,
    private readonly scheduler: Scheduler,
    private readonly isForReplica: boolean,
  ) {}

  get #dirtyPartsField(): "dirtyParts" | "replicaDirtyParts" {
    return this.isForReplica ? "replicaDirtyParts" : "dirtyParts";
  }

  get #forcedWaitMs(): number {
    return Math.min(this.#freezeTimeoutMs * FORCED_WAIT_FRACTION, BLOCKING_AGE_MS);
  }

  scheduleStep(type: Event, id: number): void {
    const { signal } = this.#controller;
    const needsAnswer = type !== Event.Prepare && type !== Event.Track;
    if (type === Event.Prepare) this.#move.isForced = id === 1;
    if (type === Event.Drain && id > 0) this.#freezeTimeoutMs = id;
    if (needsAnswer) this.#unansweredCount++;
    this.#lastStep = this.#lastStep.then(async () => {
      try {
        if (this.#failure === undefined && !signal.aborted) await this.#runStep(type);
      } catch (error) {
        if (!signal.aborted) this.#failure = reportFailure(error);
      }
      if (this.#failure !== undefined && needsAnswer && !signal.aborted) {
        this.#sendAnswer(this.#failure[0], Number(this.isForReplica), this.#failure[1]);
      }
      if (type === Event.Checkpoint && !signal.aborted) this.#resumeService();
    });
  }

  /** Answers the outstanding requests at once, because their steps may never finish. */
  abortMove(): void {
    const holdCount = this.state.holds.count;
    if (this.#unansweredCount > 0 && holdCount > 0) {
      console.warn(`the move was aborted with ${holdCount} handlers or holds unfinished`);
    }
    while (this.#unansweredCount > 0)
      this.#sendAnswer(Reply.Failed, Number(this.isForReplica), "the move was aborted");
    this.cancelSteps();
    this.state[this.#dirtyPartsField] = undefined;
    // A move's events wait for `handleAbort`, which the end of the replication must not overtake.
    if (this.#isCheckpointRunning) this.#resumeService();
  }

  #resumeService(): void {
    this.#isCheckpointRunning = false;
    this.state.activateService();
    this.scheduler.resumeQueues();
  }

  cancelSteps(): void {
    this.#controller.abort("the move was aborted");
  }

  async #runStep(type: Event): Promise<void> {
    switch (type) {
      case Event.Track:
        return this.#startReplication();
      case Event.Prepare:
        return this.#markAllPartsDirty();
      case Event.Drain:
        return this.#drainService();
      case Event.Freeze:
        return this.#freezeService();
      case Event.Checkpoint:
        this.#isCheckpointRunning = true;
        this.scheduler.suspendQueues();
        return callWhenIdle(this.state, () => this.#sendSnapshot(), this.#move.signal);
    }
    await this.#copyParts(SLICE_BYTES, SLICE_DURATION_MS);
    this.#sendAnswer(Reply.Copied, this.state[this.#dirtyPartsField]?.size ?? 0);
  }

  /** Waits for slow work first, because the first checkpoint would stall every client for it. */
  async #startReplication(): Promise<void> {
    const latestTime = performance.now() - SLOW_HOLD_AGE_MS;
    while (this.state.holds.findBlocker(latestTime)) {
      await setTimeout(SLOW_HOLD_POLL_INTERVAL_MS, undefined, { signal: this.#move.signal });
    }
    await this.#markAllPartsDirty();
  }

  /** Waits for the work that is running now. What starts later is expected to fit in the pause. */
  async #drainService(): Promise<void> {
    const { isForced, signal } = this.#move;
    const { holds } = this.state;
    await this.service.handleDrain?.(this.#move);
    const startTime = performance.now();
    const findBlocker = () => holds.findBlocker(startTime);
    const isLongRunning = holds.findBlocker(startTime - BLOCKING_AGE_MS) !== undefined;
    const cause = await waitForBlockers(findBlocker, isLongRunning ? 0 : BLOCKING_AGE_MS, signal);
    signal.throwIfAborted();
    if (cause && !isForced) throw new MoveRefusedError(cause);
    this.#checkBlocker();
    // Withheld input also waits for the copy rounds, which synchronous handlers need not do.
    const mayStartWork = holds.hasHadEventWork || hasAsyncHandler(this.service);
    if (isForced && !this.service.isBusy && mayStartWork) await this.#finishYoungHandlers();
    else if (!this.service.handleDrain) {
      this.scheduler.suspendRequests();
      const findRequest = () => [...this.state.requestHandlers.values()].find((it) => it.isRunning);
      await waitForBlockers(findRequest, cause ? 0 : REQUEST_DELAY_MS, signal);
    }
    this.#sendAnswer(Reply.Drained, 0);
  }

  /** The pause of a forced move would interrupt a handler that starts before it. */
  async #finishYoungHandlers(): Promise<void> {
    const { holds } = this.state;
    const waitForEventWork = async (latestTime: number, timeoutMs: number) => {
      const { signal } = this.#move;
      const findWork = () => holds.hasYoungEventWork(latestTime) || undefined;
      await waitForBlockers(findWork, timeoutMs, signal);
      signal.throwIfAborted();
    };
    // A running handler may wait for a timer, or for input, in which case the hook ends it.
    this.scheduler.withholdEvents({ includesTimers: false });
    const timeoutMs = this.service.handleFreeze ? FREEZE_HOOK_DELAY_MS : BLOCKING_AGE_MS;
    await waitForEventWork(performance.now(), timeoutMs);
    this.scheduler.withholdEvents({ includesTimers: true });
    const earlierHolds = new Set(holds.listBackgroundHolds());
    if (this.service.handleFreeze && holds.hasYoungEventWork()) {
      this.scheduler.withholdNotifications();
      await this.#callFreezeHook();
    }
    const hookHolds = new Set(holds.listBackgroundHolds().filter((it) => !earlierHolds.has(it)));
    await waitForEventWork(Infinity, BLOCKING_AGE_MS);
    await this.#endHookHolds(hookHolds);
  }

  /** They would block a replica's checkpoint, and so the pause that is meant to end them. */
  async #endHookHolds(hookHolds: Set<HoldEntry>): Promise<void> {
    const { holds } = this.state;
    const { signal } = this.#move;
    const listHolds = () => holds.listBackgroundHolds().filter((it) => hookHolds.has(it));
    await waitForBlockers(() => listHolds().at(0), this.#forcedWaitMs, signal);
    signal.throwIfAborted();
    holds.abandonHolds(Infinity, listHolds());
  }

  async #callFreezeHook(): Promise<void> {
    if (this.#hasCalledFreeze) return;
    this.#hasCalledFreeze = true;
    // A checkpoint may overlap a drain, and the next attempt may begin before the hook has ended.
    const hold = this.state.holds.acquireHold("handleFreeze");
    // The hook may wait for something that no longer happens after the abort.
    const limitHold = () => {
      hold.startTime = performance.now();
      void setTimeout(ABORTED_HOOK_TIMEOUT_MS, undefined, { ref: false }).then(hold.release);
    };
    this.#move.signal.addEventListener("abort", limitHold);
    try {
      await resolveResult(this.service.handleFreeze?.(this.#move), "handleFreeze");
    } finally {
      this.#move.signal.removeEventListener("abort", limitHold);
      hold.release();
    }
  }

  #checkBlocker(): void {
    // A service with `isBusy` has waited for its blockers, and has refused by itself.
    if (this.#move.isForced || this.service.isBusy) return;
    const cause = this.service.findMoveBlocker?.();
    if (cause) throw new MoveRefusedError(cause);
  }

  async #freezeService(): Promise<void> {
    const { isForced, signal } = this.#move;
    this.scheduler.suspendQueues();
    await this.#callFreezeHook();
    signal.throwIfAborted();
    const abandonTimer = isForced ? this.#startAbandoningHolds() : undefined;
    try {
      const subscriptions = [...this.state.subscriptions.values()];
      if (subscriptions.length > 0) {
        await this.#waitForClientWork(subscriptions);
        await Promise.all(subscriptions.map((it) => it.cutSource(isForced)));
        signal.throwIfAborted();
        this.state.dirtyParts?.add(SUBSCRIPTIONS_PART_KEY);
      }
      await this.#callWhenIdle(() => {
        this.#checkBlocker();
        return this.#sendSnapshot();
      });
    } finally {
      clearInterval(abandonTimer);
    }
  }

  /** Interrupts each hold once it blocks. It interrupts all before the pause times out. */
  #startAbandoningHolds(): NodeJS.Timeout {
    const startTime = performance.now();
    const deadline = startTime + this.#forcedWaitMs;
    return setInterval(() => {
      const now = performance.now();
      if (!this.#move.signal.aborted)
        this.state.holds.abandonHolds(now < deadline ? now - BLOCKING_AGE_MS : Infinity);
    }, ABANDON_INTERVAL_MS);
  }

  /**
   * A client's handler may await a message, so the cut follows it. The handlers of `subscriptions`
   * may overlap for as long as messages are delivered, so they finish after the cut.
   */
  async #waitForClientWork(subscriptions: Subscription[]): Promise<void> {
    const findWork = () => {
      const handlerCount = subscriptions.reduce((sum, it) => sum + it.runningHandlerCount, 0);
      return this.state.holds.count > handlerCount || this.service.isBusy?.(true) || undefined;
    };
    await runQueuedCallbacks();
    await waitForBlockers(findWork, Infinity, this.#move.signal);
  }

  async #callWhenIdle(callback: () => unknown): Promise<void> {
    const { signal } = this.#move;
    const callUnlessBusy = async () => {
      if (this.service.isBusy?.()) return false;
      await callback();
      return true;
    };
    while (!(await callWhenIdle(this.state, callUnlessBusy, signal))) await setTimeout(1);
  }

  async #markAllPartsDirty(): Promise<void> {
    const dirtyParts = new Set<number>();
    this.state[this.#dirtyPartsField] = dirtyParts;
    for (const subscription of this.state.subscriptions.values()) {
      await subscription.prepareSource(this.#move.isForced);
      dirtyParts.add(SUBSCRIPTIONS_PART_KEY);
    }
    if (!this.service.listParts) return;
    const keys = await this.service.listParts();
    if (Symbol.asyncIterator in keys) for await (const key of keys) dirtyParts.add(key);
    else for (const key of keys) dirtyParts.add(key);
  }

  async #copyParts(limitBytes: number, limitMs: number): Promise<void> {
    const { [this.#dirtyPartsField]: dirtyParts = new Set<number>(), writer } = this.state;
    const deadline = performance.now() + limitMs;
    let copiedBytes = 0;
    let remainingCount = dirtyParts.size;
    for (const key of dirtyParts) {
      dirtyParts.delete(key);
      const result = this.#serializeState(() => this.#snapshotPart(key));
      const value = isPending(result) ? await result : result;
      const part = value === undefined || value === null ? undefined : normalizeState(value);
      writer.writeFrame(part === undefined ? Reply.PartRemoved : Reply.Part, key, part);
      copiedBytes += part?.length ?? 0;
      if (--remainingCount === 0 || copiedBytes >= limitBytes || performance.now() >= deadline)
        return;
    }
  }

  #snapshotPart(key: number): unknown {
    if (key === SUBSCRIPTIONS_PART_KEY) {
      const subscriptions = [...this.state.subscriptions];
      return JSON.stringify(subscriptions.map(([name, entry]) => [name, entry.snapshotPart()]));
    }
    if (!this.service.snapshotPart) throw new Error(`no snapshotPart for part ${key}`);
    return this.service.snapshotPart(key);
  }

  async #sendSnapshot(): Promise<void> {
    this.state.setPhase("waiting");
    for (let attempt = 0; attempt < MAX_SNAPSHOT_ATTEMPTS; attempt++) {
      const operationCount = this.state.inactiveOperationCount;
      await this.#copyParts(Infinity, Infinity);
      const result = this.#serializeState(() => this.service.snapshot());
      const snapshot = isPending(result) ? await result : result;
      if (this.state.inactiveOperationCount === operationCount) {
        return this.#sendAnswer(Reply.Snapshot, 0, this.#appendEvents(normalizeState(snapshot)));
      }
      // A task ran during an await. This snapshot may lack its change, but the next has it.
      this.state.flushDeferredCommands();
    }
    throw new Error(
      `a task used the context during each of ${MAX_SNAPSHOT_ATTEMPTS} asynchronous snapshots; ` +
        "use context.call in background tasks",
    );
  }

  #appendEvents(snapshot: Uint8Array): Uint8Array {
    const events = this.scheduler.exportEvents();
    return Buffer.concat([snapshot, events, encodeUint64s([events.length])]);
  }

  /** Returns the result of `method`. A promise rejects if the move was aborted meanwhile. */
  #serializeState(method: () => unknown): unknown {
    this.state.rejectsCommands = true;
    try {
      const result = method();
      if (!isPending(result)) return result;
      const { signal } = this.#controller;
      return resolveResult(result, "a snapshot method").finally(() => signal.throwIfAborted());
    } finally {
      this.state.rejectsCommands = false;
    }
  }

  #sendAnswer(reply: Reply, id: number, payload?: string | Uint8Array): void {
    this.state.writer.writeFrame(reply, id, payload);
    this.#unansweredCount--;
  }
}

function normalizeState(state: unknown): Uint8Array {
  checkWellFormed(state);
  const payload = normalizePayload(state);
  if (typeof payload === "string") return Buffer.from(payload);
  payload.at(0); // Throws if the buffer is detached.
  return payload;
}
