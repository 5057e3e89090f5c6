/** Routes the sidecar's events, and runs the activation and the stop of the service. */

import { setTimeout } from "node:timers/promises";

import { runInNewScope } from "./async-scope.js";
import { callWhenIdle, isPending, resolveResult } from "./awaiting.js";
import { ClientEvents } from "./clients.js";
import { parseJson } from "./codec.js";
import type { Context } from "./context.js";
import { Event, FINISH_STATUS_FLAG } from "./frames.js";
import type { InstanceInfo, Service, StopReason } from "./service.js";
import { Source } from "./source.js";
import type { InstanceState } from "./state.js";
import { Target } from "./target.js";

/** Leaves `handleStop` most of the 5 s after which the sidecar kills the process. */
const TERMINATION_TIMEOUT_MS = 2000;

export class Dispatcher {
  #clients: ClientEvents;
  #target: Target;
  #source?: Source;
  #replicaSource?: Source;

  constructor(
    private readonly service: Service,
    context: Context,
    private readonly state: InstanceState,
  ) {
    this.#clients = new ClientEvents(service, context, state);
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
        this.state.canFinishWithStatus = ((payload[0] ?? 0) & FINISH_STATUS_FLAG) !== 0;
        return;
      case Event.Part:
        return this.#target.restorePart(id, payload);
      case Event.PartRemoved:
        return this.#target.restorePart(id);
      case Event.Sync:
        return this.#target.confirmParts();
      case Event.Restore:
        return this.#target.restoreService(payload);
      case Event.Activate:
        return this.#handleActivate(parseJson(payload));
      case Event.Track:
        this.#replicaSource?.abortMove();
        this.#replicaSource = undefined;
        return id === 1 ? this.#scheduleReplicaStep(type) : undefined;
      case Event.Checkpoint:
        return this.#scheduleReplicaStep(type);
      case Event.Copy:
        return this.#source ? this.#scheduleStep(type, id) : this.#scheduleReplicaStep(type);
      case Event.Prepare:
      case Event.Drain:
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

  #scheduleStep(type: Event, id: number): undefined {
    this.#source ??= new Source(this.service, this.state, this.#clients.scheduler, false);
    this.#source.scheduleStep(type, id);
  }

  #scheduleReplicaStep(type: Event): undefined {
    this.#replicaSource ??= new Source(this.service, this.state, this.#clients.scheduler, true);
    this.#replicaSource.scheduleStep(type, 0);
  }

  #handleActivate(instance: InstanceInfo): Promise<unknown> | undefined {
    const resumeEvents = this.#endHandover();
    // The holder of an earlier generation may have handled what a standby has received.
    if (instance.generation > 1)
      for (const it of this.state.subscriptions.values()) it.discardEarlyMessages();
    resumeEvents();
    return this.#resumeInputAfter(this.service.handleActivate?.(instance), "handleActivate");
  }

  #handleResume(): Promise<unknown> | undefined {
    const resumeEvents = this.#endHandover();
    const handleAbort = async () => this.service.handleAbort?.();
    const logError = (error: unknown) => console.error("the service failed in handleAbort:", error);
    return this.#resumeInputAfter(handleAbort().catch(logError).then(resumeEvents), "handleAbort");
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
      const timeout = setTimeout(TERMINATION_TIMEOUT_MS, undefined, { ref: false });
      await Promise.race([this.#waitUntilIdle(), timeout]);
    }
    this.stopService();
    await resolveResult(this.service.handleStop?.(reason), "handleStop");
  }
}
