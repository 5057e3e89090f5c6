/** Finds the local variables around a `for await` loop. No inspector can read a suspended function's. */

import { findScript } from "./inspector.js";
import { listStatefulDeclarations } from "./source-text.js";

/** Returns those that the function declares before `loop`, the call site of the iterator's `next`. */
export function listLoopVariables(loop: NodeJS.CallSite): string[] {
  const source = findScript(loop.getFileName() ?? "")?.source ?? "";
  const lines = source.slice(0, loop.getPosition()).split("\n");
  const text = lines.slice((loop.getEnclosingLineNumber() ?? 1) - 1).join("\n");
  const loopIndex = text.lastIndexOf("for await");
  const startIndex = (loop.getEnclosingColumnNumber() ?? 1) - 1;
  return listStatefulDeclarations(text.slice(startIndex, loopIndex < 0 ? undefined : loopIndex));
}
