/** Subscribes in place of `@socket.io/redis-adapter`, so that its input has one cut in a move. */

import { waitWithTimeout } from "../../awaiting.js";
import type { Context } from "../../context.js";
import {
  callMethod,
  createRedisSubscription,
  isCluster,
  isNodeRedis,
  type RedisClient,
} from "../../redis.js";
import type { PendingWork } from "../work/pending-work.js";
import {
  Adapter,
  type InternalAdapter,
  type InternalNamespace,
  type InternalRedisAdapter,
  type InternalServer,
  Namespace,
} from "./internals.js";
import { Presence } from "./redis-presence.js";

const REDIS_TIMEOUT_MS = 2000;
/** The adapter's requests that change nothing: SOCKETS, ALL_ROOMS and REMOTE_FETCH. */
const QUERY = /^\{"uid":"[^"]*","requestId":"[^"]*","type":[015]\b/;

const relays = new WeakMap<InternalServer, RedisRelay>();
/** The adapters that were constructed without subscribing, until a relay takes them. */
const unsubscribedAdapters = new Map<InternalRedisAdapter, RedisClient>();
/** The client behind each proxy that defers publications. */
const publishers = new WeakMap<RedisClient, RedisClient>();
/** A target that subscribed at its start would answer its peers as a server without clients. */
let isStarting = process.env.SPLICE_SIDECAR_SOCKET !== undefined;
let isIntercepting = false;

interceptSubscriber(Adapter.prototype);
const initializeAdapter = Namespace.prototype._initAdapter;
Namespace.prototype._initAdapter = function (this: InternalNamespace) {
  const relay = relays.get(this.server);
  isIntercepting = isStarting || relay !== undefined;
  try {
    initializeAdapter.call(this);
  } finally {
    isIntercepting = false;
  }
  const adapter = this.adapter as InternalRedisAdapter;
  const subscriber = unsubscribedAdapters.get(adapter);
  if (!subscriber) return;
  adapter.subClient = subscriber;
  relay?.addAdapter(adapter);
};

export class RedisRelay {
  /** By the name of the namespace. */
  #adapters = new Map<string, InternalRedisAdapter>();
  #presence: Presence;
  #prefix: string;
  #confirmations: Promise<unknown>;
  #sourceClientId?: string;
  /** What a target's listeners have published before its activation. An aborted move drops it. */
  #deferredPublications?: (() => Promise<unknown>)[];

  /** Returns undefined unless `io` uses the Redis adapter on a single Redis server. */
  static attachServer(
    context: Context,
    io: InternalServer,
    work: PendingWork,
  ): RedisRelay | undefined {
    const { adapter } = io.of("/");
    const relay =
      isRedisAdapter(adapter) && !isLegacyAdapter(adapter) && !isCluster(adapter.subClient)
        ? new RedisRelay(context, adapter, work)
        : undefined;
    isStarting = false;
    if (relay) {
      relays.set(io, relay);
      interceptSubscriber(Object.getPrototypeOf(adapter));
      for (const namespace of io._nsps.values())
        relay.addAdapter(namespace.adapter as InternalRedisAdapter);
    }
    // The process's other servers subscribe as usual.
    for (const other of unsubscribedAdapters.keys()) {
      if (other.nsp.adapter === other) other.nsp._initAdapter();
    }
    unsubscribedAdapters.clear();
    return relay;
  }

  private constructor(
    context: Context,
    private readonly main: InternalRedisAdapter,
    private readonly work: PendingWork,
  ) {
    const { pubClient: publisher, subClient: subscriber, channel } = main;
    this.#prefix = channel.slice(0, -"#/#".length);
    this.#presence = new Presence(subscriber, () => context.isActive);
    const subscription = createRedisSubscription(context, "socket.io", {
      publisher,
      subscriber,
      usesPatterns: true,
      handleMessage: (channel, message) => this.#handleMessage(channel, message),
    });
    // One pattern for all namespaces, so that the target lacks none that appears during a move.
    const pattern = this.#prefix.replace(/[\\*?[\]]/g, "\\$&");
    this.#confirmations = Promise.all([
      subscription.addChannel(`${pattern}#*`),
      subscription.addChannel(`${pattern}-request#*`),
      this.#subscribeResponses(`${pattern}-response#*`),
    ]).catch((error) => console.error("the subscription to Redis has failed:", error));
  }

  get problem(): string | undefined {
    return this.#presence.problem;
  }

  hasAdapter(adapter: InternalAdapter): boolean {
    return this.#adapters.get(adapter.nsp.name) === adapter;
  }

  addAdapter(adapter: InternalRedisAdapter): void {
    const { name } = adapter.nsp;
    const isSameRedis =
      adapter.subClient === this.main.subClient && adapter.channel === `${this.#prefix}#${name}#`;
    if (!isRedisAdapter(adapter) || !isSameRedis) return void this.#releaseAdapter(adapter);
    const close = adapter.close.bind(adapter);
    if (!unsubscribedAdapters.delete(adapter)) {
      close();
      for (const client of [adapter.pubClient, adapter.subClient])
        client.on("error", adapter.friendlyErrorHandler);
    }
    this.#adapters.set(name, adapter);
    if (this.#deferredPublications) this.#deferPublications(adapter);
    this.#presence.addChannel(adapter.requestChannel);
    adapter.close = () => {
      this.#adapters.delete(name);
      this.#presence.removeChannel(adapter.requestChannel);
      close();
    };
  }

  /** Resolves once the relay is connected, or Redis has been silent for a while. */
  async waitUntilConnected(): Promise<void> {
    const connections = Promise.all([this.#confirmations, this.#presence.waitForConnection()]);
    await waitWithTimeout(connections, REDIS_TIMEOUT_MS);
  }

  /** The target publishes on another connection, so it would overtake what Redis lacks yet. */
  async flushPublications(): Promise<void> {
    if (!(await waitWithTimeout(callMethod(this.main.pubClient, "ping"), REDIS_TIMEOUT_MS)))
      throw new Error(`Redis has not confirmed the broadcasts within ${REDIS_TIMEOUT_MS} ms`);
  }

  snapshotRelay(): string | undefined {
    return this.#presence.clientId;
  }

  restoreRelay(clientId?: string): void {
    // An id is valid only as long as the target's connection to the same run of Redis is.
    if (this.#presence.clientId) this.#sourceClientId = clientId;
    this.#deferredPublications = [];
    for (const adapter of this.#adapters.values()) this.#deferPublications(adapter);
  }

  activateRelay(): void {
    this.#presence.activatePresence(this.#sourceClientId);
    for (const adapter of this.#adapters.values())
      adapter.pubClient = publishers.get(adapter.pubClient) ?? adapter.pubClient;
    for (const publish of this.#deferredPublications ?? []) publish().catch(logPublicationError);
    this.#deferredPublications = undefined;
  }

  async stopRelay(hasMoved: boolean): Promise<void> {
    const publications = callMethod(this.main.pubClient, "ping").catch(() => {});
    await Promise.all([
      waitWithTimeout(publications, REDIS_TIMEOUT_MS),
      this.#presence.stopPresence(hasMoved),
    ]);
  }

  /** A connection listener may await a query, so that is sent at once. */
  #deferPublications(adapter: InternalRedisAdapter): void {
    const client = adapter.pubClient;
    const publish = async (channel: string, message: string) => {
      const isQuery = typeof message === "string" && QUERY.test(message);
      if (isQuery || !this.#deferredPublications) return client.publish(channel, message);
      this.#deferredPublications.push(() => client.publish(channel, message));
    };
    adapter.pubClient = new Proxy(client, {
      get(_, name) {
        const value = name === "publish" ? publish : Reflect.get(client, name);
        return typeof value === "function" && name !== "constructor" ? value.bind(client) : value;
      },
    });
    publishers.set(adapter.pubClient, client);
  }

  /** An adapter on another Redis subscribes by itself, and then refuses moves. */
  #releaseAdapter(adapter: InternalRedisAdapter): void {
    if (unsubscribedAdapters.delete(adapter)) initializeAdapter.call(adapter.nsp);
  }

  /** A response concerns only the process that has asked, and a listener in the pause may await it. */
  #subscribeResponses(pattern: string): Promise<unknown> {
    const { subClient } = this.main;
    const handleResponse = (message: Buffer, channel: Buffer) =>
      this.#handleMessage(`${channel}`, message);
    if (isNodeRedis(subClient))
      return callMethod(subClient, "pSubscribe", pattern, handleResponse, true);
    subClient.on("pmessageBuffer", (matchedPattern, channel, message) => {
      if (`${matchedPattern}` === pattern) handleResponse(message, channel);
    });
    return callMethod(subClient, "psubscribe", pattern);
  }

  /** A channel is the prefix, "#", the namespace and "#". A namespace's name may contain "#" too. */
  #handleMessage(channel: string, message: Buffer): void {
    const start = channel.indexOf("#", this.#prefix.length) + 1;
    const isBroadcast = start === this.#prefix.length + 1;
    for (let end = channel.indexOf("#", start); end >= 0; end = channel.indexOf("#", end + 1)) {
      const adapter = this.#adapters.get(channel.slice(start, end));
      if (!adapter) continue;
      const listener = isBroadcast ? adapter.onmessage : adapter.onrequest;
      const values = isBroadcast ? [null, channel, message] : [channel, message];
      this.work.callListener(listener, adapter, channel, values, this.work.serviceOwner);
    }
  }
}

/** Returns whether `adapter` is a Redis adapter that has subscribed, and cannot unsubscribe. */
export function isLegacyAdapter(adapter: InternalAdapter): boolean {
  return (
    isRedisAdapter(adapter) && !unsubscribedAdapters.has(adapter) && !adapter.friendlyErrorHandler
  );
}

function logPublicationError(error: unknown): void {
  console.error("a publication to Redis has failed:", error);
}

function isRedisAdapter(adapter: InternalAdapter): adapter is InternalRedisAdapter {
  return "onrequest" in adapter && "onmessage" in adapter;
}

/** The adapter's constructor stores its client in `subClient`, and then subscribes through it. */
function interceptSubscriber(prototype: object): void {
  Object.defineProperty(prototype, "subClient", {
    configurable: true,
    set(this: InternalAdapter, client: RedisClient) {
      let value: object = client;
      if (isIntercepting && isRedisAdapter(this)) {
        unsubscribedAdapters.set(this, client);
        const ignore = () => {};
        const on = (event: string, listener: () => void) =>
          event === "error" && client.on(event, listener);
        value = { subscribe: ignore, psubscribe: ignore, pSubscribe: ignore, on };
      }
      Object.defineProperty(this, "subClient", {
        value,
        writable: true,
        enumerable: true,
        configurable: true,
      });
    },
  });
}
