/** The acknowledgements that the server awaits. Their callbacks cannot move, so they block a move. */

import type { Owner } from "../work/owner.js";
import { AcknowledgementError } from "../work/pending-work.js";
import type { Callback } from "./internals.js";

const DESCRIPTION = "an acknowledgement that the server awaits";

/** Returns the callback to give to Socket.IO. At most one of `callback` and `fail` runs. */
export function trackAcknowledgement(owner: Owner, callback: Callback, fail?: Callback): Callback {
  let isPending = true;
  const failOperation = () => {
    isPending = false;
    if (!fail) return;
    const error = new AcknowledgementError("a forced move has interrupted the acknowledgement");
    owner.work.callListener(fail, undefined, "acknowledgement", [error], owner);
  };
  const endOperation = owner.work.startOperation(owner, DESCRIPTION, "client", failOperation);
  return function (this: unknown, ...values) {
    endOperation();
    if (!isPending) return;
    isPending = false;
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
