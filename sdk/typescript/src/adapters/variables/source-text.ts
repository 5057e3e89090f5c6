/** Finds the names of variables in source text. Each result may have names that are none. */

import type { Script } from "./inspector.js";

const NAME = String.raw`(?<![\p{ID_Continue}$]|[^.]\.)[\p{ID_Start}$_][\p{ID_Continue}$]*`;
const NAMES = new RegExp(NAME, "gu");
const PROPERTY_KEYS = /[{,]\s*[\w$]+\s*:/g;
export const ASSIGNMENT_OPERATOR = String.raw`(?:[-+*/%&|^?]{0,2}|<<|>>>?)=(?![=>])|\+\+|--`;
const ASSIGNMENTS = new RegExp(
  [
    String.raw`\b(?:let|var)\b[^;=]*`,
    String.raw`(?<!\bconst )${NAME}(?=\s*(?:${ASSIGNMENT_OPERATOR}))`,
    String.raw`(?:\+\+|--)${NAME}(?![.[\p{ID_Continue}$])`,
    // Destructuring without a declaration.
    String.raw`(?:^|[;{(>])[ \t]*[[{][^;=\n]*[\]}](?=\s*=[^=>])`,
  ].join("|"),
  "gmu",
);

export const MUTATING_CALL = String.raw`\.(?:push|unshift|pop|shift|splice|add|set|delete|clear)\(`;
const FIELD_ASSIGNMENTS = new RegExp(
  String.raw`${NAME}\.[\w$]+(?=(?:\.[\w$]+|\[[^\]]*\])*(?:\s*(?:${ASSIGNMENT_OPERATOR})|${MUTATING_CALL}))`,
  "gu",
);
const STATEFUL_DECLARATIONS =
  /(?<=\b(?:let|var) )[\w$]+(?=\s*[=;,])|(?<=\bconst )[\w$]+(?= ?= ?(?:\[\]|\{|new (?:Map|Set)\(\)))/g;
const ARROW_FUNCTION = /^(async\s*)?(\(|[\w$]+\s*=>)/;
const RECOVERY_FLAGS =
  /\brecovered\b|(?<=\brecovered: )[\w$]+|(?<=\bconst )[\w$]+(?= ?= ?!?(?:isRecovered\([\w$]+\)|[\w$]+\.recovered)(?:;|\r?\n\s*[\w$]))/g;

const assignedNames = new WeakMap<Script, Set<string>>();
const recoveryFlags = new WeakMap<Script, string[]>();

/** Returns the names of the constants that hold whether a connection has moved. */
export function getRecoveryFlags(script: Script): string[] {
  const names = recoveryFlags.get(script) ?? script.source.match(RECOVERY_FLAGS) ?? [];
  recoveryFlags.set(script, names);
  return names;
}

export function listUsedNames(source: string): string[] {
  return source.replace(PROPERTY_KEYS, " ").match(NAMES) ?? [];
}

/** By source text, so its size is bounded by the program's. */
const functionNames = new Map<string, { usedNames: string[]; assignedNames: string[] }>();

export function analyzeFunction(source: string): { usedNames: string[]; assignedNames: string[] } {
  const names = functionNames.get(source) ?? {
    usedNames: listUsedNames(source),
    assignedNames: source.match(ASSIGNMENTS)?.flatMap(listUsedNames) ?? [],
  };
  functionNames.set(source, names);
  return names;
}

/** Returns the fields that `source` assigns to or changes, each as "variable.field". */
export function listAssignedFields(source: string): string[] {
  return source.match(FIELD_ASSIGNMENTS) ?? [];
}

/** Returns the variables that `source` declares as reassignable, or as a new container. */
export function listStatefulDeclarations(source: string): string[] {
  return source.match(STATEFUL_DECLARATIONS) ?? [];
}

export function capturesThis(functionSource: string): boolean {
  return ARROW_FUNCTION.test(functionSource) && /\bthis\./.test(functionSource);
}

/** Returns the names of the variables that may get another value after their initialization. */
export function getAssignedNames(script: Script): Set<string> {
  let names = assignedNames.get(script);
  if (!names) {
    names = new Set(script.source.match(ASSIGNMENTS)?.flatMap(listUsedNames));
    assignedNames.set(script, names);
  }
  return names;
}

/** Returns a pattern for `name` as a variable, and not as a field or a part of another name. */
export function buildNamePattern(name: string): string {
  return String.raw`(?<![\w$#]|[^.]\.)(?!(?<=[{,]\s*)[\w$]+:)${escapeText(name)}(?![\w$])`;
}

export function escapeText(text: string): string {
  return text.replace(/[^\w]/g, "\\$&");
}

/** Returns the text from `startIndex` to the end of its statement, or to its enclosing bracket. */
export function readExpression(source: string, startIndex: number, terminators = ";\n"): string {
  let index = startIndex;
  for (let depth = 0; index < source.length; index++) {
    const character = source[index];
    if ("([{".includes(character)) depth++;
    else if (
      ")]}".includes(character) ? depth-- === 0 : depth === 0 && terminators.includes(character)
    )
      break;
  }
  return source.slice(startIndex, index);
}

export function listMatches(source: string, pattern: string): RegExpExecArray[] {
  return [...source.matchAll(new RegExp(pattern, "gm"))];
}
