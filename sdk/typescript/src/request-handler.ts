/** The handler of one HTTP request, which a move can restart while it waits. */

import type { Event } from "./frames.js";
import type { HoldEntry } from "./holds.js";
import type { InstanceState } from "./state.js";

/** The request was answered, its client left, or the service has moved away or stopped. */
export class RequestEndedError extends Error {}

/** Holds the snapshot back while the handler runs, except within `waitRestartable`. */
export class RequestHandler {
  hasRequestEnded = false;
  #unblockStream = () => {};
  /** The stream's later events may run: the handler has ended, or has reached its first wait. */
  readonly unblocked = this.#blockStream();
  /** The same while the handler runs after a wait. */
  resumption?: Promise<void>;
  #hold?: HoldEntry;
  #interruptWait?: () => void;
  #isFinished = false;

  /** `type` and `payload` are the event that starts this handler again on a target. */
  constructor(
    private readonly state: InstanceState,
    readonly type: Event,
    readonly payload: Buffer,
    private readonly stream: number,
    private readonly interruptStream: () => void,
  ) {
    this.#acquireHold();
  }

  get isRunning(): boolean {
    return this.#hold !== undefined && !this.#isFinished;
  }

  async waitRestartable<T>(promise: PromiseLike<T>): Promise<T> {
    if (!this.#hold) throw new Error("the handler is already in waitRestartable");
    this.#hold.release();
    this.#hold = undefined;
    this.#unblockStream();
    const result = Promise.resolve(promise);
    await new Promise<void>((resolve) => {
      this.#interruptWait = resolve;
      result.then(
        () => resolve(),
        () => resolve(),
      );
      if (this.hasRequestEnded) resolve();
    });
    while (this.state.phase === "waiting") await this.state.waitForChange();
    if (!this.#isFinished) {
      this.#acquireHold();
      this.resumption = this.#blockStream();
    }
    if (this.hasRequestEnded || this.state.phase === "stopped") {
      throw new RequestEndedError("the request has ended in this process");
    }
    return result;
  }

  /** Rejects the current wait, or the next. */
  endRequest(): void {
    this.hasRequestEnded = true;
    this.#interruptWait?.();
  }

  finishHandler(): void {
    this.#isFinished = true;
    this.#unblockStream();
    this.#hold?.release();
  }

  #blockStream(): Promise<void> {
    return new Promise((resolve) => {
      this.#unblockStream = () => {
        this.resumption = undefined;
        resolve();
      };
    });
  }

  #acquireHold(): void {
    this.#hold = this.state.holds.acquireHold(`the handler of request ${this.stream}`, () => {
      this.interruptStream();
      this.endRequest();
      this.finishHandler();
    });
  }
}
