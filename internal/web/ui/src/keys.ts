// The keys of a dashboard's parts. The API refuses unknown ones, by the same list, but older dashboards may have them.
import parts from '../../../alert/dashboardkeys.json';
import rules from '../../../alert/dashboardvalues.json';
import {clip, isNumber, toJSON} from './values';

type Part = keyof typeof parts;

export interface Sifted {
  /** The value without its unknown and unused keys. */
  known: any;
  /** The paths of the unknown keys. */
  unknown: string[];
  /** The paths of the values that have the wrong type, each with the right one. */
  mistyped: string[];
}

const isObject = (value: unknown): value is object => value instanceof Object && !Array.isArray(value) && !isNumber(value);

const ruleOf = (key: string) => (rules as Record<string, {pattern: string; must: string; always?: boolean} | undefined>)[key];

/** breachOf says what the value of a part's key, such as panel.width, must be, unless it is that. */
export function breachOf(key: string, value: unknown): string | undefined {
  const [rule, [part, name]] = [ruleOf(key), key.split('.')];
  const type = (parts[part as Part] as Record<string, string>)[name];
  return typeof value === type && new RegExp(rule?.pattern ?? '', 'u').test(String(value)) ? undefined : rule?.must;
}

/** sift finds all that a reader of a panel or a variable would pass over. A null counts as absent. */
export function sift(raw: unknown, part: Part): Sifted {
  const [unknown, mistyped]: string[][] = [[], []];
  const visit = (value: unknown, type: string, path: string): unknown => {
    if (type === 'unused') return undefined;
    if (value === null || value === undefined || type === 'any') return value;
    const [isList, keys] = [type.endsWith('[]'), parts[type as Part] as Record<string, string> | undefined];
    // A lone filter has always been read as a list of one.
    if (type === 'filter[]' && isObject(value)) return visit(value, 'filter', path);
    if (isList && Array.isArray(value)) return value.map((item, i) => visit(item, type.slice(0, -2), `${path}[${i}]`));
    if (keys && isObject(value)) {
      const pathOf = (key: string) => (path ? `${path}.${key}` : key);
      // An earlier release may have stored any value under a key that is now the page's.
      const isForeign = (key: string, member: unknown) =>
        member !== null && member !== undefined && !!ruleOf(`${type}.${key}`)?.always && !!breachOf(`${type}.${key}`, member);
      const members = Map.groupBy(Object.entries(value), ([key, member]) => Object.hasOwn(keys, key) && !isForeign(key, member));
      const describe = ([key, member]: [string, unknown]) => pathOf(key) + (isForeign(key, member) ? `: ${toJSON(member)}` : '');
      unknown.push(...(members.get(false) ?? []).map(describe));
      return Object.fromEntries((members.get(true) ?? []).map(([key, member]) => [key, visit(member, keys[key], pathOf(key))]));
    }
    if (type === 'number' ? !isNumber(value) : typeof value !== type) {
      mistyped.push(`${path ? `“${path}”` : 'It'} must be ${isList ? 'a list' : keys ? 'an object' : `a ${type}`}.`);
    }
    return value;
  };
  return {known: visit(raw, part, ''), unknown, mistyped};
}

export const describeUnknown = (paths: string[]) =>
  `${paths.length === 1 ? 'a key' : 'keys'} that the page doesn’t know: ${clip(paths.map((path) => `“${path}”`).join(', '), 300)}`;
