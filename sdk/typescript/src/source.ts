/** Answers the steps of a handover on its source, and the checkpoints for a replica. */

import { setTimeout } from "node:timers/promises";

import {
  callWhenIdle,
  isPending,
  resolveResult,
  runQueuedCallbacks,
  waitForBlockers,
} from "./awaiting.js";
import { encodeUint64s } from "./codec.js";
import { type Failure, reportFailure } from "./failure.js";
import { Event, PROTECTED_MOVE, Reply } from "./frames.js";
import { MoveRefusedError } from "./holds.js";
import type { MoveHooks } from "./hooks.js";
import { Quiescence } from "./quiescence.js";
import type { Scheduler } from "./scheduler.js";
import type { MoveInfo, Service } from "./service.js";
import type { InstanceState } from "./state.js";
import { SUBSCRIPTIONS_PART_KEY, type Subscription } from "./subscription.js";
import { checkWellFormed, normalizePayload } from "./values.js";

// One slice of parts ends at either limit, which bounds the delay that copying adds for clients.
const SLICE_BYTES = 128 << 10;
const SLICE_DURATION_MS = 1;
const SLOW_HOLD_POLL_INTERVAL_MS = 20;
const MAX_SNAPSHOT_ATTEMPTS = 5;
const ABANDON_INTERVAL_MS = 100;

/** Runs the steps of one move or one replica in order, while other events are still read. */
export class Source {
  #controller = new AbortController();
  #lastStep = Promise.resolve();
  /** The ids of the requests, oldest first. */
  #unansweredIds: number[] = [];
  #isCheckpointRunning = false;
  #isMoveProtected = false;
  /** The first failure of this move. Every later request is answered with it. */
  #failure?: Failure;
  #move: MoveInfo = { isForced: false, signal: this.#controller.signal };

  constructor(
    private readonly service: Service,
    private readonly state: InstanceState,
    private readonly scheduler: Scheduler,
    private readonly hooks: MoveHooks,
    private readonly isForReplica: boolean,
  ) {}

  get #dirtyPartsField(): "dirtyParts" | "replicaDirtyParts" {
    return this.isForReplica ? "replicaDirtyParts" : "dirtyParts";
  }

  scheduleStep(type: Event, id: number): void {
    const { signal } = this.#controller;
    const needsAnswer = type !== Event.Prepare && type !== Event.Track;
    if (type === Event.Prepare)
      [this.#move.isForced, this.#isMoveProtected] = [id === 1, id === PROTECTED_MOVE];
    if (needsAnswer) this.#unansweredIds.push(id);
    this.#lastStep = this.#lastStep.then(async () => {
      try {
        if (this.#failure === undefined && !signal.aborted) await this.#runStep(type);
      } catch (error) {
        if (!signal.aborted) this.#failure = reportFailure(error);
      }
      if (this.#failure !== undefined && needsAnswer && !signal.aborted) {
        this.#sendAnswer(...this.#failure);
      }
      if (type === Event.Checkpoint && !signal.aborted) this.#resumeService();
    });
  }

  /** Answers the outstanding requests at once, because their steps may never finish. */
  abortMove(): void {
    const holdCount = this.state.holds.count;
    if (this.#unansweredIds.length > 0 && holdCount > 0) {
      console.warn(`the move was aborted with ${holdCount} handlers or holds unfinished`);
    }
    while (this.#unansweredIds.length > 0) this.#sendAnswer(Reply.Failed, "the move was aborted");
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
      case Event.Quiesce:
        return this.#quiesceService();
      case Event.Freeze:
        return this.#freezeService();
      case Event.Checkpoint:
        this.#isCheckpointRunning = true;
        this.scheduler.suspendQueues();
        return callWhenIdle(this.state, () => this.#sendSnapshot(), this.#move.signal);
    }
    await this.#copyParts(SLICE_BYTES, SLICE_DURATION_MS);
    this.#sendAnswer(Reply.Copied, encodeUint64s([this.state[this.#dirtyPartsField]?.size ?? 0]));
  }

  /** Waits for slow work first, because the first checkpoint would stall every client for it. */
  async #startReplication(): Promise<void> {
    const latestTime = performance.now() - this.state.timeouts.replica_age_ms;
    while (this.state.holds.findBlocker(latestTime)) {
      await setTimeout(SLOW_HOLD_POLL_INTERVAL_MS, undefined, { signal: this.#move.signal });
    }
    await this.#markAllPartsDirty();
  }

  /** Waits for the work that is running now. What starts later is expected to fit in the pause. */
  async #drainService(): Promise<void> {
    const { isForced, signal } = this.#move;
    const { holds, timeouts } = this.state;
    await this.hooks.callDrainHook(this.#move, this.#isMoveProtected);
    const isDraining = () => ((this.service.isDrained?.() ?? true) ? undefined : true);
    await waitForBlockers(isDraining, isForced ? timeouts.blocking_age_ms : Infinity, signal);
    const startTime = performance.now();
    const isLongRunning = holds.findBlocker(startTime - timeouts.blocking_age_ms);
    const timeoutMs = isLongRunning ? 0 : timeouts.blocking_age_ms;
    const cause = await waitForBlockers(() => holds.findBlocker(startTime), timeoutMs, signal);
    signal.throwIfAborted();
    if (cause && !isForced) throw new MoveRefusedError(cause);
    this.#checkBlocker();
    this.#sendAnswer(Reply.Drained);
  }

  async #quiesceService(): Promise<void> {
    const { service, state, scheduler, hooks } = this;
    await new Quiescence(service, state, scheduler, hooks, this.#move).quiesceService();
    this.#move.signal.throwIfAborted();
    this.#sendAnswer(Reply.Quiesced);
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
    await this.hooks.callFreezeHook(this.#move);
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
    const { holds, timeouts } = this.state;
    const deadline = performance.now() + timeouts.interrupt_ms;
    return setInterval(() => {
      const now = performance.now();
      if (!this.#move.signal.aborted)
        holds.abandonHolds(now < deadline ? now - timeouts.blocking_age_ms : Infinity);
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
        return this.#sendAnswer(Reply.Snapshot, this.#appendEvents(normalizeState(snapshot)));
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

  #sendAnswer(reply: Reply, payload?: string | Uint8Array): void {
    this.state.writer.writeFrame(reply, this.#unansweredIds[0], payload);
    this.#unansweredIds.shift();
  }
}

function normalizeState(state: unknown): Uint8Array {
  checkWellFormed(state);
  const payload = normalizePayload(state);
  if (typeof payload === "string") return Buffer.from(payload);
  payload.at(0); // Throws if the buffer is detached.
  return payload;
}
