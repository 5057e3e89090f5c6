/** The unfinished work that a snapshot waits for. */

import { DEFAULT_TIMEOUTS } from "./frames.js";

/** For the adapters: how long `Drain` waits for the running handlers. */
export const BLOCKING_AGE_MS = DEFAULT_TIMEOUTS.blocking_age_ms;

/** Ends a move with its cause. Unlike after another error, the move is not tried again. */
export class MoveRefusedError extends Error {
  override name = "MoveRefusedError";
}

export interface HoldEntry {
  description: string;
  startTime: number;
  /** Whether a client's or timer's event has started the work. */
  isEventWork: boolean;
  /** Closes the connection whose work this is, for a forced move. */
  interruptWork?(): void;
  release(): void;
}

export class Holds {
  /** Set during the synchronous part of a client's or timer's handler. */
  isInHandler = false;
  #entries = new Set<HoldEntry>();

  constructor(
    private readonly handleIdle: () => void,
    /** Tells the sidecar that a forced move has abandoned work that has no client. */
    readonly reportAbandonedWork: () => void,
  ) {}

  get count(): number {
    return this.#entries.size;
  }

  /** Delays the snapshot until the result is released. */
  acquireHold(description: string, interruptWork?: () => void): HoldEntry {
    const release = () => {
      if (this.#entries.delete(entry) && this.#entries.size === 0) this.handleIdle();
    };
    const startTime = performance.now();
    const isEventWork = this.isInHandler || interruptWork !== undefined;
    const entry = { description, startTime, isEventWork, interruptWork, release };
    this.#entries.add(entry);
    return entry;
  }

  /** Returns the cause that names a hold from before `time`, if there is one. */
  findBlocker(time: number): string | undefined {
    for (const { description, startTime } of this.#entries) {
      if (startTime <= time) return `${description} has not finished`;
    }
  }

  /** Returns the work that events have started between the two times. */
  listEventWork(earliestTime: number, latestTime: number): HoldEntry[] {
    return [...this.#entries].filter(
      (it) => it.isEventWork && it.startTime > earliestTime && it.startTime <= latestTime,
    );
  }

  listBackgroundHolds(): HoldEntry[] {
    return [...this.#entries].filter((it) => !it.isEventWork);
  }

  /** Interrupts those of `entries` that are from before `time`. */
  abandonHolds(time: number, entries = [...this.#entries]): void {
    for (const entry of entries.filter(({ startTime }) => startTime <= time)) {
      console.warn(`a forced move abandons ${entry.description}`);
      (entry.interruptWork ?? this.reportAbandonedWork)();
      entry.release();
    }
  }
}
