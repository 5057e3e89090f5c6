/** Decides when the source's work lets a move go on, and what a forced move closes. */

import { setImmediate } from "node:timers/promises";

import { waitForBlockers } from "../../awaiting.js";
import { BLOCKING_AGE_MS, MoveRefusedError } from "../../holds.js";
import type { MoveInfo } from "../../service.js";
import { verifyContinuations } from "./continuations.js";
import { describeOperation, type Operation, type PendingWork } from "./pending-work.js";

/** How long the pause of a forced move waits for work, unless a listener that does not block runs. */
const FORCED_WAIT_MS = 300;
/** How long a forced move waits for the close listeners of the connections that it has closed. */
const CLOSE_LISTENER_TIMEOUT_MS = 100;

/** How long after its start the pause waits for what only may be unfinished work. */
const POSSIBLE_WORK_MS = 250;

export class MoveGate {
  /** Defined during the pause. */
  #pause?: {
    isForced: boolean;
    startTime: number;
    deadline: number;
    isExtended?: boolean;
    awaitsCut?: boolean;
  };

  constructor(
    private readonly work: PendingWork,
    private readonly timeoutMs: number,
    /** False in the test kit, whose clients wait while it moves the service. */
    private readonly servesClients: boolean,
  ) {}

  /** Returns the cause that would refuse a move now. */
  findBlocker(): string | undefined {
    const time = performance.now() - BLOCKING_AGE_MS;
    this.work.listPromiseOwners(time);
    return describeBlockers(
      this.work.listOperations().filter((it) => it.kind === "permanent" || it.startTime < time),
    );
  }

  /** Waits for the work that is running now, and for a moment at which no client's answer is due. */
  async drainWork({ isForced, signal }: MoveInfo): Promise<void> {
    const { work } = this;
    // The frameworks handle input a few ticks after its arrival.
    await setImmediate();
    await this.#verifyOldPromises();
    const startTime = performance.now();
    const timers = work.listExpiringTimers(BLOCKING_AGE_MS);
    const listBlockers = () =>
      work.listOperations().filter((it) => needsClient(it) || it.startTime <= startTime);
    const findWork = () => {
      if (!isForced && this.findBlocker()) return;
      if (!this.servesClients && listBlockers().some(needsClient)) return;
      const isWaiting =
        listBlockers().some(
          (it) => it.kind !== "permanent" && it.startTime > startTime - BLOCKING_AGE_MS,
        ) ||
        timers.some(({ timer }) => !timer._destroyed) ||
        work.listPromiseOwners(startTime).size > 0 ||
        work.hasPossibleWork(performance.now() - BLOCKING_AGE_MS, startTime);
      return isWaiting || undefined;
    };
    await waitForBlockers(findWork, BLOCKING_AGE_MS, signal);
    await this.#verifyOldPromises();
    const cause = describeBlockers(listBlockers());
    if (cause && !isForced) throw new MoveRefusedError(cause);
  }

  #verifyOldPromises(): Promise<void> {
    this.work.listPromiseOwners(performance.now() - BLOCKING_AGE_MS);
    return verifyContinuations(this.work);
  }

  /** Returns whether a listener has yet to finish. */
  hasRunningWork(): boolean {
    const { work } = this;
    return (
      work.listOperations().some((it) => it.kind === "task" || it.kind === "setup") ||
      work.listPromiseOwners().size > 0 ||
      work.listExpiringTimers(BLOCKING_AGE_MS).length > 0
    );
  }

  /** Returns whether a client's listener runs. It may await a message of a subscription. */
  isBusyBeforeCut(): boolean {
    const { work } = this;
    const pause = this.#pause;
    if (!pause) return false;
    const owners = [
      ...work.listOperations().map(({ owner }) => owner),
      ...work.listPromiseOwners(),
    ];
    pause.awaitsCut = false;
    const isBusy = owners.some((it) => it !== work.serviceOwner) && this.isBusy(false);
    pause.awaitsCut = !isBusy;
    return isBusy;
  }

  startPause({ isForced }: Pick<MoveInfo, "isForced">): void {
    const timeoutMs = Math.min(this.timeoutMs, isForced ? FORCED_WAIT_MS : Infinity);
    const startTime = performance.now();
    this.#pause = { isForced, startTime, deadline: startTime + timeoutMs };
  }

  endPause(): void {
    this.#pause = undefined;
  }

  /**
   * Returns whether the snapshot must wait. Throws for work that cannot finish in the pause. That
   * work has started since the drain, so another attempt may succeed.
   */
  isBusy(hasRecentRequest: boolean): boolean {
    const { work } = this;
    // The handlers of the messages just before the cut get the whole timeout.
    if (this.#pause?.awaitsCut && performance.now() < this.#pause.deadline)
      this.startPause(this.#pause);
    const pause = this.#pause;
    // The test kit asks so about the instance that never moves.
    if (!pause) return this.hasRunningWork();
    const operations = work.listOperations();
    const isYoungTask = (it: Operation) =>
      it.kind === "task" && it.startTime > pause.startTime - this.timeoutMs;
    if (!pause.isExtended && operations.some(isYoungTask))
      pause.deadline = pause.startTime + this.timeoutMs;
    const remainingMs = pause.deadline - performance.now();
    const blockers =
      remainingMs > 0
        ? operations.filter(needsClient)
        : [...operations, ...work.listPromiseOperations(operations)];
    if (blockers.length > 0) {
      if (!pause.isForced) throw new Error(describeBlockers(blockers));
      work.interruptOperations(blockers);
      if (remainingMs > 0) return true;
      if (pause.isExtended) return false;
      pause.isExtended = true;
      pause.deadline = performance.now() + CLOSE_LISTENER_TIMEOUT_MS;
      return true;
    }
    if (remainingMs <= 0) return false;
    // A listener may await a tick, such as one that writes a batch.
    if (operations.some(({ owner }) => !owner.isRestartable)) return true;
    work.suspendIntervals();
    if (hasRecentRequest || operations.length > 0) return true;
    if (work.hasPossibleWork(performance.now() - POSSIBLE_WORK_MS)) return true;
    return work.listPromiseOwners().size > 0 || work.listExpiringTimers(remainingMs).length > 0;
  }
}

function needsClient({ kind }: Operation): boolean {
  return kind === "client" || kind === "permanent";
}

function describeBlockers(operations: Operation[]): string | undefined {
  const first = operations.find(({ kind }) => kind === "permanent") ?? operations[0];
  if (!first) return;
  const verb = first.kind === "permanent" ? "cannot move" : "has not finished";
  const otherCount = new Set(operations.map(({ owner }) => owner.connection)).size - 1;
  const others = otherCount > 0 ? ` (other blocking connections: ${otherCount})` : "";
  return `${describeOperation(first)} ${verb}${others}`;
}
