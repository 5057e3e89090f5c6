/** Undoes a run of a module's timer that the source has already made, or reports that it cannot. */

import { setTimeout as sleep } from "node:timers/promises";
import { types } from "node:util";

import { isPending } from "../../awaiting.js";
import { MoveRefusedError } from "../../holds.js";
import type { Parts } from "../parts.js";
import { serializeValue } from "../serialization.js";
import type { PendingWork } from "./pending-work.js";

/** A value that depends on `Date.now` differs after this long. */
const CLOCK_TICK_MS = 2;

type Change = [location: string, option: "parts" | "snapshot"];

export class RepeatedEffects {
  /** Defined during `verifyRuns`: the changes that cannot be undone. */
  #changes?: Change[];

  constructor(
    private readonly work: PendingWork,
    private readonly options: { snapshot?(): unknown },
    private readonly parts?: Parts,
  ) {}

  /** Returns the function that ends the run of the timer from `location` with `undoCallbacks`. */
  startRun(location: string, undoCallbacks: (() => void)[]): () => void {
    const [partChangeCount, hookValue] = [this.parts?.changeCount, this.#readHookValue()];
    const output: (() => void)[] = [];
    this.work.repeatedOutput = output;
    return () => {
      this.work.repeatedOutput = undefined;
      const hasChangedParts = this.parts?.changeCount !== partChangeCount;
      for (const undoChanges of undoCallbacks) undoChanges();
      if (!hasChangedParts && this.#matchesHookValue(hookValue)) return;
      // The clients must learn of a change that stays.
      for (const sendOutput of output) sendOutput();
      const change: Change = [location, hasChangedParts ? "parts" : "snapshot"];
      if (this.#changes) this.#changes.push(change);
      else console.warn(`a move may repeat work: ${describeChange(change)}`);
    };
  }

  /** Refuses the move if a run during `runTimers` makes a change that cannot be undone. */
  async verifyRuns(runTimers: () => Promise<void>): Promise<void> {
    const changes: Change[] = [];
    this.#changes = changes;
    await runTimers();
    this.#changes = undefined;
    if (changes.length === 0) return;
    const hookValue = this.#readHookValue();
    await sleep(CLOCK_TICK_MS);
    const isHookStable = hookValue !== undefined && this.#matchesHookValue(hookValue);
    const change = changes.find(([, option]) => option === "parts" || isHookStable);
    if (change) throw new MoveRefusedError(describeChange(change));
  }

  #matchesHookValue(previous: Buffer | undefined): boolean {
    return previous !== undefined && this.#readHookValue()?.equals(previous) === true;
  }

  /** Returns undefined if the hook is asynchronous, or fails. */
  #readHookValue(): Buffer | undefined {
    if (types.isAsyncFunction(this.options.snapshot)) return;
    try {
      const value = this.options.snapshot?.();
      if (!isPending(value)) return serializeValue([value]);
      value.then(undefined, () => {});
    } catch {
      // The hook's error belongs to this process's own snapshot, and not to the timer.
    }
  }
}

function describeChange([location, option]: Change): string {
  return `the timeout from ${location} runs in each process, and changes what the option ${option} moves; guard that change with a moved flag, or use the option timers`;
}
