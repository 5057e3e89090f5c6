/** Tells the application's code from that of Node, of packages and of this library. */

import { fileURLToPath } from "node:url";

export type Origin = "application" | "package" | "library" | "node";

const LIBRARY_URL = new URL("..", import.meta.url).href;
const LIBRARY_DIRECTORY = fileURLToPath(LIBRARY_URL);

/** `file` is a path or URL. It is empty for generated code, which counts as a package's. */
export function getFileOrigin(file: string): Origin {
  if (file.startsWith("node:")) return "node";
  if (file.startsWith(LIBRARY_URL) || file.startsWith(LIBRARY_DIRECTORY)) return "library";
  return file === "" || file.includes("/node_modules/") ? "package" : "application";
}
