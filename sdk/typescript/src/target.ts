/** Answers the steps of a handover on its target. */

import { isPending, resolveResult } from "./awaiting.js";
import { copyUnpooled, parseJson } from "./codec.js";
import { type Failure, reportFailure } from "./failure.js";
import { Reply } from "./frames.js";
import type { Service } from "./service.js";
import type { InstanceState } from "./state.js";
import { SUBSCRIPTIONS_PART_KEY, type SubscriptionPart } from "./subscription.js";

/** A method that returns a promise must finish before the next frame is read. */
export class Target {
  #failure?: Failure;
  /** `inactiveOperationCount` when the first part or the snapshot arrived. */
  #initialOperationCount?: number;

  constructor(
    private readonly service: Service,
    private readonly state: InstanceState,
  ) {}

  restorePart(key: number, part?: Buffer): Promise<unknown> | undefined {
    return this.#runStep(() => {
      if (key === SUBSCRIPTIONS_PART_KEY && part) return this.#restoreSubscriptions(part);
      if (!this.service.restorePart) throw new Error(`no restorePart for part ${key}`);
      return this.service.restorePart(key, part && copyUnpooled(part));
    });
  }

  confirmParts(requestId: number): undefined {
    this.#sendAnswer(Reply.Synced, requestId);
  }

  async restoreService(requestId: number, snapshot: Buffer): Promise<void> {
    this.state.discardDeferredCommands();
    for (const subscription of this.state.subscriptions.values()) {
      await this.#runStep(() => subscription.cutTarget());
    }
    await this.#runStep(() => this.service.restore(copyUnpooled(snapshot)));
    const hasUsedContext = this.state.inactiveOperationCount !== this.#initialOperationCount;
    if (hasUsedContext && !this.service.defersCommandsOfRestore) {
      const message = "the context was used during the restore; start tasks in handleActivate";
      this.#failure ??= reportFailure(new Error(message));
    }
    this.#sendAnswer(Reply.Restored, requestId);
  }

  async #restoreSubscriptions(part: Buffer): Promise<void> {
    for (const [name, description] of parseJson<[string, SubscriptionPart][]>(part)) {
      await this.state.subscriptions.get(name)?.restorePart(description);
    }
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

  #sendAnswer(reply: Reply, requestId: number): void {
    const [type, cause] = this.#failure ?? [reply];
    this.state.writer.writeFrame(type, requestId, cause);
  }
}
