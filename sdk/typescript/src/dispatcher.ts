/** Routes the sidecar's events, and runs the activation and the stop of the service. */

import { setTimeout } from "node:timers/promises";

import { runInNewScope } from "./async-scope.js";
import { callWhenIdle, isPending, resolveResult } from "./awaiting.js";
import { ClientEvents } from "./clients.js";
import { parseJson } from "./codec.js";
import type { Context } from "./context.js";
import { DEFAULT_TIMEOUTS, Event } from "./frames.js";
import { MoveHooks } from "./hooks.js";
import type { InstanceInfo, Service, StopReason } from "./service.js";
import { Source } from "./source.js";
import type { InstanceState } from "./state.js";
import { Target } from "./target.js";

export class Dispatcher {
  #clients: ClientEvents;
  #hooks: MoveHooks;
  #target: Target;
  #source?: Source;
  #replicaSource?: Source;
  /** The argument of `handleActivate`, which stays current when the process image moves. */
  #instance?: InstanceInfo;

  constructor(
    private readonly service: Service,
    context: Context,
    private readonly state: InstanceState,
  ) {
    this.#clients = new ClientEvents(service, context, state);
    this.#hooks = new MoveHooks(service, state);
    this.#target = new Target(service, state);
  }

  /** Returns a promise if later frames must wait for this one. */
  dispatchEvent(type: Event, id: number, payload: Buffer): Promise<unknown> | undefined {
    if (type >= Event.Open && type <= Event.StreamConnection && type !== Event.Version) {
      this.#clients.dispatchEvent(type, id, payload);
      return;
    }
    return runInNewScope(() => this.#dispatchStep(type, id, payload));
  }

  #dispatchStep(type: Event, id: number, payload: Buffer): Promise<unknown> | undefined {
    switch (type) {
      case Event.Version:
        this.state.awaitsCloseFrames = true;
        this.state.timeouts = { ...DEFAULT_TIMEOUTS, ...parseJson<object>(payload) };
        return;
      case Event.Part:
        return this.#target.restorePart(id, payload);
      case Event.PartRemoved:
        return this.#target.restorePart(id);
      case Event.Sync:
        return this.#target.confirmParts(id);
      case Event.Restore:
        return this.#target.restoreService(id, payload);
      case Event.Activate:
        return this.#handleActivate(parseJson(payload));
      case Event.Moved:
        return void Object.assign(this.#instance ?? {}, parseJson(payload));
      case Event.Track:
        this.#replicaSource?.abortMove();
        this.#replicaSource = undefined;
        return id === 1 ? this.#scheduleReplicaStep(type, id) : undefined;
      case Event.Checkpoint:
        return this.#scheduleReplicaStep(type, id);
      case Event.Copy:
        return this.#source ? this.#scheduleStep(type, id) : this.#scheduleReplicaStep(type, id);
      case Event.Prepare:
      case Event.Drain:
      case Event.Quiesce:
      case Event.Freeze:
        return this.#scheduleStep(type, id);
      case Event.Resume:
        return this.#handleResume();
      case Event.Stop:
        return this.#handleStop(parseJson(payload));
    }
  }

  stopService(): void {
    this.#source?.cancelSteps();
    this.#replicaSource?.cancelSteps();
    this.state.setPhase("stopped");
  }

  #createSource(isForReplica: boolean): Source {
    const { scheduler } = this.#clients;
    return new Source(this.service, this.state, scheduler, this.#hooks, isForReplica);
  }

  #scheduleStep(type: Event, id: number): undefined {
    this.#source ??= this.#createSource(false);
    this.#source.scheduleStep(type, id);
  }

  #scheduleReplicaStep(type: Event, id: number): undefined {
    this.#replicaSource ??= this.#createSource(true);
    this.#replicaSource.scheduleStep(type, id);
  }

  #handleActivate(instance: InstanceInfo): Promise<unknown> | undefined {
    this.#instance = instance;
    const resumeEvents = this.#endHandover();
    // The holder of an earlier generation may have handled what a standby has received.
    if (instance.generation > 1)
      for (const it of this.state.subscriptions.values()) it.discardEarlyMessages();
    resumeEvents();
    return this.#resumeInputAfter(this.service.handleActivate?.(instance), "handleActivate");
  }

  #handleResume(): Promise<unknown> | undefined {
    const resumeEvents = this.#endHandover();
    return this.#resumeInputAfter(this.#hooks.callAbortHook().then(resumeEvents), "an abort");
  }

  /** Returns the function that resumes the events that the move has held back. */
  #endHandover(): () => void {
    const source = this.#source;
    source?.abortMove();
    this.#source = undefined;
    this.state.dirtyParts = undefined;
    this.state.activateService();
    return () => {
      if (!source) return;
      this.#clients.scheduler.resumeRequests();
      this.#clients.scheduler.resumeQueues();
    };
  }

  #resumeInputAfter(result: unknown, handlerName: string): Promise<unknown> | undefined {
    const resumeInput = () => {
      for (const subscription of this.state.subscriptions.values()) subscription.resumeDelivery();
    };
    if (isPending(result)) return resolveResult(result, handlerName).then(resumeInput);
    resumeInput();
  }

  async #waitUntilIdle(): Promise<void> {
    const isBusy = () => this.state.phase !== "stopped" && this.service.hasRunningWork?.();
    while (await callWhenIdle(this.state, isBusy)) await setTimeout(1);
  }

  async #handleStop(reason: StopReason): Promise<void> {
    if (reason === "terminated" || reason === "finished") {
      const timeout = setTimeout(this.state.timeouts.stop_ms, undefined, { ref: false });
      await Promise.race([this.#waitUntilIdle(), timeout]);
    }
    this.stopService();
    await resolveResult(this.service.handleStop?.(reason), "handleStop");
  }
}
