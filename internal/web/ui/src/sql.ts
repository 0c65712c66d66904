// Writing SQL. Names and values come from events, which anyone may have written,
// so they enter a statement only through name() and literal().
import {splitWords, type Filter, type Search} from './search';
import {iso, type Interval, type Period} from './time';
import type {Value} from './values';

/** SQL has no way to write an empty name, or one with a NUL. */
export const isNameable = (field: string) => field !== '' && !field.includes('\0');

export function name(field: string): string {
  if (!isNameable(field)) throw new Error(field === '' ? 'Choose a field.' : 'SQL cannot name a field that has a NUL.');
  return `"${field.replaceAll('"', '""')}"`;
}

/** quoted writes a literal that takes its type from what it meets. */
function quoted(text: string): string {
  if (text.includes('\0')) return `(${quoted(JSON.stringify(text))}::jsonb #>> '{}')`;
  return `'${text.replaceAll("'", "''")}'`;
}

export function literal(value: Value): string {
  return typeof value === 'string' ? `${quoted(value)}::text` : String(value);
}

export function filterSQL({field, op, value, not}: Filter): string {
  if (value === null) return `${name(field)} IS ${not ? 'NOT ' : ''}NULL`;
  const isUntyped = op === ':' || field === 'time';
  const comparison = `${name(field)} ${op === ':' ? '=' : op} ${isUntyped ? quoted(String(value)) : literal(value)}`;
  return not ? `(${comparison}) IS NOT TRUE` : comparison;
}

export const rangeSQL = ({from, to}: Interval) => `time >= '${iso(from)}' AND time < '${iso(to)}'`;

export const intervalSQL = (ms: number) => `interval '${ms / 1000} seconds'`;

export const bucketSQL = (step: string) => `date_bin(${step}, time, '1970-01-01')`;

/** sourceSQL writes FROM and WHERE for the events of a search that also meet some conditions. */
export function sourceSQL(search: Search, ...conditions: string[]): string {
  const all = [...conditions, ...search.filters.map(filterSQL)];
  const {wanted, unwanted} = splitWords(search.words);
  if (wanted.length > 0) all.push(`search(${quoted(wanted.join(' '))})`);
  all.push(...unwanted.map((term) => `search(${quoted(term)}) IS NOT TRUE`));
  if (search.where.trim()) all.push(`(${search.where}${search.where.includes('--') ? '\n' : ''})`);
  return `FROM ${name(search.dataset)}\nWHERE ${all.join('\n  AND ')}`;
}

export function measureSQL({measure, of}: Search): string {
  switch (measure) {
    case 'count':
    case 'heatmap':
      return 'count(*)';
    case 'distinct':
      return `count(DISTINCT ${name(of)})`;
    case 'p50':
    case 'p90':
    case 'p99':
      return `percentile_disc(0.${measure.slice(1)}) WITHIN GROUP (ORDER BY ${name(of)})`;
    default:
      return `${measure}(${name(of)})`;
  }
}

/** topSQL ranks the values of search.by by the search's measure. */
export function topSQL(search: Search, interval: Interval, limit: number): string {
  const source = sourceSQL(search, rangeSQL(interval));
  return `SELECT ${name(search.by)}, ${measureSQL(search)}\n${source}\nGROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT ${limit}`;
}

/** editableSQL is a search's chart as a statement for the editor. */
export function editableSQL(search: Search): string {
  const keys = [`${bucketSQL('$step')} AS t`, ...(search.by ? [`${name(search.by)}::text`] : [])];
  const source = sourceSQL(search, '$range', '$variables');
  return `SELECT ${keys.join(', ')}, ${measureSQL(search)} AS value\n${source}\nGROUP BY ${search.by ? '1, 2' : '1'} ORDER BY 1`;
}

// A value's quotes protect it only where the macro itself is outside all quotes and comments.
const tokenPattern = new RegExp(
  [
    /--[^\n\r]*/,
    /\/\*[^]*?(?:\*\/|$)/,
    /[eE]'(?:[^'\\]|\\[^]|''|'\s*[\n\r]\s*')*'?/,
    /'[^']*'?/,
    /"[^"]*"?/,
    /(\$[\w\u0080-\uffff]*\$)[^]*?(?:\1|$)/,
    /[\w$\u0080-\uffff]+/,
  ]
    .map((pattern) => pattern.source)
    .join('|'),
  'g',
);

/** expand replaces $range, $from, $to, $step and $variables, and says whether the result depends on the period. */
export function expand(sql: string, period: Period, variables: Filter[]): {sql: string; followsRange: boolean} {
  const macros = new Map([
    ['$range', `(${rangeSQL(period)})`],
    ['$from', `'${iso(period.from)}'::timestamptz`],
    ['$to', `'${iso(period.to)}'::timestamptz`],
    ['$step', intervalSQL(period.step)],
    ['$variables', `(${variables.map(filterSQL).join(' AND ') || 'true'})`],
  ]);
  let followsRange = false;
  const expanded = sql.replace(tokenPattern, (token) => {
    if (variables.length > 0 && token.startsWith('/*') && token.includes('/*', 2)) {
      throw new Error('A statement with variables may not have nested comments.');
    }
    followsRange ||= ['$range', '$from', '$to'].includes(token);
    return macros.get(token) ?? token;
  });
  return {sql: expanded, followsRange};
}
