/** Write a movable service for Node, and run it with `splice sidecar -- node service.js`. */

export { type Context, NotActiveError } from "./context.js";
export { serve } from "./runtime.js";
export type * from "./service.js";
