/** Runs the connection listeners on a target, which refuses the transfer if one of them fails. */

import { waitForBlockers } from "../../awaiting.js";
import { MoveRefusedError } from "../../holds.js";
import type { Connection, Owner } from "./owner.js";
import type { PendingWork } from "./pending-work.js";

export class Recovery {
  readonly connections: Connection[] = [];
  /** The connections whose messages the source's program had a listener for. */
  #listeningConnections: Connection[] = [];
  #checks: (() => string | undefined)[] = [];
  #failure?: string;

  constructor(private readonly work: PendingWork) {}

  addConnection({ connection }: Owner, hadInputListener = false): void {
    this.connections.push(connection);
    if (hadInputListener) this.#listeningConnections.push(connection);
  }

  /** `findFailure` runs after the restore hook and the connection listeners. */
  addCheck(findFailure: () => string | undefined): void {
    this.#checks.push(findFailure);
  }

  addFailure(connection: Connection, problem: string): void {
    this.#failure ??= `${connection.description} ${problem}`;
  }

  /** Clients wait meanwhile, because their input must not precede a listener for it. */
  async restoreListeners(callListeners: () => void, timeoutMs: number): Promise<void> {
    this.work.handleRecoveryError = ({ connection }, error) =>
      this.addFailure(connection, `has a listener that fails on the target: ${error}`);
    callListeners();
    const findWork = () =>
      this.#failure ? undefined : (this.#listUnfinished()[0] ?? this.#findMissingListener());
    await waitForBlockers(findWork, timeoutMs);
    this.work.handleRecoveryError = undefined;
    // A listener that reads the messages itself, as in a loop, may continue after the activation.
    const unfinished = this.#listUnfinished().find((it) => !it.hasInputListener?.());
    const problem = `within ${timeoutMs} ms on the target`;
    if (unfinished) this.addFailure(unfinished, `has a listener that does not finish ${problem}`);
    const ignored = this.#findMissingListener();
    if (ignored) this.addFailure(ignored, `gets no listener for its messages ${problem}`);
    for (const findFailure of this.#checks) this.#failure ??= findFailure();
    if (this.#failure) throw new MoveRefusedError(this.#failure);
  }

  #listUnfinished(): Connection[] {
    const operations = this.work.listOperations().filter(({ kind }) => kind === "setup");
    return operations.map(({ owner }) => owner.connection);
  }

  #findMissingListener(): Connection | undefined {
    return this.#listeningConnections.find((it) => !it.hasInputListener?.());
  }
}
