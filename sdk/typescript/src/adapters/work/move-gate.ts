/** Decides when the source's handlers let a declared transfer go on. It never interrupts one. */

import { setImmediate } from "node:timers/promises";

import { waitForBlockers } from "../../awaiting.js";
import { BLOCKING_AGE_MS, MoveRefusedError } from "../../holds.js";
import { mayBeAbandoned, type Operation, type PendingWork } from "./pending-work.js";

/** After this wait for work that may be abandoned, a garbage collection shows whether it is. */
const COLLECTION_DELAY_MS = 50;
const COLLECTION_INTERVAL_MS = 2000;

export class MoveGate {
  /** Defined during the pause. */
  #pauseDeadline?: number;
  /** When the next collection is due, if work that may be abandoned still blocks the transfer. */
  #collectionTime = 0;
  #isCollecting = false;

  constructor(
    private readonly work: PendingWork,
    private readonly timeoutMs: number,
    /** False in the test kit, whose clients wait while it moves the service. */
    private readonly servesClients: boolean,
  ) {}

  /** Waits for the work that is running now, and for a moment at which no client's answer is due. */
  async drainWork(signal: AbortSignal): Promise<void> {
    // The frameworks handle input a few ticks after its arrival.
    await setImmediate();
    const startTime = performance.now();
    this.#collectionTime = startTime + COLLECTION_DELAY_MS;
    const listBlockers = () =>
      this.#listWork().filter((it) => needsClient(it) || it.startTime <= startTime);
    const cannotEnd = ({ kind }: Operation) =>
      kind === "permanent" || (kind === "client" && !this.servesClients);
    const findWork = () => {
      const blockers = listBlockers();
      return blockers.some(cannotEnd) ? undefined : blockers[0];
    };
    await waitForBlockers(findWork, BLOCKING_AGE_MS, signal);
    const cause = describeBlockers(listBlockers());
    if (cause) throw new MoveRefusedError(cause);
  }

  /** Returns whether a listener has yet to finish. */
  hasRunningWork(): boolean {
    return this.work.listOperations().some(({ kind }) => kind === "task" || kind === "setup");
  }

  startPause(): void {
    this.#pauseDeadline = performance.now() + this.timeoutMs;
    this.#collectionTime = performance.now() + COLLECTION_DELAY_MS;
  }

  endPause(): void {
    this.#pauseDeadline = undefined;
  }

  /**
   * Returns whether the snapshot must wait. Throws for work that cannot finish in the pause. That
   * work has started since the drain, so another attempt may succeed.
   */
  isBusy(): boolean {
    // The test kit asks so about the instance that never moves.
    if (this.#pauseDeadline === undefined) return this.hasRunningWork();
    const operations = this.#listWork();
    const isOverdue = performance.now() >= this.#pauseDeadline;
    const cause = describeBlockers(isOverdue ? operations : operations.filter(needsClient));
    if (cause) throw new Error(cause);
    return !isOverdue && operations.length > 0;
  }

  #listWork(): Operation[] {
    const operations = this.work.listOperations();
    const isDue = performance.now() >= this.#collectionTime && !this.#isCollecting;
    // The pause has time for few collections, and a running listener may still hold its callback.
    const isPaused = this.#pauseDeadline !== undefined;
    const canHelp = isPaused ? operations.every(mayBeAbandoned) : operations.some(mayBeAbandoned);
    if (isDue && canHelp && operations.length > 0) {
      this.#isCollecting = true;
      // Listing the operations has kept them alive until the end of this task.
      setImmediate().then(() => {
        this.work.collectAbandoned();
        this.#collectionTime =
          performance.now() +
          (this.#pauseDeadline === undefined ? COLLECTION_INTERVAL_MS : COLLECTION_DELAY_MS);
        this.#isCollecting = false;
      });
    }
    return operations;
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
  return `${first.description} on ${first.owner.connection.description} ${verb}${others}`;
}
