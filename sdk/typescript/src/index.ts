/** Write a movable service for Node, and run it with `splice sidecar -- node service.js`. */

export type { Context, Hold } from "./context.js";
export { MoveRefusedError } from "./holds.js";
export { RequestEndedError } from "./request-handler.js";
export type { ResponseHeaders } from "./response-head.js";
export { serve } from "./runtime.js";
export type * from "./service.js";
export { NotActiveError } from "./state.js";
export type { Subscription, SubscriptionTransport } from "./subscription.js";
export type { Payload } from "./values.js";
