/** Finds feeds by the application's listeners on sockets, child processes and packages' clients. */

import { EventEmitter } from "node:events";
import { IncomingMessage } from "node:http";
import { Server, Socket } from "node:net";
import { Stream } from "node:stream";

import { getSource } from "../variables/inspector.js";
import { getValueKind } from "../variables/value-kinds.js";
import { describeCaller, isInApplication, listCallers } from "./callers.js";
import { getCurrentOwner, OWNER, type Owner } from "./owner.js";

export interface Feed {
  description: string;
  startTime: number;
  /** Undefined if a module has opened it. */
  owner?: Owner;
}

/** An owner refers to its emitters, through its listeners. */
interface FeedListener extends Omit<Feed, "owner"> {
  owner?: WeakRef<Owner>;
  emitter: WeakRef<EventEmitter>;
  event: string;
  listener: WeakRef<Listener>;
}

type Listener = (...values: unknown[]) => void;

/** These report the state of a connection, pool or server, and carry no messages. */
const STATUS_EVENT =
  /error|connect|timeout|listen|^(open|ready|online|spawn|close|end|exit|finish|drain|unpipe|pause|resume|p[io]ng|headers|upgrade|acquire|release|remove|enqueue|query|log|debug|info|notice|warn(ing)?)$/i;
const END_EVENTS = ["close", "end", "exit"];
const START_EVENTS = ["connect", "open"];
/** A listener that only logs, or that passes its messages to a `Subscription`. */
const HARMLESS_LISTENER =
  /\.pushMessage\(|^[^{;]*[>{]\s*(console|log|logger)\.\w+\([^;\n]*[;\s}]*$/;
/** These add a listener for their caller, as `pipe` and `onmessage` do. */
const WRAPPER_FILES = /^node:|\/ws\/lib\/(event-target|websocket|stream)\.js$/;
const MIN_PURGE_COUNT = 1024;

const feedListeners = new Set<FeedListener>();
/** Whether each emitter with such a listener has ended. */
const endStates = new WeakMap<EventEmitter, boolean>();
let nextPurgeCount = MIN_PURGE_COUNT;

export function observeFeedListeners(): void {
  for (const name of ["on", "addListener", "prependListener"] as const) {
    const original = EventEmitter.prototype[name];
    EventEmitter.prototype[name] = function addListener(this: EventEmitter, event, listener) {
      const result = original.call(this, event, listener);
      if (OWNER in this || typeof event !== "string" || !canBeFeed(this, event)) return result;
      const [caller] = listCallers(addListener, WRAPPER_FILES);
      if (isInApplication(caller) && !HARMLESS_LISTENER.test(getSource(listener))) {
        trackListener(this, event, listener, describeCaller(caller));
      }
      return result;
    };
  }
}

export function listListenerFeeds(): Feed[] {
  const feeds: Feed[] = [];
  for (const feed of feedListeners) {
    const emitter = feed.emitter.deref();
    const isListening = emitter?.listeners(feed.event).includes(feed.listener.deref() as Listener);
    // The events of the application's own classes come from within the process.
    if (!emitter || !isListening || getValueKind(emitter) !== "handle") feedListeners.delete(feed);
    else if (!endStates.get(emitter) && !Reflect.get(emitter, "destroyed"))
      feeds.push({ ...feed, owner: feed.owner?.deref() });
  }
  nextPurgeCount = MIN_PURGE_COUNT + 2 * feedListeners.size;
  return feeds;
}

function canBeFeed(emitter: EventEmitter, event: string): boolean {
  if (emitter.constructor === EventEmitter || STATUS_EVENT.test(event)) return false;
  if (emitter instanceof IncomingMessage) return emitter.statusCode !== null;
  // Any other stream has its data from a file, from memory or from one of these.
  if (emitter instanceof Stream) return emitter instanceof Socket && !("fd" in emitter);
  if (emitter === process || emitter instanceof Server) return false;
  // Socket.IO's namespaces, adapters, engine and sessions.
  return !["_fns", "sids", "clientsCount", "record"].some((name) => name in emitter);
}

function trackListener(emitter: EventEmitter, event: string, listener: Listener, location: string) {
  if (!endStates.has(emitter)) {
    for (const name of END_EVENTS) emitter.on(name, () => endStates.set(emitter, true));
    for (const name of START_EVENTS) emitter.on(name, () => endStates.set(emitter, false));
  }
  endStates.set(emitter, false);
  const owner = getCurrentOwner();
  feedListeners.add({
    description: `the feed ${JSON.stringify(event)} of ${emitter.constructor.name} from ${location}`,
    startTime: performance.now(),
    owner: owner && new WeakRef(owner),
    emitter: new WeakRef(emitter),
    event,
    listener: new WeakRef(listener),
  });
  if (feedListeners.size > nextPurgeCount) listListenerFeeds();
}
