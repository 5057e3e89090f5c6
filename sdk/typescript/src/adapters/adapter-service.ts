/** What the adapters share: the application's state, HTTP requests and the steps of a move. */

import type { Server } from "node:http";
import { setImmediate } from "node:timers/promises";

import { waitForBlockers } from "../awaiting.js";
import type { Context } from "../context.js";
import { MoveRefusedError } from "../holds.js";
import type {
  Awaitable,
  CloseReason,
  HttpRequest,
  InstanceInfo,
  MoveInfo,
  Service,
  ServiceSettings,
} from "../service.js";
import { assignContents, copyContainer, listContainers } from "./containers.js";
import type { HttpConnection } from "./http-connection.js";
import { emitRequest, HttpRequests, type RequestEvent } from "./http-requests.js";
import { Timers, type TimersRecord } from "./movable-timers.js";
import { Output } from "./output.js";
import type { Alias } from "./part-aliases.js";
import { FIRST_APPLICATION_KEY } from "./part-keys.js";
import type { Parts } from "./parts.js";
import type { SendWindow, WindowRecord } from "./send-window.js";
import { deserializeValue, serializeValue } from "./serialization.js";
import { checkValue } from "./value-graph.js";
import { MoveGate } from "./work/move-gate.js";
import { PendingWork } from "./work/pending-work.js";
import { Recovery } from "./work/recovery.js";

/** That of release 0.4.0, whose further fields describe undeclared state. */
const SNAPSHOT_VERSION = 2;
const DEFAULT_CALLBACK_TIMEOUT_MS = 500;
const FINISH_TIMEOUT_MS = 5000;
/** The frameworks have no limit. This one keeps a client from taking the whole memory budget. */
export const BACKLOG_LIMIT_BYTES = 64 << 20;
/** A message must fit in one frame of the sidecar protocol. */
const MAX_MESSAGE_BYTES = 255 << 20;
const MIN_BODY_LIMIT_BYTES = 1 << 20;

export interface AdapterOptions {
  /**
   * Lets this program take the clients of another, and move on a host without process images. Only
   * the state that the other options declare then continues. Everything else starts anew.
   */
  allowsRollouts?: boolean;
  /** An object whose properties move. The target replaces their values, so do not alias them. */
  state?: object;
  /** Returns further state, such as that of class instances, as a value that can move. */
  snapshot?(): unknown;
  /** Loads that value on the target, after `state` and before the connection listeners. */
  restore?(value: never): unknown;
  /** State that is copied ahead of the pause. */
  parts?: Pick<Parts<never>, "markDirty">;
  /** Timers that move. */
  timers?: Pick<Timers<never>, "clear">;
  /** How long a rollout's pause waits for listeners, responses and acknowledgements. */
  callbackTimeoutMs?: number;
  /** Runs before a rollout waits for the running handlers. End long polls and event streams here. */
  handleDrain?(): unknown;
  /** Runs when the process starts, before it holds the service. Create subscriptions here. */
  handleStart?(context: Context): void;
  /** Runs once a started process holds the service and has its connections. Start outside work here. */
  handleActivate?(context: Context, instance: InstanceInfo): unknown;
}

interface Snapshot<Connections> {
  version: number;
  state: object;
  /** The requests that the source has held back. */
  restartedRequests: RequestEvent[];
  connections: Connections;
  /** The initial properties of `state` that the application has deleted. */
  deletedKeys: string[];
  hookValue?: [unknown];
  movableTimers: TimersRecord;
  windows: WindowRecord[];
  aliases?: Alias[];
  /** Why a forced move from release 0.4.0 has omitted values of the application's state. */
  omissions?: string[];
  isForced?: boolean;
  /** The undeclared variables that a program on release 0.4.0 has changed. */
  variables?: { modules: { name: string }[] };
}

/** Each connection is a part. `Connections` holds what can change without the adapter's notice. */
export abstract class AdapterService<Connections> implements Service {
  readonly defersCommandsOfRestore = true;
  readonly settings: ServiceSettings;
  readonly output: Output;
  readonly work: PendingWork;
  #requests: HttpRequests;
  #gate: MoveGate;
  #parts?: Parts;
  #timers: Timers<Record<string, never>>;
  #initialKeys: string[];
  /** Defined on a target from its restore until its activation. */
  #handleActivation?: () => void;

  constructor(
    readonly context: Context,
    protected readonly httpServer: Server,
    private readonly options: AdapterOptions,
    messageLimitBytes: number,
  ) {
    const { state = {}, callbackTimeoutMs = DEFAULT_CALLBACK_TIMEOUT_MS } = options;
    if (Object.getPrototypeOf(state) !== Object.prototype) {
      throw new TypeError("state must be a plain object, such as { rooms: new Map() }");
    }
    const limitBytes = Math.floor(Math.min(messageLimitBytes, MAX_MESSAGE_BYTES));
    this.settings = {
      messageLimitBytes: limitBytes,
      requestBodyLimitBytes: Math.max(limitBytes, MIN_BODY_LIMIT_BYTES),
      backlogLimitBytes: BACKLOG_LIMIT_BYTES,
      pingIntervalMs: 0,
      // A snapshot waits for, or refuses, work that a failover would simply lose.
      refusesReplicas: true,
      adapter: { allowsRollouts: options.allowsRollouts === true },
    };
    this.#initialKeys = Object.keys(state);
    this.output = new Output(context);
    this.work = new PendingWork();
    this.#gate = new MoveGate(this.work, callbackTimeoutMs, !context.state.isInTestKit);
    this.#requests = new HttpRequests(this.output, this.work, (type, connection) =>
      this.dispatchRequest(type, connection),
    );
    this.#parts = options.parts as Parts | undefined;
    if (this.#parts) this.#parts.context = context;
    this.#timers = (options.timers ?? new Timers({})) as Timers<Record<string, never>>;
    this.#timers.attachContext(context);
    this.#delayFinish();
    if (!context.state.isInTestKit)
      process.prependListener("exit", () => context.isActive && this.output.flushText());
    // All clients come from the sidecar.
    httpServer.on("listening", () => httpServer.close());
    if (httpServer.listening) httpServer.close();
    options.handleStart?.(context);
  }

  protected abstract listConnectionParts(): Iterable<number>;
  protected abstract snapshotConnectionPart(key: number): Buffer | string | undefined;
  protected abstract restoreConnectionPart(key: number, part: Buffer | undefined): void;
  /** Returns the application's values on the connections of the part `key`. */
  protected abstract listConnectionValues(key: number): unknown[];
  protected abstract snapshotConnections(): Connections;
  /** Registers all restored connections with the framework. Returns what calls their listeners. */
  protected abstract restoreConnections(
    connections: Connections,
    recovery: Recovery,
  ): Awaitable<() => void>;
  protected abstract getWindow(stream: number): SendWindow | undefined;
  abstract handleClose(stream: number, reason: CloseReason): void;

  listParts(): number[] {
    return [...this.listConnectionParts(), ...(this.#parts?.listKeys() ?? [])];
  }

  snapshotPart(key: number): Buffer | string | undefined {
    if (key >= FIRST_APPLICATION_KEY) return this.#parts?.snapshotPart(key);
    // A value that cannot move then refuses the transfer ahead of its pause.
    for (const value of this.listConnectionValues(key)) checkValue(value);
    return this.snapshotConnectionPart(key);
  }

  restorePart(key: number, part: Buffer | undefined): unknown {
    if (key < FIRST_APPLICATION_KEY) return this.restoreConnectionPart(key, part);
    if (!this.#parts) throw new MoveRefusedError("the target lacks the option parts");
    return this.#parts.restorePart(key, part);
  }

  async handleDrain({ signal }: MoveInfo): Promise<void> {
    this.#requests.suspendRequests();
    await this.options.handleDrain?.();
    return this.#gate.drainWork(signal);
  }

  handleFreeze(): void {
    this.#gate.startPause();
  }

  hasRunningWork(): boolean {
    return this.#gate.hasRunningWork();
  }

  /** Before the cut of the subscriptions, only a client's listener counts. It may await a message. */
  isBusy(isBeforeCut = false): boolean {
    if (!isBeforeCut) return this.#gate.isBusy();
    const { work } = this;
    if (work.listOperations().some((it) => it.owner !== work.serviceOwner) && this.#gate.isBusy())
      return true;
    // The handlers of the messages just before the cut get the whole timeout.
    this.#gate.startPause();
    return false;
  }

  async snapshot(): Promise<Buffer> {
    const { state = {}, snapshot } = this.options;
    const record: Snapshot<Connections> = {
      version: SNAPSHOT_VERSION,
      hookValue: snapshot && [await snapshot.call(this.options)],
      state,
      deletedKeys: this.#initialKeys.filter((key) => !Object.hasOwn(state, key)),
      restartedRequests: this.#requests.snapshotRequests(),
      connections: this.snapshotConnections(),
      movableTimers: this.#timers.snapshotTimers(),
      windows: Array.from(this.output.waitingWindows.values(), (it) => it.snapshotWindow()),
    };
    record.aliases = this.#parts?.aliases.listAliases(record);
    return serializeValue(record, { allowsGetters: (it) => it === state });
  }

  /** Runs the connection listeners too, because only until it returns can the target refuse. */
  async restore(bytes: Buffer): Promise<void> {
    const { state = {}, restore } = this.options;
    let movedState = {};
    let mergedParts: object[] = [];
    let hookValue: [unknown] | undefined;
    const snapshot = deserializeValue<Snapshot<Connections>>(bytes, (copy, replacements) => {
      if (copy.version !== SNAPSHOT_VERSION)
        throw new Error(`the snapshot has version ${copy.version}, expected ${SNAPSHOT_VERSION}`);
      movedState = copy.state;
      // If `snapshot` has returned `state` itself, `restore` gets the copy, and may refill from it.
      hookValue = copy.hookValue?.[0] === movedState ? [movedState] : copy.hookValue;
      replacements.set(movedState, state);
      mergedParts = this.#parts?.aliases.mergeAliases(copy.aliases ?? [], replacements) ?? [];
    });
    if (mergedParts.length > 0) await this.#parts?.restoreAgain(mergedParts);
    const { omissions = [] } = snapshot;
    // Such a source hands over without the option, but its own target would have checked these.
    const [variable] = snapshot.variables?.modules ?? [];
    if (variable && !this.options.allowsRollouts && !snapshot.isForced) {
      const advice = "add allowsRollouts: true to the adapter's options to accept that";
      throw new MoveRefusedError(`the undeclared variable ${variable.name} starts anew; ${advice}`);
    }
    if (hookValue && !restore) throw new MoveRefusedError("the target lacks the option restore");
    for (const [key, { get, set }] of Object.entries(Object.getOwnPropertyDescriptors(state)))
      if (get && !set) Reflect.deleteProperty(movedState, key);
    Object.assign(state, movedState);
    for (const key of snapshot.deletedKeys) Reflect.deleteProperty(state, key);
    this.#timers.restoreTimers(snapshot.movableTimers);
    this.#requests.suspendRequests(snapshot.restartedRequests);
    const recovery = new Recovery(this.work);
    const callListeners = await this.restoreConnections(snapshot.connections, recovery);
    for (const record of snapshot.windows) this.getWindow(record[0])?.restoreWindow(record);
    // A source with the option `snapshot` sends no value only if that could not move.
    if (restore && (hookValue || !this.options.snapshot || omissions.length === 0))
      await Reflect.apply(restore, this.options, hookValue ?? []);
    await recovery.restoreListeners(callListeners, this.context.state.timeouts.interrupt_ms);
    this.#handleActivation = () => {
      const subscriptions = [...this.context.state.subscriptions.values()];
      const losses = [...omissions, ...subscriptions.flatMap((it) => it.lossCause ?? [])];
      if (losses.length === 0) return;
      console.warn(`a forced move loses state and closes all connections: ${losses.join("; ")}`);
      for (const connection of recovery.connections) connection.interrupt();
    };
  }

  async handleActivate(instance: InstanceInfo): Promise<void> {
    this.#handleActivation?.();
    this.#handleActivation = undefined;
    this.#parts?.forgetKeys();
    this.#timers.startInitialTimers();
    await this.options.handleActivate?.(this.context, instance);
    this.#requests.resumeRequests();
  }

  handleAbort(): void {
    this.#gate.endPause();
    this.#parts?.forgetKeys();
    this.#requests.resumeRequests();
  }

  handleWebSocketUpgrade(stream: number, request: HttpRequest): void {
    this.#requests.handleRequest(["upgrade", stream, request], this.canRequestWait(request));
  }

  handleHttpRequest(stream: number, request: HttpRequest, body: Buffer): void {
    this.#requests.handleRequest(["request", stream, request, body], this.canRequestWait(request));
  }

  handleHttpClose(stream: number, reason: CloseReason): void {
    if (!this.#requests.handleClose(stream)) this.handleClose(stream, { ...reason, code: 1006 });
  }

  /** The frameworks and their listeners answer a message a few ticks after its arrival. */
  async handleFinish(stream: number): Promise<void> {
    await setImmediate();
    this.finishStream(stream);
  }

  handleWritable(stream: number): void {
    (
      this.output.waitingWindows.get(stream) ?? this.#requests.getConnection(stream)
    )?.handleWritable();
  }

  handleTimer(key: number): void {
    this.#timers.handleTimer(key, this.work);
  }

  protected finishStream(stream: number): void {
    this.output.flushText().finish(stream);
  }

  protected dispatchRequest(type: RequestEvent[0], connection: HttpConnection): void {
    emitRequest(this.httpServer, type, connection);
  }

  /** Returns whether a move may hold `request` back. */
  protected canRequestWait(_request: HttpRequest): boolean {
    return true;
  }

  /** Returns whether output waits in the adapter for a client to ask for it. */
  protected hasUnsentOutput(): boolean {
    return false;
  }

  /** Returns the function that undoes all changes of `state` from now on. */
  protected saveState(): () => void {
    const containers = listContainers(this.options.state ?? {});
    const copies = containers.map(copyContainer);
    return () => {
      for (const [index, copy] of copies.entries()) assignContents(containers[index], copy);
    };
  }

  /** Makes `finishService` follow the output that the adapter still holds. */
  #delayFinish(): void {
    const finishService = this.context.finishService.bind(this.context);
    const finishAfterOutput = () => {
      this.output.flushText();
      finishService();
    };
    this.context.finishService = () => {
      if (!this.hasUnsentOutput()) return finishAfterOutput();
      const endOperation = this.work.startOperation(this.work.serviceOwner, "finishService");
      process.prependListener("exit", finishAfterOutput);
      waitForBlockers(() => this.hasUnsentOutput() || undefined, FINISH_TIMEOUT_MS)
        .then(() => process.off("exit", finishAfterOutput))
        .then(finishAfterOutput)
        .catch((error) => console.error("finishService failed:", error))
        .finally(endOperation);
    };
  }
}
