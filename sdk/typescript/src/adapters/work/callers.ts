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

export function isInApplication(caller?: NodeJS.CallSite): boolean {
  return getFileOrigin(caller?.getFileName() ?? "") === "application";
}

export function describeCaller(caller: NodeJS.CallSite): string {
  return `${caller.getFileName()?.split("/").at(-1)}:${caller.getLineNumber()}`;
}
