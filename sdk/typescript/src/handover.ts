/** Answers the steps of a handover, on the source and on the target. */

import { inspect } from "node:util";

import { callWhenIdle, isPending, resolveResult } from "./awaiting.js";
import { copyUnpooled, encodeUint64s } from "./codec.js";
import { Event, Reply } from "./frames.js";
import type { Scheduler } from "./scheduler.js";
import type { Service } from "./service.js";
import type { InstanceState } from "./state.js";
import { checkWellFormed, normalizePayload } from "./values.js";

// One slice of parts ends at either limit, which bounds the delay that copying adds for clients.
const SLICE_BYTES = 128 << 10;
const SLICE_DURATION_MS = 1;
const MAX_SNAPSHOT_ATTEMPTS = 5;

/** Runs `Prepare`, `Copy` and `Freeze` of one move in order, while other events are still read. */
export class Source {
  #controller = new AbortController();
  #lastStep = Promise.resolve();
  #unansweredCount = 0;
  /** The first failure of this move. Every later request is answered with it. */
  #failure?: string;

  constructor(
    private readonly service: Service,
    private readonly state: InstanceState,
    private readonly scheduler: Scheduler,
  ) {}

  scheduleStep(type: Event): void {
    const { signal } = this.#controller;
    if (type !== Event.Prepare) this.#unansweredCount++;
    this.#lastStep = this.#lastStep.then(async () => {
      try {
        if (this.#failure === undefined && !signal.aborted) await this.#runStep(type);
      } catch (error) {
        if (!signal.aborted) this.#failure = reportFailure(error);
      }
      if (this.#failure !== undefined && type !== Event.Prepare && !signal.aborted) {
        this.#sendAnswer(Reply.Failed, 0, this.#failure);
      }
    });
  }

  /** Answers the outstanding requests at once, because their steps may never finish. */
  abortMove(): void {
    const { holdCount } = this.state;
    if (this.#unansweredCount > 0 && holdCount > 0) {
      console.warn(`the move was aborted with ${holdCount} handlers or holds unfinished`);
    }
    while (this.#unansweredCount > 0) this.#sendAnswer(Reply.Failed, 0, "the move was aborted");
    this.cancelSteps();
    this.scheduler.resumeQueues();
  }

  cancelSteps(): void {
    this.#controller.abort("the move was aborted");
  }

  async #runStep(type: Event): Promise<void> {
    const { signal } = this.#controller;
    if (type === Event.Prepare) return this.#markAllPartsDirty();
    if (type === Event.Freeze) {
      if (this.state.protocolVersion >= 2) this.scheduler.suspendQueues();
      await resolveResult(this.service.handleFreeze?.(), "handleFreeze");
      return callWhenIdle(this.state, () => this.#sendSnapshot(), signal);
    }
    await this.#copyParts(SLICE_BYTES, SLICE_DURATION_MS);
    this.#sendAnswer(Reply.Copied, this.state.dirtyParts?.size ?? 0);
  }

  async #markAllPartsDirty(): Promise<void> {
    const dirtyParts = new Set<number>();
    this.state.dirtyParts = dirtyParts;
    if (!this.service.listParts) return;
    const keys = await this.service.listParts();
    if (Symbol.asyncIterator in keys) for await (const key of keys) dirtyParts.add(key);
    else for (const key of keys) dirtyParts.add(key);
  }

  async #copyParts(limitBytes: number, limitMs: number): Promise<void> {
    const { dirtyParts = new Set(), writer } = this.state;
    const deadline = performance.now() + limitMs;
    let copiedBytes = 0;
    let remainingCount = dirtyParts.size;
    for (const key of dirtyParts) {
      if (!this.service.snapshotPart) throw new Error(`no snapshotPart for part ${key}`);
      dirtyParts.delete(key);
      const result = this.#serializeState(() => this.service.snapshotPart?.(key));
      const value = isPending(result) ? await result : result;
      const part = value === undefined || value === null ? undefined : normalizeState(value);
      writer.writeFrame(part === undefined ? Reply.PartRemoved : Reply.Part, key, part);
      copiedBytes += part?.length ?? 0;
      if (--remainingCount === 0 || copiedBytes >= limitBytes || performance.now() >= deadline)
        return;
    }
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
    if (this.state.protocolVersion < 2) return snapshot;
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

/** A method that returns a promise must finish before the next frame is read. */
export class Target {
  #failure?: string;
  /** `inactiveOperationCount` when the first part or the snapshot arrived. */
  #initialOperationCount?: number;

  constructor(
    private readonly service: Service,
    private readonly state: InstanceState,
  ) {}

  restorePart(key: number, part?: Buffer): Promise<unknown> | undefined {
    return this.#runStep(() => {
      if (!this.service.restorePart) throw new Error(`no restorePart for part ${key}`);
      return this.service.restorePart(key, part && copyUnpooled(part));
    });
  }

  confirmParts(): undefined {
    this.#sendAnswer(Reply.Synced);
  }

  async restoreService(snapshot: Buffer): Promise<void> {
    this.state.discardDeferredCommands();
    await this.#runStep(() => this.service.restore(copyUnpooled(snapshot)));
    if (this.state.inactiveOperationCount !== this.#initialOperationCount) {
      const message = "the context was used during the restore; start tasks in handleActivate";
      this.#failure ??= reportFailure(new Error(message));
    }
    this.#sendAnswer(Reply.Restored);
  }

  #runStep(method: () => unknown): Promise<unknown> | undefined {
    if (this.#failure !== undefined) return;
    this.#initialOperationCount ??= this.state.inactiveOperationCount;
    const recordFailure = (error: unknown) => {
      this.#failure = reportFailure(error);
    };
    try {
      const result = method();
      if (isPending(result)) return resolveResult(result, "a restore method").catch(recordFailure);
    } catch (error) {
      recordFailure(error);
    }
  }

  #sendAnswer(reply: Reply): void {
    this.state.writer.writeFrame(
      this.#failure === undefined ? reply : Reply.Failed,
      0,
      this.#failure,
    );
  }
}

function normalizeState(state: unknown): Uint8Array {
  checkWellFormed(state);
  const payload = normalizePayload(state);
  if (typeof payload === "string") return Buffer.from(payload);
  payload.at(0); // Throws if the buffer is detached.
  return payload;
}

/** Logs `error`, and returns the payload of its `Failed` frame. */
function reportFailure(error: unknown): string {
  console.error("the service failed in a handover:", error);
  return error instanceof Error ? String(error) : inspect(error);
}
