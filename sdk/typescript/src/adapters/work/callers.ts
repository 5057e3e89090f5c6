/** Reads the call stack. */

const MAX_FRAME_COUNT = 12;

/** Returns the frames below `callee` whose file does not match `internals`. */
export function listCallers(
  callee: (...values: never[]) => unknown,
  internals: RegExp,
): NodeJS.CallSite[] {
  const { prepareStackTrace, stackTraceLimit } = Error;
  const holder: { stack?: NodeJS.CallSite[] } = {};
  Error.prepareStackTrace = (_, frames) => frames;
  Error.stackTraceLimit = MAX_FRAME_COUNT;
  Error.captureStackTrace(holder, callee);
  const frames = holder.stack;
  Object.assign(Error, { prepareStackTrace, stackTraceLimit });
  return (frames ?? []).filter((frame) => {
    const file = frame.getFileName();
    return file && !internals.test(file);
  });
}

export function describeCaller(caller: NodeJS.CallSite): string {
  return `${caller.getFileName()?.split("/").at(-1)}:${caller.getLineNumber()}`;
}
