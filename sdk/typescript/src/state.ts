/** The phase of an instance, and what becomes of its commands in each phase. */

import { ClosedInput } from "./closed-input.js";
import { FrameWriter } from "./codec.js";
import { Command, DEFAULT_TIMEOUTS } from "./frames.js";
import { Holds } from "./holds.js";
import type { RequestHandler } from "./request-handler.js";
import type { Subscription } from "./subscription.js";

const MAX_DEFERRED_BYTES = 64 << 20;

/** The service has stopped, or the operation cannot be deferred until it is active. */
export class NotActiveError extends Error {}

type Phase = "waiting" | "active" | "stopped";

/** What the runtime shares with the context. */
export class InstanceState {
  phase: Phase = "waiting";
  /** Whether an inactive service's commands throw instead of being deferred. */
  rejectsCommands = false;
  /** The parts that the target lacks, oldest first. Undefined while no move or replica needs them. */
  dirtyParts?: Set<number>;
  /** The parts that the replica lacks, if there is one. */
  replicaDirtyParts?: Set<number>;
  /** Commands and `markDirty` calls while inactive. Each is evidence of a state change. */
  inactiveOperationCount = 0;
  readonly holds = new Holds(
    () => this.#wakeWaiters(),
    () => this.getCommandWriter().writeFrame(Command.Interrupt, 0),
  );
  readonly closedInput = new ClosedInput();
  /** The open streams whose client has sent `STOP_SENDING`, as far as `Writable` has reported it. */
  readonly stoppedStreams = new Set<number>();
  /** The sidecar sets them in `Version`. */
  timeouts = DEFAULT_TIMEOUTS;
  /** False in the test kit, which sends no `Version`, and whose clients answer no Close frame. */
  awaitsCloseFrames = false;
  /** By name. */
  readonly subscriptions = new Map<string, Subscription>();
  /** The test kit runs many instances in one process, and needs the same ids in each. */
  isInTestKit = false;
  /** The unfinished handler of each HTTP request, by stream. */
  requestHandlers = new Map<number, RequestHandler>();
  /** Gets the key of each timer that the service cancels or replaces. */
  discardExpiry = (_key: number) => {};
  #waiters: (() => void)[] = [];
  #deferredChunks: Buffer[] = [];
  #deferredBytes = 0;
  #deferredWriter = new FrameWriter((bytes) => {
    this.#deferredChunks.push(bytes);
    this.#deferredBytes += bytes.length;
  });

  constructor(readonly writer: FrameWriter) {}

  getCommandWriter(): FrameWriter {
    if (this.phase === "active") return this.writer;
    this.recordInactiveOperation();
    if (this.#deferredBytes > MAX_DEFERRED_BYTES) {
      throw new NotActiveError(`deferred commands exceed ${MAX_DEFERRED_BYTES} bytes`);
    }
    return this.#deferredWriter;
  }

  recordInactiveOperation(): void {
    if (this.rejectsCommands) throw new NotActiveError("the service is not active");
    this.inactiveOperationCount++;
  }

  activateService(): void {
    this.setPhase("active");
    this.flushDeferredCommands();
  }

  setPhase(phase: Phase): void {
    this.phase = phase;
    this.#wakeWaiters();
  }

  /** Resolves when the phase is set, or the last hold is released. */
  waitForChange(): Promise<void> {
    return new Promise((resolve) => this.#waiters.push(resolve));
  }

  flushDeferredCommands(): void {
    for (const chunk of this.#takeDeferredChunks()) this.writer.writeEncodedFrames(chunk);
  }

  discardDeferredCommands(): void {
    const byteCount = this.#takeDeferredChunks().reduce((sum, chunk) => sum + chunk.length, 0);
    if (byteCount === 0) return;
    console.warn(
      `discarded ${byteCount} bytes of commands from a background task while the service was not ` +
        "active, with that task's state changes; use context.call to wait instead",
    );
  }

  #takeDeferredChunks(): Buffer[] {
    this.#deferredWriter.flushFrames();
    this.#deferredBytes = 0;
    return this.#deferredChunks.splice(0);
  }

  #wakeWaiters(): void {
    for (const wake of this.#waiters.splice(0)) wake();
  }
}
