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
import { deserializeValue, serializeValue, warmUpSerialization } from "./serialization.js";
import { checkValue, findProblem } from "./value-graph.js";
import { describeLoop } from "./variables/loop-variables.js";
import { runInSlices } from "./variables/steps.js";
import { VariableCheck } from "./variables/variable-check.js";
import { ignoreCurrentInput } from "./work/feed-sockets.js";
import { ModuleTimeouts, type TimeoutRecord } from "./work/module-timeouts.js";
import { MoveGate } from "./work/move-gate.js";
import type { Owner } from "./work/owner.js";
import { PendingWork } from "./work/pending-work.js";
import { finishStartup, resumeConsumers, resumeSharedConsumers } from "./work/queue-consumers.js";
import { PROGRAM_KEY, Recovery, type RecoveryRecord } from "./work/recovery.js";
import { findUndeclaredSubscriber } from "./work/subscribers.js";
import { resumeTimers, scanSubjects, snapshotTimers } from "./work/timers.js";
import { promoteYoungObjects } from "./young-generation.js";

/** Version 1, of release 0.2.0, lacks the optional fields of `Snapshot`. */
const SNAPSHOT_VERSION = 2;
const DEFAULT_CALLBACK_TIMEOUT_MS = 500;
/** The objects of fewer parts take a collection less than a millisecond. */
const MIN_PROMOTED_PART_COUNT = 200;
const FINISH_TIMEOUT_MS = 5000;
const TIMER_SCAN_TIMEOUT_MS = 2000;
/** The frameworks have no limit. This one keeps a client from taking the whole memory budget. */
export const BACKLOG_LIMIT_BYTES = 64 << 20;
/** A message must fit in one frame of the sidecar protocol. */
const MAX_MESSAGE_BYTES = 255 << 20;
const MIN_BODY_LIMIT_BYTES = 1 << 20;

export interface AdapterOptions {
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
  /** The names of variables that may start anew in each process, such as caches and metrics. */
  localVariables?: string[];
  /** Feeds that may have a gap or repeats at a move, each as a substring of its refusal's cause. */
  ignoredFeeds?: string[];
  /** How long a move's pause waits for listeners, responses and acknowledgements. */
  callbackTimeoutMs?: number;
  /** Runs when the process starts, before it holds the service. Create subscriptions here. */
  handleStart?(context: Context): void;
  /** Runs once this process holds the service and has its connections. Start background work here. */
  handleActivate?(context: Context, instance: InstanceInfo): unknown;
}

interface Snapshot<Connections> extends RecoveryRecord {
  version: number;
  state: object;
  restartedRequests: RequestEvent[];
  connections: Connections;
  /** The initial properties of `state` that the application has deleted. */
  deletedKeys?: string[];
  hookValue?: [unknown];
  movableTimers?: TimersRecord;
  windows?: WindowRecord[];
  aliases?: Alias[];
  repeatedTimeouts?: TimeoutRecord[];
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
  /** Undefined in the test kit, whose instances share their modules. */
  #variableCheck?: VariableCheck;
  #timers: Timers<Record<string, never>>;
  #callbackTimeoutMs: number;
  #initialKeys: string[];
  #moduleTimeouts: ModuleTimeouts;
  #isForced = false;
  /** On a target, the parts since the last `promoteYoungObjects`. */
  #youngPartCount = 0;
  /** The parts that had a value that cannot move. */
  #uncopiedKeys = new Set<number>();
  /** Why a forced move omits each value of the application's state that it does. */
  #omissions: string[] = [];
  /** Defined on a target from its restore until its activation. */
  #recovery?: Recovery;
  /** The functions that end the operations of `#findUnmovableValues` and `#checkSubscribers`. */
  #unmovableValues: (() => void)[] = [];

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
    };
    this.#callbackTimeoutMs = callbackTimeoutMs;
    this.#initialKeys = Object.keys(state);
    this.output = new Output(context);
    this.work = new PendingWork(context.state, options.ignoredFeeds);
    this.#gate = new MoveGate(this.work, callbackTimeoutMs, !context.state.isInTestKit);
    this.#requests = new HttpRequests(this.output, this.work, (type, connection) =>
      this.dispatchRequest(type, connection),
    );
    this.#parts = options.parts as Parts | undefined;
    if (this.#parts) this.#parts.context = context;
    this.#timers = (options.timers ?? new Timers({})) as Timers<Record<string, never>>;
    this.#timers.attachContext(context);
    this.#moduleTimeouts = new ModuleTimeouts(this.work);
    context.state.callExternalHandler = (handler) => {
      ignoreCurrentInput();
      return this.work.serviceOwner.callFunction(handler);
    };
    context.state.handlePartsRestored = () => {
      if (this.#youngPartCount < MIN_PROMOTED_PART_COUNT) return;
      this.#youngPartCount = 0;
      promoteYoungObjects();
    };
    this.#delayFinish();
    if (!context.state.isInTestKit)
      process.prependListener("exit", () => context.isActive && this.output.flushText());
    finishStartup();
    // A client of the server's own port could not move.
    httpServer.on("listening", () => httpServer.close());
    if (httpServer.listening) httpServer.close();
    options.handleStart?.(context);
  }

  protected abstract listConnectionParts(): Iterable<number>;
  protected abstract snapshotConnectionPart(key: number): Buffer | string | undefined;
  protected abstract restoreConnectionPart(key: number, part: Buffer | undefined): void;
  /** Returns the connections of the part `key`, each with the application's values on it. */
  protected abstract listConnectionValues(key: number): [Owner, unknown][];
  protected abstract collectSocketProperties(socket: object): object | undefined;
  protected abstract listOwners(): Owner[];
  protected abstract snapshotConnections(): Connections;
  /** Registers all restored connections with the framework. Returns what calls their listeners. */
  protected abstract restoreConnections(
    connections: Connections,
    recovery: Recovery,
  ): Awaitable<() => void>;
  protected abstract getWindow(stream: number): SendWindow | undefined;
  abstract handleClose(stream: number, reason: CloseReason): void;

  /** Records the initial values of the application's variables, once its main module has run. */
  async observeVariables(): Promise<this> {
    await setImmediate();
    warmUpSerialization();
    const { state, snapshot, localVariables = [] } = this.options;
    const hooks = [snapshot, ...(this.#parts?.listSnapshotHooks() ?? [])];
    this.#variableCheck = new VariableCheck(
      state,
      hooks,
      localVariables,
      () => this.listOwners(),
      () => this.listFrameworkProperties(),
    );
    return this;
  }

  listParts(): number[] {
    return [...this.listConnectionParts(), ...(this.#parts?.listKeys() ?? [])];
  }

  snapshotPart(key: number): Buffer | string | undefined {
    const isApplicationPart = key >= FIRST_APPLICATION_KEY;
    try {
      if (isApplicationPart) return this.#parts?.snapshotPart(key);
      // Besides the early failure, this has V8 compile the code of the snapshot ahead of the pause.
      for (const [, value] of this.listConnectionValues(key)) checkValue(value);
      return this.snapshotConnectionPart(key);
    } catch (error) {
      if (!(error instanceof MoveRefusedError)) throw error;
      // The drain refuses the move for this part, or a forced pause does without it.
      if (this.context.isActive) this.#uncopiedKeys.add(key);
      else if (this.#isForced && isApplicationPart) return this.#salvagePart(key, error.message);
      else throw error;
    }
  }

  restorePart(key: number, part: Buffer | undefined): unknown {
    this.#youngPartCount++;
    if (key < FIRST_APPLICATION_KEY) return this.restoreConnectionPart(key, part);
    if (!this.#parts) throw new MoveRefusedError("the target lacks the option parts");
    // A package's timer needs an owner to be matched with that of the source.
    return this.work.backgroundOwner.callFunction(this.#parts.restorePart, this.#parts, [
      key,
      part,
    ]);
  }

  findMoveBlocker(): string | undefined {
    const subscriber =
      this.context.state.subscriptions.size === 0 &&
      findUndeclaredSubscriber(this.work.isIgnoredFeed);
    return this.#gate.findBlocker() ?? (subscriber ? `${subscriber} cannot move` : undefined);
  }

  async handleDrain(move: MoveInfo): Promise<void> {
    const scanProblem = await this.#variableCheck?.scanVariables(move);
    if (scanProblem) this.#omissions.push(scanProblem);
    for (const key of this.#uncopiedKeys) {
      // It throws if the part still cannot move.
      if (key >= FIRST_APPLICATION_KEY && !move.isForced) this.#parts?.snapshotPart(key);
    }
    await runInSlices(scanSubjects(this.work.listTimers()), TIMER_SCAN_TIMEOUT_MS, move.signal);
    await this.#variableCheck?.rescanVariables(move);
    this.#checkSubscribers();
    this.work.classifyPackageTimers();
    this.#requests.suspendRequests();
    this.#findUnmovableValues(this.#uncopiedKeys);
    for (const owner of this.#variableCheck ? this.listOwners() : []) {
      this.#addUnmovableValue(owner, this.#variableCheck?.findUnreadableVariable(owner));
    }
    return this.#gate.drainWork(move);
  }

  handleFreeze(move: MoveInfo): void {
    this.#isForced = move.isForced;
    for (const key of this.#uncopiedKeys) this.context.markDirty(key);
    if (move.isForced) this.#findUnmovableValues(this.listConnectionParts());
    this.#gate.startPause(move);
  }

  hasRunningWork(): boolean {
    return this.#gate.hasRunningWork();
  }

  isBusy(isBeforeCut = false): boolean {
    if (isBeforeCut) return this.#gate.isBusyBeforeCut();
    return this.#gate.isBusy(this.#requests.hasRecentRequest(this.#callbackTimeoutMs));
  }

  async snapshot(): Promise<Buffer> {
    this.work.classifyPackageTimers();
    const timers = snapshotTimers(this.work.listTimers());
    const { state = {}, snapshot } = this.options;
    const hookValue: [unknown] | undefined = snapshot && [await snapshot.call(this.options)];
    const [endedModuleTimers, repeatedTimeouts] = this.#moduleTimeouts.describeTimeouts(
      (functions) => this.#variableCheck?.usesLocalVariable(functions) ?? false,
    );
    const record: Snapshot<Connections> = {
      version: SNAPSHOT_VERSION,
      ...this.#omitUnmovableValues({ hookValue }),
      state: this.#omitUnmovableValues(state),
      omissions: [...this.#omissions, ...this.work.listAbandonedFeeds()],
      variables: this.#variableCheck?.snapshotVariables(this.#isForced),
      deletedKeys: this.#initialKeys.filter((key) => !Object.hasOwn(state, key)),
      restartedRequests: this.#requests.snapshotRequests(),
      connections: this.snapshotConnections(),
      programKey: PROGRAM_KEY,
      isForced: this.#isForced,
      ...timers,
      timerHistory: {
        setupIds: this.work.setupTimerIds,
        endedModuleTimers,
      },
      repeatedTimeouts,
      loops: new Map(
        this.listOwners().flatMap((owner) => {
          const loop = describeLoop(owner);
          return loop ? [[owner.connection.key, loop]] : [];
        }),
      ),
      movableTimers: this.#timers.snapshotTimers(),
      windows: Array.from(this.output.waitingWindows.values(), (it) => it.snapshotWindow()),
    };
    record.aliases = this.#parts?.aliases.listAliases(record);
    return serializeValue(record, { allowsGetters: (it) => it === state || this.#isForced });
  }

  /** Runs the connection listeners too, because only until it returns can the target refuse. */
  async restore(bytes: Buffer): Promise<void> {
    const { state = {}, restore } = this.options;
    const startTime = performance.now();
    let movedState = {};
    const snapshot = deserializeValue<Snapshot<Connections>>(bytes, (copy, replacements) => {
      movedState = copy.state;
      // Without `parts`, a reference to `state` stays a copy, which `restore` may rely on.
      this.#parts?.aliases.mergeAliases(copy.aliases ?? [], replacements.set(movedState, state));
    });
    const { version, hookValue, movableTimers, isForced = false } = snapshot;
    if (version !== 1 && version !== SNAPSHOT_VERSION) {
      throw new Error(`unknown snapshot version ${version}`);
    }
    // The restore may wait for a command behind that of a consumer, and a forced move must not fail.
    if (isForced) resumeConsumers();
    if (hookValue && !restore) throw new MoveRefusedError("the target lacks the option restore");
    for (const [key, { get, set }] of Object.entries(Object.getOwnPropertyDescriptors(state)))
      if (get && !set) Reflect.deleteProperty(movedState, key);
    Object.assign(state, movedState);
    for (const key of snapshot.deletedKeys ?? []) Reflect.deleteProperty(state, key);
    this.#moduleTimeouts.restoreTimeouts(snapshot.repeatedTimeouts ?? []);
    if (movableTimers) this.#timers.restoreTimers(movableTimers, isForced);
    this.#requests.suspendRequests(snapshot.restartedRequests);
    const recovery = new Recovery(this.work, snapshot, startTime, this.#variableCheck);
    const callListeners = await this.restoreConnections(snapshot.connections, recovery);
    for (const record of snapshot.windows ?? []) this.getWindow(record[0])?.restoreWindow(record);
    // A source with the option `snapshot` sends no value only if that could not move.
    if (restore && (hookValue || !this.options.snapshot || !snapshot.omissions?.length))
      await this.work.serviceOwner.callFunction(restore, this.options, hookValue);
    this.#recovery = recovery;
    await recovery.restoreListeners(callListeners);
  }

  async handleActivate(instance: InstanceInfo): Promise<void> {
    const subscriptions = [...this.context.state.subscriptions.values()];
    const lossCauses = subscriptions.flatMap((it) => it.lossCause ?? []);
    const repeatTimeouts = () =>
      this.#moduleTimeouts.repeatTimeouts(() => {
        const [undoState, undoTimers] = [this.saveState(), this.#timers.saveTimers()];
        return () => {
          undoState();
          undoTimers();
        };
      });
    await this.#recovery?.finishRecovery(lossCauses, () => {
      resumeSharedConsumers();
      return repeatTimeouts();
    });
    this.#recovery = undefined;
    this.#parts?.forgetKeys();
    resumeConsumers();
    this.#timers.startInitialTimers();
    const repetition = repeatTimeouts();
    resumeTimers(this.work.listTimers());
    const { handleActivate } = this.options;
    if (handleActivate) {
      const activate = () =>
        this.work.backgroundOwner.callFunction(handleActivate, this.options, [
          this.context,
          instance,
        ]);
      await (this.#variableCheck?.runInitializer(activate, handleActivate) ?? activate());
    }
    this.work.observeBackgroundIntervals();
    await repetition;
    this.#requests.resumeRequests();
  }

  handleAbort(): void {
    this.#gate.endPause();
    this.#variableCheck?.forgetScan();
    this.work.resumeFeeds();
    this.#parts?.forgetKeys();
    this.#uncopiedKeys.clear();
    this.#omissions = [];
    for (const endOperation of this.#unmovableValues.splice(0)) endOperation();
    resumeTimers(this.work.listTimers());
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

  /** Returns the application's values that the framework's objects lose, as variables by name. */
  protected listFrameworkProperties(): Map<string, unknown> {
    return new Map();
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

  #checkSubscribers(): void {
    const description = findUndeclaredSubscriber(this.work.isIgnoredFeed);
    if (!description) return;
    this.#unmovableValues.push(
      this.work.startOperation(this.work.serviceOwner, description, "permanent", () =>
        this.#omissions.push(description),
      ),
    );
  }

  /** Returns `values`, in a forced move without the properties that cannot move. */
  #omitUnmovableValues<Values extends object>(values: Values): Partial<Values> {
    if (!this.#isForced) return values;
    const entries = Object.entries(values);
    const movableEntries = entries.filter(([name, value]) => {
      const problem = findProblem(value, { name, allowsGetters: (it) => it === values });
      if (problem) this.#omissions.push(problem);
      return !problem || !findProblem(value, { allowsGetters: () => true });
    });
    if (movableEntries.length === entries.length) return values;
    return Object.fromEntries(movableEntries) as Partial<Values>;
  }

  /** Returns the part `key` with the current values of its getters, if it has no other `problem`. */
  #salvagePart(key: number, problem: string): Buffer | undefined {
    this.#omissions.push(problem);
    try {
      return this.#parts?.snapshotPart(key, true);
    } catch (error) {
      if (!(error instanceof MoveRefusedError)) throw error;
    }
  }

  #findUnmovableValues(keys: Iterable<number>): void {
    for (const [owner, value] of [...keys].flatMap((key) => this.listConnectionValues(key))) {
      const problem = findProblem(value);
      this.#addUnmovableValue(owner, problem && `a property (${problem})`);
    }
  }

  #addUnmovableValue(owner: Owner, description: string | undefined): void {
    if (description)
      this.#unmovableValues.push(this.work.startOperation(owner, description, "permanent"));
  }
}
