// The cut of an ordered subscription, on a broker in this process.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";
import { setImmediate, setTimeout } from "node:timers/promises";
import { Event } from "../src/frames.js";
import { createRedisSubscription } from "../src/redis.js";
import type { Subscription } from "../src/subscription.js";
import { encodeJson, Instance } from "../src/testing/instance.js";
import { waitUntil } from "./adapter-instances.js";

class Broker {
  /** What the holders have handled, in order. */
  readonly handled: string[] = [];
  readonly subscriptions: Subscription<string>[] = [];
  #channels = new Map<Subscription<string>, Set<string>>();
  #nextNumber = 0;
  losesMarkers = false;
  handleFreeze = (): unknown => undefined;
  handleMessage = (message: string): unknown => this.handled.push(message);

  get published(): string[] {
    return Array.from({ length: this.#nextNumber }, (_, index) => `${index}`);
  }

  publishNumber(channel = "news"): void {
    this.#publish(channel, `${this.#nextNumber++}`);
  }

  createInstance(): Promise<Instance> {
    return Instance.create(async (context) => {
      const channels = new Set<string>();
      const subscription = context.createSubscription<string>("relay", {
        subscribe: async (channel) => channels.add(channel),
        unsubscribe: async (channel) => channels.delete(channel),
        publish: async (channel, text) => {
          this.publishNumber();
          if (!this.losesMarkers) this.#publish(channel, text);
          this.publishNumber();
        },
        handleMessage: (_, message) => this.handleMessage(message),
      });
      this.#channels.set(subscription, channels);
      this.subscriptions.push(subscription);
      await subscription.addChannel("news");
      return { snapshot: () => "", restore() {}, handleFreeze: () => this.handleFreeze() };
    });
  }

  #publish(channel: string, message: string): void {
    for (const [subscription, channels] of this.#channels) {
      if (channels.has(channel)) subscription.pushMessage(channel, message);
    }
  }
}

/** Moves from `source` with a message between all steps. `disturb` runs just before the pause. */
async function moveService(
  broker: Broker,
  source: Instance,
  disturb = (): unknown => 0,
  isForced = false,
) {
  const target = await broker.createInstance();
  broker.publishNumber();
  const parts = await source.copyParts(Event.Prepare, Number(isForced));
  const sendParts = async () => {
    for (const [key, part] of parts) await target.sendEvent(Event.Part, key, part);
    broker.publishNumber();
  };
  await sendParts();
  await disturb();
  try {
    await source.requestAnswer(Event.Freeze, parts);
    await sendParts();
    await target.requestAnswer(Event.Restore, parts);
  } catch (error) {
    await source.sendEvent(Event.Resume);
    throw error;
  }
  broker.publishNumber();
  await target.activateService(2);
  await source.stopService("moved");
  await setImmediate();
  return target;
}

async function startService(): Promise<[Broker, Instance]> {
  const broker = new Broker();
  const instance = await broker.createInstance();
  await instance.activateService(1);
  return [broker, instance];
}

test("each message is handled once, also of a channel that only the source has added", async () => {
  const [broker, first] = await startService();
  await broker.subscriptions[0].addChannel("room");
  const second = await moveService(broker, first, () => broker.publishNumber("room"));
  await moveService(broker, second);
  broker.publishNumber("room");
  assert.deepEqual(broker.handled, broker.published);
});

test("a standby that takes over handles no message of the earlier holder", async () => {
  const [broker] = await startService();
  const standby = await broker.createInstance();
  broker.publishNumber();
  await standby.sendEvent(Event.Activate, 0, encodeJson({ generation: 2, activation: "fresh" }));
  assert.deepEqual(broker.handled, broker.published);
});

test("a channel of the start that the service has removed stays removed", async () => {
  const [broker, first] = await startService();
  await broker.subscriptions[0].removeChannel("news");
  await moveService(broker, await moveService(broker, first));
  broker.publishNumber();
  assert.deepEqual(broker.handled, []);
});

test("handlers that always overlap do not block a move", async () => {
  const [broker, source] = await startService();
  let isPublishing = true;
  broker.handleMessage = async (message) => {
    broker.handled.push(await setTimeout(5, message));
    if (isPublishing) broker.publishNumber();
  };
  const target = await moveService(broker, source).finally(() => {
    isPublishing = false;
  });
  await target.waitUntilIdle();
  assert.deepEqual(broker.handled, broker.published);
});

test("a forced move completes without a marker or with a late channel, and reports the gap", async () => {
  const [broker, first] = await startService();
  const second = await moveService(
    broker,
    first,
    () => broker.subscriptions[0].addChannel("late"),
    true,
  );
  assert.match(`${broker.subscriptions[1].lossCause}`, /gained the channel late/);
  broker.losesMarkers = true;
  await moveService(broker, second, undefined, true);
  assert.match(`${broker.subscriptions[2].lossCause}`, /without a marker/);
});

test("a move that is aborted during handleFreeze does not go on to the cut", async () => {
  const [broker, source] = await startService();
  const emitter = new EventEmitter();
  broker.handleFreeze = () => once(emitter, "finish");
  await source.copyParts();
  const freeze = source.requestAnswer(Event.Freeze, new Map());
  await waitUntil(() => emitter.listenerCount("finish") > 0);
  const resumption = source.sendEvent(Event.Resume);
  await assert.rejects(freeze, /the move was aborted/);
  emitter.emit("finish");
  await resumption;
  await setTimeout(20);
  broker.publishNumber();
  assert.deepEqual(broker.handled, ["0"]);
});

test("a pattern gets no marker of another service", async () => {
  const broker = new Broker();
  await (await broker.createInstance()).activateService(1);
  broker.subscriptions[0].pushMessage("splice-marker-other", "marker");
  broker.publishNumber();
  assert.deepEqual(broker.handled, ["0"]);
});

test("a marker does not wait behind a slow command of the Redis publisher", async () => {
  const subscriber = Object.assign(new EventEmitter(), { subscribe() {}, async publish() {} });
  const publish = async (...values: string[]) => subscriber.emit("messageBuffer", ...values);
  const publisher = Object.assign(new EventEmitter(), {
    publish: () => new Promise(() => {}),
    duplicate: () => Object.assign(new EventEmitter(), { connect() {}, disconnect() {}, publish }),
  });
  const source = await Instance.create((context) => {
    createRedisSubscription(context, "relay", { publisher, subscriber, handleMessage() {} });
    return { snapshot: () => "", restore() {} };
  });
  await source.activateService(1);
  await assert.doesNotReject(source.requestAnswer(Event.Freeze, await source.copyParts()));
});

const disturbances: [string, (subscriptions: Subscription<string>[]) => unknown, RegExp][] = [
  ["a reconnect of the source", ([source]) => source.reportDisconnect(), /lost its connection/],
  ["a reconnect of the target", ([, target]) => target.reportDisconnect(), /lost its connection/],
  [
    "a channel that the target lacks",
    ([source]) => source.addChannel("late"),
    /gained the channel/,
  ],
];
for (const [name, disturb, cause] of disturbances) {
  test(`${name} aborts the move, which loses no message`, async () => {
    const [broker, source] = await startService();
    await assert.rejects(
      moveService(broker, source, () => disturb(broker.subscriptions)),
      cause,
    );
    await moveService(broker, source);
    assert.deepEqual(broker.handled, broker.published);
  });
}
