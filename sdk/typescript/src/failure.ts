/** The answer to a step of a handover that has failed. */

import { inspect } from "node:util";

import { Reply } from "./frames.js";
import { MoveRefusedError } from "./holds.js";

export type Failure = [reply: Reply.Failed | Reply.Refused, cause: string];

/** Logs `error`, and returns its answer. */
export function reportFailure(error: unknown): Failure {
  if (error instanceof MoveRefusedError) {
    console.warn(`refusing a move: ${error.message}`);
    return [Reply.Refused, error.message];
  }
  console.error("the service failed in a handover:", error);
  return [Reply.Failed, error instanceof Error ? String(error) : inspect(error)];
}
