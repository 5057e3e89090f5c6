/** The acknowledgements that the server awaits. Their callbacks cannot move, so a rollout waits for them. */

import type { Owner } from "../work/owner.js";
import { AcknowledgementError } from "../work/pending-work.js";
import type { Callback } from "./internals.js";

const DESCRIPTION = "an acknowledgement that the server awaits";

/** Returns the callback to give to Socket.IO. */
export function trackAcknowledgement(owner: Owner, callback: Callback): Callback {
  const endOperation = owner.work.startOperation(owner, DESCRIPTION, "client");
  return function (this: unknown, ...values) {
    endOperation();
    owner.work.callListener(callback, this, "acknowledgement", values, owner);
  };
}

/** Tracks the local recipients of a broadcast, which another server may have sent. */
export function trackBroadcast(
  owner: Owner,
  timeoutMs: number | undefined,
  handleCount: (count: number) => void,
  handleAnswer: Callback,
): [(count: number) => void, Callback] {
  const endOperation = owner.work.startOperation(owner, DESCRIPTION, "client");
  const timer = setTimeout(endOperation, timeoutMs).unref();
  let missingCount = 0;
  const addMissing = (count: number) => {
    missingCount += count;
    if (missingCount > 0) return;
    clearTimeout(timer);
    endOperation();
  };
  return [
    (count) => {
      addMissing(count);
      handleCount(count);
    },
    (...values) => {
      addMissing(-1);
      handleAnswer(...values);
    },
  ];
}

/** `emitWithAck` without a timeout never rejects in Socket.IO, so its callers may have no `catch`. */
export function tolerateAcknowledgementErrors(): void {
  process.on("unhandledRejection", (error) => {
    if (error instanceof AcknowledgementError) console.error("unhandled rejection:", error);
    else if (process.listenerCount("unhandledRejection") === 1) throw error;
  });
}
