/** Tells from the source text whether a module's fired timeout must run on the target too. */

import type { ModuleScopes } from "./module-scopes.js";
import { buildNamePattern, MUTATING_CALL } from "./source-text.js";

const FIELDS = String.raw`[\w$.[\]]*`;

export interface CallEffects {
  /** Whether the call uses one of `localVariables` other than as a counter. */
  usesLocalVariable: boolean;
  /** The first one that it assigns or fills. */
  filledName?: string;
  /** Whether it increments or appends to `state`, which must not happen twice. */
  updatesState: boolean;
}

export function findCallEffects(
  functions: unknown[],
  modules: ModuleScopes,
  localNames: string[],
  stateNames: string[],
): CallEffects {
  let source = localNames.length > 0 ? modules.listReachableSources(functions).join(";\n") : "";
  const hasMatch = (pattern: string) => new RegExp(pattern).test(source);
  const updatesState = stateNames.some((it) =>
    hasMatch(String.raw`${buildIncrement(it)}|${buildNamePattern(it)}${FIELDS}\.push\(`),
  );
  for (const name of localNames) source = source.replace(new RegExp(buildIncrement(name), "g"), "");
  return {
    usesLocalVariable: localNames.some((it) => hasMatch(buildNamePattern(it))),
    filledName: localNames.find((it) =>
      hasMatch(String.raw`${buildNamePattern(it)}${FIELDS}(\s*[?|]*=(?![=>])|${MUTATING_CALL})`),
    ),
    updatesState,
  };
}

function buildIncrement(name: string): string {
  const target = `${buildNamePattern(name)}${FIELDS}`;
  return String.raw`(\+\+|--)${target}|${target}(\+\+|--|\s*[-+*/]=)`;
}
