/** Finds the position and local variables of a `for await` loop, which no inspector can read. */

import { describeCaller } from "../work/callers.js";
import type { Owner } from "../work/owner.js";
import { hashText } from "./digest.js";
import { findScript } from "./inspector.js";
import { listStatefulDeclarations } from "./source-text.js";

/** The lines of the stacks at which a connection has waited for its first message, and waits now. */
export type LoopRecord = [first: number[], latest: number[]];

/** By file and line. */
const lineKeys = new Map<string, number>();

/** Returns undefined unless the connection has advanced to another wait than its first. */
export function describeLoop({
  firstWait,
  latestWait,
  hasIterator,
}: Owner): LoopRecord | undefined {
  if (!firstWait || !latestWait || !hasIterator) return;
  const record: LoopRecord = [firstWait.map(getLineKey), latestWait.map(getLineKey)];
  return isSameWait(...record) ? undefined : record;
}

/** Returns the problem if `owner` is at the first wait of `record` again. */
export function findRestartedLoop({ latestWait }: Owner, record?: LoopRecord): string | undefined {
  if (!record || !latestWait || !isSameWait(latestWait.map(getLineKey), record[0])) return;
  return `waits for a message at ${describeCaller(latestWait[0])} again, which it had passed; skip that for a recovered connection`;
}

/** A function that continues after an `await` has lost its callers. */
function isSameWait(left: number[], right: number[]): boolean {
  return left.every((key, index) => key === (right[index] ?? key));
}

/** Identifies a line by its text, which a new revision keeps more often than its number. */
function getLineKey(site: NodeJS.CallSite): number {
  const name = `${site.getFileName()}:${site.getLineNumber()}`;
  let key = lineKeys.get(name);
  if (key === undefined) {
    const source = findScript(site.getFileName() ?? "")?.source;
    const lines = source?.split("\n", site.getLineNumber() ?? 1).map((it) => it.trim()) ?? [name];
    const line = lines[lines.length - 1];
    key = hashText(lines.filter((it) => it === line).length, line);
    lineKeys.set(name, key);
  }
  return key;
}

/** Returns the variables that the function declares before `loop`, the call site of the iterator's `next`. */
export function listLoopVariables(loop: NodeJS.CallSite): string[] {
  const source = findScript(loop.getFileName() ?? "")?.source ?? "";
  const lines = source.slice(0, loop.getPosition()).split("\n");
  const text = lines.slice((loop.getEnclosingLineNumber() ?? 1) - 1).join("\n");
  const loopIndex = text.lastIndexOf("for await");
  const startIndex = (loop.getEnclosingColumnNumber() ?? 1) - 1;
  return listStatefulDeclarations(text.slice(startIndex, loopIndex < 0 ? undefined : loopIndex));
}
