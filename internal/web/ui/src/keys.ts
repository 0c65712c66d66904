// The keys of a dashboard's parts. The API refuses unknown ones, by the same list, but older dashboards may have them.
import parts from '../../../alert/dashboardkeys.json';
import {clip, isNumber} from './values';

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
      const members = Map.groupBy(Object.entries(value), ([key]) => Object.hasOwn(keys, key));
      unknown.push(...(members.get(false) ?? []).map(([key]) => pathOf(key)));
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
