/** Finds the names of variables in source text. Each result may have names that are none. */

import type { Script } from "./inspector.js";

const NAME = String.raw`(?<![\p{ID_Continue}$]|[^.]\.)[\p{ID_Start}$_][\p{ID_Continue}$]*`;
const NAMES = new RegExp(NAME, "gu");
const PROPERTY_KEYS = /[{,]\s*[\w$]+\s*:/g;
export const ASSIGNMENT_OPERATOR = String.raw`(?:[-+*/%&|^?]{0,2}|<<|>>>?)=(?![=>])|\+\+|--`;
const REASSIGNMENTS = new RegExp(
  [
    String.raw`(?<!\b(?:const|let) )${NAME}(?=\s*(?:${ASSIGNMENT_OPERATOR}))`,
    String.raw`(?:\+\+|--)${NAME}(?![.[\p{ID_Continue}$])`,
    String.raw`(?<=\bfor ?\()${NAME}(?= (?:of|in) )`,
    // Destructuring without a declaration.
    String.raw`(?:^|[;{(>])[ \t]*[[{][^;=\n]*[\]}](?=\s*=[^=>])`,
  ].join("|"),
  "gmu",
);
const ASSIGNMENTS = new RegExp(String.raw`\b(?:let|var)\b[^;=]*|${REASSIGNMENTS.source}`, "gmu");
/** The end of an arrow function's parameters, or those of a function or method. */
const FUNCTION_HEADS =
  /=>\s*|(?<![\w$])(?!(?:if|for|while|switch|catch|await)\b)[\w$]+\s*\((?:[^()]|\([^()]*\))*\)\s*(?=\{)/g;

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

type NameCounts = Map<string, number>;

interface FunctionNames {
  usedNames: string[];
  /** How often the function itself, without those in it, assigns each variable. */
  assignmentCounts: NameCounts;
}

/** By source text, so its size is bounded by the program's. */
const functionNames = new Map<string, FunctionNames>();
const scriptAssignmentCounts = new WeakMap<Script, NameCounts>();

export function analyzeFunction(source: string): FunctionNames {
  const names = functionNames.get(source) ?? {
    usedNames: listUsedNames(source),
    assignmentCounts: countAssignments(removeInnerFunctions(source)),
  };
  functionNames.set(source, names);
  return names;
}

/** Returns how often `script` assigns a variable `name` outside its declaration. */
export function getAssignmentCount(script: Script, name: string): number {
  const counts = scriptAssignmentCounts.get(script) ?? countAssignments(script.source);
  scriptAssignmentCounts.set(script, counts);
  return counts.get(name) ?? 0;
}

function countAssignments(source: string): NameCounts {
  const counts: NameCounts = new Map();
  for (const name of source.match(REASSIGNMENTS)?.flatMap(listUsedNames) ?? [])
    counts.set(name, (counts.get(name) ?? 0) + 1);
  return counts;
}

function removeInnerFunctions(source: string): string {
  let [text, endIndex] = ["", 0];
  for (const match of [...source.matchAll(FUNCTION_HEADS)].slice(1)) {
    if (match.index < endIndex) continue;
    const bodyIndex = match.index + match[0].length;
    text += source.slice(endIndex, match.index);
    const body =
      source[bodyIndex] === "{"
        ? `{${readExpression(source, bodyIndex + 1, "")}}`
        : readExpression(source, bodyIndex, ";");
    endIndex = bodyIndex + body.length;
  }
  return text + source.slice(endIndex);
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
