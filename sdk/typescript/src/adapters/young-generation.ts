/** Empties V8's young generation. See journal/node-pause.md. */

import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

let collectGarbage: ((options: { type: "minor" }) => void) | undefined;

export function promoteYoungObjects(): void {
  if (!collectGarbage) {
    // The flag affects only the contexts that are created while it is set.
    setFlagsFromString("--expose-gc");
    collectGarbage = runInNewContext("globalThis.gc");
    if (!globalThis.gc) setFlagsFromString("--no-expose-gc");
  }
  // An object is promoted when it survives for the second time.
  collectGarbage?.({ type: "minor" });
  collectGarbage?.({ type: "minor" });
}
