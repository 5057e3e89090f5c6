/** Answers the steps of a handover, on the source and on the target. */

import type { FrameWriter } from "./codec.js";
import type { InstanceState } from "./context.js";
import { Reply } from "./frames.js";
import type { Service } from "./service.js";

// One slice of parts ends at either limit, which bounds the delay that copying adds for clients.
const SLICE_BYTES = 128 << 10;
const SLICE_DURATION_MS = 1;

export class Handover {
  /** The first failure of this move. Every later request is answered with it. */
  #failure?: string;

  constructor(
    private readonly service: Service,
    private readonly state: InstanceState,
    private readonly writer: FrameWriter,
  ) {}

  resumeService(): void {
    this.#failure = undefined;
    this.state.dirtyParts = undefined;
    this.state.setPhase("active");
  }

  markAllPartsDirty(): void {
    this.#runStep(() => {
      this.state.dirtyParts = new Set(this.service.listParts?.());
    });
  }

  copySlice(): void {
    this.#answerRequest(() => {
      this.#copyParts(SLICE_BYTES, SLICE_DURATION_MS);
      this.writer.writeFrame(Reply.Copied, this.state.dirtyParts?.size ?? 0);
    });
  }

  freezeService(): void {
    this.state.setPhase("waiting");
    this.#answerRequest(() => {
      this.#copyParts(Infinity, Infinity);
      this.writer.writeFrame(Reply.Snapshot, 0, this.service.snapshot());
    });
  }

  restorePart(key: number, part?: Buffer): void {
    this.#runStep(() => {
      if (!this.service.restorePart) throw new Error(`no restorePart for part ${key}`);
      this.service.restorePart(key, part);
    });
  }

  confirmParts(): void {
    this.#answerRequest(() => this.writer.writeFrame(Reply.Synced, 0));
  }

  restoreService(snapshot: Buffer): void {
    this.#answerRequest(() => {
      this.service.restore(snapshot);
      this.writer.writeFrame(Reply.Restored, 0);
    });
  }

  #copyParts(limitBytes: number, limitMs: number): void {
    const deadline = Date.now() + limitMs;
    let copiedBytes = 0;
    for (const key of this.state.dirtyParts ?? []) {
      if (!this.service.snapshotPart) throw new Error(`no snapshotPart for part ${key}`);
      this.state.dirtyParts?.delete(key);
      const part = this.service.snapshotPart(key);
      this.writer.writeFrame(part ? Reply.Part : Reply.PartRemoved, key, part);
      copiedBytes += part?.length ?? 0;
      if (copiedBytes >= limitBytes || Date.now() >= deadline) return;
    }
  }

  #answerRequest(step: () => void): void {
    this.#runStep(step);
    if (this.#failure !== undefined) this.writer.writeFrame(Reply.Failed, 0, this.#failure);
  }

  #runStep(step: () => void): void {
    if (this.#failure !== undefined) return;
    try {
      step();
    } catch (error) {
      console.error("the service failed in a handover:", error);
      this.#failure = String(error);
    }
  }
}
