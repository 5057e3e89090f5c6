/**
 * Observes the asynchronous work of a Socket.IO server: middlewares, listeners and acknowledgements.
 * Socket.IO has no hooks for these. Its prototypes are patched, which costs nothing for each socket
 * in a move's pause. Servers without the adapter keep their behaviour.
 */

import { Owner } from "../work/owner.js";
import { AcknowledgementError, type PendingWork } from "../work/pending-work.js";
import {
  tolerateAcknowledgementErrors,
  trackAcknowledgement,
  trackBroadcast,
} from "./acknowledgements.js";
import {
  Adapter,
  type Callback,
  Client,
  type InternalAdapter,
  type InternalBroadcast,
  type InternalClient,
  type InternalServer,
  type InternalSocket,
  Namespace,
  Socket,
} from "./internals.js";
import { getOwner } from "./socket-connection.js";

/** The packet types CONNECT and CONNECT_ERROR. */
const CONNECT_ANSWERS = [0, 4];

interface Observer {
  work: PendingWork;
  handleConnection(socket: InternalSocket): void;
}

const observers = new WeakMap<InternalServer, Observer>();
/** By namespace, the function that ends the tracking of a client's unanswered CONNECT packet. */
const pendingConnects = new WeakMap<InternalClient, Map<string, () => void>>();
/** The `reject` functions of each socket's unanswered `emitWithAck` calls without a timeout. */
const rejecters = new WeakMap<InternalSocket, Map<Callback, Callback>>();
let isPatched = false;

export function observeServer(io: InternalServer, observer: Observer): void {
  if (Object.getPrototypeOf(io.of("/")) !== Namespace.prototype) {
    throw new TypeError(
      "io is from another copy of socket.io than the one that splice-sdk imports; " +
        "if you bundle the server, bundle both packages or neither",
    );
  }
  observers.set(io, observer);
  if (isPatched) return;
  isPatched = true;
  tolerateAcknowledgementErrors();
  interceptConnects();
  interceptEvents();
  interceptAcknowledgements(Object.getPrototypeOf(io.local));
}

type ServerObject = { server: InternalServer } | InternalBroadcast | InternalAdapter;

function getServer(object: ServerObject): InternalServer {
  if ("server" in object) return object.server;
  return ("nsp" in object ? object : object.adapter).nsp.server;
}

type Method<T, K extends keyof T> = Extract<T[K], (...values: never[]) => unknown>;

/** Replaces the method `name` for the objects of observed servers. */
function interceptMethod<T extends ServerObject, K extends keyof T>(
  prototype: T,
  name: K,
  replacement: (
    self: T,
    values: Parameters<Method<T, K>>,
    observer: Observer,
    original: (this: T, ...values: unknown[]) => unknown,
  ) => unknown,
): void {
  const original = prototype[name] as (...values: unknown[]) => unknown;
  if (!original) throw new TypeError(`this version of socket.io has no method ${String(name)}`);
  prototype[name] = function (this: T, ...values: Parameters<Method<T, K>>) {
    const observer = observers.get(getServer(this));
    return observer ? replacement(this, values, observer, original) : original.apply(this, values);
  } as T[K];
}

/** Covers the matchers of dynamic namespaces and the middlewares, which all precede the answer. */
function interceptConnects(): void {
  interceptMethod(Client.prototype, "connect", (client, values, { work }, connect) => {
    const connects = pendingConnects.get(client) ?? new Map();
    connects.get(values[0])?.();
    connects.set(
      values[0],
      work.startOperation(client.conn.owner, "a namespace's middleware", "callback"),
    );
    pendingConnects.set(client, connects);
    connect.apply(client, values);
  });
  interceptMethod(Client.prototype, "_packet", (client, values, _, sendPacket) => {
    const { type, nsp } = values[0];
    if (CONNECT_ANSWERS.includes(type)) {
      pendingConnects.get(client)?.get(nsp)?.();
      pendingConnects.get(client)?.delete(nsp);
    }
    sendPacket.apply(client, values);
  });
  interceptMethod(Namespace.prototype, "run", (namespace, values, _, run) => {
    const [socket] = values;
    socket.conn.assignPredictableId(socket);
    run.apply(namespace, values);
  });
}

function interceptEvents(): void {
  interceptMethod(Namespace.prototype, "emitReserved", (namespace, values, observer, emit) => {
    const [name, socket] = values as [string, InternalSocket];
    if (name !== "connect" && name !== "connection") return emit.apply(namespace, values);
    if (name === "connect") observer.handleConnection(socket);
    observer.work.emitEvent(namespace, name, [socket], getOwner(socket), "setup");
  });
  interceptMethod(Namespace.prototype, "_onServerSideEmit", (namespace, [event], { work }) => {
    work.emitEvent(namespace, event[0] as string, event.slice(1), work.serviceOwner);
  });
  interceptMethod(Socket.prototype, "emitReserved", (socket, [name, ...values], { work }) => {
    const owner = getOwner(socket);
    if (name === "disconnect") {
      socket.conn.markDirty();
      work.releaseOwner(owner);
      // A listener that awaited a disconnected client forever would block every move.
      for (const reject of rejecters.get(socket)?.values() ?? []) {
        reject(new AcknowledgementError("the client has disconnected"));
      }
    }
    work.emitEvent(socket, name, values, owner);
  });
  interceptMethod(Socket.prototype, "onevent", (socket, [{ id, data = [] }], { work }) => {
    const owner = getOwner(socket);
    const name = data[0] as string;
    if (id !== undefined && id !== null) data.push(createAcknowledgement(socket, id, name));
    if (socket._anyListeners) {
      for (const listener of [...socket._anyListeners])
        work.callListener(listener, socket, name, data, owner);
    }
    // The original waits one more tick, in which a disconnect of the same batch would drop the event.
    const emitEvent = () =>
      socket.connected && work.emitEvent(socket, data[0] as string, data.slice(1), owner);
    if (socket.fns.length === 0) return emitEvent();
    const endOperation = work.startOperation(owner, "a middleware", "callback");
    const handleResult = (error?: unknown) => {
      endOperation();
      if (error) socket._onerror(error);
      else emitEvent();
    };
    work.callListener(socket.run, socket, name, [data, handleResult], owner);
  });
}

/** Returns the callback that answers the client. A rollout waits while it can be called. */
function createAcknowledgement(socket: InternalSocket, id: number, name: string): Callback {
  const acknowledge = socket.ack(id);
  const receiverCount =
    socket.fns.length + (socket._anyListeners?.length ?? 0) + socket.listenerCount(name);
  if (!socket.connected || receiverCount === 0) return acknowledge;
  const owner = getOwner(socket);
  const description = "an acknowledgement that the client awaits";
  const endOperation = owner.work.startOperation(owner, description, "callback");
  return (...answer) => {
    endOperation();
    acknowledge(...answer);
  };
}

function interceptAcknowledgements(broadcastPrototype: InternalBroadcast): void {
  interceptMethod(Socket.prototype, "emitWithAck", (socket, values, _, emitWithAck) => {
    if (socket.flags.timeout !== undefined) return emitWithAck.apply(socket, values);
    const socketRejecters = rejecters.get(socket) ?? new Map();
    rejecters.set(socket, socketRejecters);
    return new Promise((resolve, reject) => {
      if (!socket.connected) return reject(new AcknowledgementError("the client has disconnected"));
      const handleAnswer = (answer: unknown) => {
        socketRejecters.delete(handleAnswer);
        resolve(answer);
      };
      socketRejecters.set(handleAnswer, reject);
      socket.emit(...values, handleAnswer);
    });
  });
  interceptMethod(
    Socket.prototype,
    "registerAckCallback",
    (socket, [id, callback], { work }, register) => {
      // A callback with a timeout runs even if its client leaves, and has a parameter for an error.
      if (socket.flags.timeout !== undefined) {
        const owner = new Owner(work, getOwner(socket).connection);
        return register.call(socket, id, trackAcknowledgement(owner, callback));
      }
      register.call(
        socket,
        id,
        socket.connected ? trackAcknowledgement(getOwner(socket), callback) : callback,
      );
    },
  );
  interceptMethod(broadcastPrototype, "emit", (broadcast, values, { work }, emit) => {
    if (typeof values.at(-1) === "function") {
      const callback = values.pop() as Callback;
      values.push(trackAcknowledgement(work.serviceOwner, callback));
    }
    return emit.apply(broadcast, values);
  });
  interceptMethod(Adapter.prototype, "broadcastWithAck", (adapter, values, { work }, broadcast) => {
    const [packet, options, ...callbacks] = values;
    const timeoutMs = options.flags?.timeout;
    broadcast.call(
      adapter,
      packet,
      options,
      ...trackBroadcast(work.serviceOwner, timeoutMs, ...callbacks),
    );
  });
}
