// Writing SQL. Names and values come from events, which anyone may have written,
// so they enter a statement only through name() and literal().
import {readWords, type Term} from './grammar';
import {groupingsOf, isPercentile, measuresOf, type Filter, type Measure, type Search} from './search';
import {iso, type Interval} from './time';
import type {Value} from './values';

/** SQL has no way to write an empty name, or one with a NUL. */
export const isNameable = (field: string) => field !== '' && !field.includes('\0');

export function name(field: string): string {
  if (!isNameable(field)) throw new Error(field === '' ? 'Choose a field.' : 'SQL cannot name a field that has a NUL.');
  return `"${field.replaceAll('"', '""')}"`;
}

/** quoted writes a literal that takes its type from what it meets. */
export function quoted(text: string): string {
  if (text.includes('\0')) return `(${quoted(JSON.stringify(text))}::jsonb #>> '{}')`;
  return `'${text.replaceAll("'", "''")}'`;
}

export function literal(value: Value): string {
  return typeof value === 'string' ? `${quoted(value)}::text` : String(value);
}

export function filterSQL({field, op, value, not}: Filter, table?: string): string {
  const column = table === undefined ? name(field) : `${name(table)}.${name(field)}`;
  if (value === null) return `${column} IS ${not ? 'NOT ' : ''}NULL`;
  const isUntyped = op === ':' || field === 'time';
  const comparison = `${column} ${op === ':' ? '=' : op} ${isUntyped ? quoted(String(value)) : literal(value)}`;
  return not ? `(${comparison}) IS NOT TRUE` : comparison;
}

function termSQL(term: Term): string {
  switch (term.kind) {
    case 'text':
      return `search(${quoted(term.text)})`;
    case 'filter':
      return filterSQL(term.filter);
    case 'pattern':
      // Only a pattern such as 5* needs the cast, which draws a warning on a field that holds arrays.
      return `${name(term.field)}${/^[\d*.-]+$/.test(term.pattern) ? '::text' : ''} LIKE ${quoted(term.pattern.replace(/[\\%_]/g, '\\$&').replaceAll('*', '%'))}`;
    case 'not':
      return `(${termSQL(term.term)}) IS NOT TRUE`;
    default:
      return `(${term.terms.map(termSQL).join(` ${term.kind.toUpperCase()} `)})`;
  }
}

export const rangeSQL = ({from, to}: Interval) => `time >= '${iso(from)}' AND time < '${iso(to)}'`;

export const intervalSQL = (ms: number) => `interval '${ms / 1000} seconds'`;

export const bucketSQL = (step: string) => `date_bin(${step}, time, '1970-01-01')`;

/** typedSQL encloses a condition that the user wrote, which may end in a comment. */
const typedSQL = (condition: string) => `(${condition}${condition.includes('--') ? '\n' : ''})`;

/** sourceSQL writes FROM and WHERE for the events of a search that also meet some conditions. */
export function sourceSQL(search: Search, ...conditions: string[]): string {
  return `FROM ${name(search.dataset)}\nWHERE ${conditionSQL(search, ...conditions)}`;
}

/** conditionSQL is what follows that WHERE. It is empty if every event is wanted. */
export function conditionSQL(search: Search, ...conditions: string[]): string {
  if (search.words && !search.fields) throw new Error('The search has not been checked against the dataset’s fields.');
  const {clauses} = readWords(search.words, search.fields ?? []);
  const all = [...conditions, ...search.filters.map((filter) => filterSQL(filter)), ...clauses.map(({term}) => termSQL(term))];
  if (search.where.trim()) all.push(typedSQL(search.where));
  return all.join('\n  AND ');
}

export function measureSQL({measure, of}: Measure): string {
  if (isPercentile(measure)) {
    const [whole, fraction = ''] = measure.slice(1).split('.');
    return `percentile_disc(0.${whole.padStart(2, '0')}${fraction}) WITHIN GROUP (ORDER BY ${name(of)})`;
  }
  switch (measure) {
    case 'count':
    case 'heatmap':
      return 'count(*)';
    case 'distinct':
      return `count(DISTINCT ${name(of)})`;
    case 'ratio':
      if (!of.trim()) throw new Error('A ratio needs a condition, such as status >= 500.');
      return `count(*) FILTER (WHERE ${typedSQL(of)}) / nullif(count(*), 0)::float8`;
    default:
      return `${measure}(${name(of)})`;
  }
}

/** placesOf refers to the first columns of a SELECT. */
export const placesOf = (columns: string[]) => columns.map((_, i) => i + 1).join(', ');

/** topSQL gives the search's groupings and then its measures, ranked by the first of those. The cluster settles ties by the values. */
export function topSQL(search: Search, interval: Interval, limit: number): string {
  const source = sourceSQL(search, rangeSQL(interval));
  const keys = [search.by, ...(search.then_by ?? [])].map(name);
  const columns = [...keys, ...measuresOf(search).map(measureSQL)].join(', ');
  return `SELECT ${columns}\n${source}\nGROUP BY ${placesOf(keys)} ORDER BY ${keys.length + 1} DESC NULLS LAST LIMIT ${limit}`;
}

/** A heat map's rows are logarithmic. */
export const rowsPerDecade = 12;

/** rowSQL gives an event's row in a heat map, or NULL if its value is not above zero. */
export const rowSQL = (field: string) => `CASE WHEN ${name(field)} > 0 THEN floor(log10(${name(field)}) * ${rowsPerDecade}) END`;

/** editableSQL is a search's chart as a statement for the editor. */
export function editableSQL(search: Search): string {
  const keys = [`${bucketSQL('$step')} AS t`];
  if (search.measure === 'heatmap') keys.push(`power(10, ${rowSQL(search.of)} / ${rowsPerDecade}.0) AS at_least`);
  else keys.push(...groupingsOf(search).map((field) => `${name(field)}::text`));
  const source = sourceSQL({...search, filters: search.filters.filter((filter) => !filter.variableOf)}, '$range', '$variables');
  const places = placesOf(keys);
  const values = measuresOf(search).map((measure, i) => `${measureSQL(measure)} AS value${i > 0 ? `_${i + 1}` : ''}`);
  return `SELECT ${keys.join(', ')}, ${values.join(', ')}\n${source}\nGROUP BY ${places} ORDER BY ${places}`;
}
