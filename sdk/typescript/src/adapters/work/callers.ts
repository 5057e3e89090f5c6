/** Reads the call stack. */

import { getFileOrigin } from "../origin.js";

/** Returns the frames below `callee` whose file does not match `internals`. */
export function listCallers(
  callee: (...values: never[]) => unknown,
  internals: RegExp,
  maxFrameCount = 12,
): NodeJS.CallSite[] {
  const { prepareStackTrace, stackTraceLimit } = Error;
  const holder: { stack?: NodeJS.CallSite[] } = {};
  Error.prepareStackTrace = (_, frames) => frames;
  Error.stackTraceLimit = maxFrameCount;
  Error.captureStackTrace(holder, callee);
  const frames = holder.stack;
  Object.assign(Error, { prepareStackTrace, stackTraceLimit });
  return (frames ?? []).filter((frame) => {
    const file = frame.getFileName();
    return file && !internals.test(file);
  });
}

/** It is much faster than `listCallers`, because V8 formats the stack only for `readFrames`. */
export function recordStack(maxFrameCount: number): Error {
  const { stackTraceLimit } = Error;
  Error.stackTraceLimit = maxFrameCount;
  const error = new Error();
  Error.stackTraceLimit = stackTraceLimit;
  return error;
}

/** Returns the frames of a result of `recordStack`. */
export function readFrames(error: Error): NodeJS.CallSite[] {
  const { prepareStackTrace } = Error;
  Error.prepareStackTrace = (_, frames) => frames;
  const frames: unknown = error.stack;
  Error.prepareStackTrace = prepareStackTrace;
  return Array.isArray(frames) ? frames : [];
}

export function isInApplication(caller?: NodeJS.CallSite): boolean {
  return getFileOrigin(caller?.getFileName() ?? "") === "application";
}

export function describeCaller(caller: NodeJS.CallSite): string {
  return `${caller.getFileName()?.split("/").at(-1)}:${caller.getLineNumber()}`;
}
