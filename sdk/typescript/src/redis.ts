/** Redis subscriptions that move, for the packages `redis` (4 or later) and `ioredis`. */

import type { EventEmitter } from "node:events";

import { waitWithTimeout } from "./awaiting.js";
import type { Context } from "./context.js";
import type { Subscription, SubscriptionTransport } from "./subscription.js";

/** After this long, a marker is also published on a connection of its own. */
const PUBLISH_TIMEOUT_MS = 50;
const SPARE_CONNECTION_TIMEOUT_MS = 1000;

/** A client of either package. */
export interface RedisClient extends Pick<EventEmitter, "on"> {
  publish(channel: string, message: string): Promise<unknown>;
}

export interface RedisSubscriptionOptions {
  /** A client that is not subscribed. It publishes the marker of each move. */
  publisher: RedisClient;
  subscriber: RedisClient;
  /** Whether `addChannel` takes patterns, as PSUBSCRIBE does. */
  usesPatterns?: boolean;
  handleMessage(channel: string, message: Buffer): unknown;
}

/** Call it in the function that creates the service, or in an adapter's `handleStart`. */
export function createRedisSubscription(
  context: Context,
  name: string,
  { publisher, subscriber, usesPatterns = false, handleMessage }: RedisSubscriptionOptions,
): Subscription<Buffer> {
  if (isCluster(subscriber)) {
    throw new TypeError("a Redis cluster has no order between channels, so a marker cuts nothing");
  }
  const names = new Set<string>();
  const pushMessage = (message: Buffer, channel: Buffer) =>
    subscription.pushMessage(`${channel}`, message);
  const usesListeners = isNodeRedis(subscriber);
  const callCommand = (verb: "Subscribe" | "Unsubscribe", channel: string) => {
    const method = usesPatterns ? `p${verb}` : verb.toLowerCase();
    return usesListeners
      ? callMethod(subscriber, method, channel, pushMessage, true)
      : callMethod(subscriber, method.toLowerCase(), channel);
  };
  const transport: SubscriptionTransport<Buffer> = {
    subscribe(channel) {
      names.add(channel);
      return callCommand("Subscribe", channel);
    },
    unsubscribe(channel) {
      names.delete(channel);
      return callCommand("Unsubscribe", channel);
    },
    publish: (channel, text) => publishMarker(publisher, channel, text),
    handleMessage,
  };
  const subscription = context.createSubscription(name, transport);
  if (!usesListeners) {
    subscriber.on(usesPatterns ? "pmessageBuffer" : "messageBuffer", (...values) => {
      if (names.has(`${values[0]}`)) pushMessage(values.at(-1), values.at(-2));
    });
  }
  for (const event of ["reconnecting", "end"])
    subscriber.on(event, () => subscription.reportDisconnect());
  return subscription;
}

/** `publisher` may be waiting for a slow command. Both sides of a move ignore a second marker. */
async function publishMarker(publisher: RedisClient, channel: string, text: string): Promise<void> {
  const publication = publisher.publish(channel, text);
  if (await waitWithTimeout(publication, PUBLISH_TIMEOUT_MS)) return;
  const client = (await duplicateClient(publisher)).on("error", () => {}) as unknown as RedisClient;
  const repetition = callMethod(client, "connect").then(() => client.publish(channel, text));
  const close = () => closeClient(client);
  waitWithTimeout(repetition, SPARE_CONNECTION_TIMEOUT_MS).then(close, close);
  await Promise.any([publication, repetition]);
}

/** @internal Returns a client like `template` that is not connected, and never reconnects. */
export function duplicateClient(template: RedisClient): Promise<RedisClient> {
  const options = isNodeRedis(template)
    ? { socket: { ...Reflect.get(template, "options")?.socket, reconnectStrategy: false } }
    : { retryStrategy: null, lazyConnect: true };
  return callMethod(template, "duplicate", options);
}

/** @internal */
export function closeClient(client: RedisClient): void {
  callMethod(client, "destroy" in client ? "destroy" : "disconnect").catch(() => {});
}

/** @internal */
export function isNodeRedis(client: object): boolean {
  return "pSubscribe" in client;
}

/** @internal */
export function isCluster(client: object): boolean {
  return Reflect.get(client, "isCluster") === true || "masters" in client;
}

/** @internal */
export async function callMethod(client: object, name: string, ...values: unknown[]) {
  return Reflect.get(client, name).apply(client, values);
}
