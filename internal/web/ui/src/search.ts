// A search says which events to look at, and what to measure. Links, panels and new rules all hold one.
import type {Field} from './api';
import {readWords, type Term} from './grammar';
import {isSame, isValue, label, toJSON, type Value} from './values';

/** "=" matches a value of one type. ":" matches text as any type that it reads as, so 200 as well as "200". */
const operators = ['=', ':', '>', '>=', '<', '<='] as const;

export interface Filter {
  field: string;
  op: (typeof operators)[number];
  value: Value;
  /** Keeps all the events that the filter would leave out, also those that lack the field. */
  not?: boolean;
  /** Marks the viewer's choice for a dashboard's variable, and names that variable's dataset. */
  variableOf?: string;
}

/** Any other percentile is a measure too, such as p99.9. */
export const measures = ['count', 'avg', 'p50', 'p90', 'p99', 'min', 'max', 'sum', 'distinct', 'ratio', 'heatmap'];

export const isPercentile = (measure: string) => /^p\d{1,2}(\.\d{1,6})?$/.test(measure);

export interface Measure {
  measure: string;
  /** The field that is measured. A ratio has a condition in SQL, and is the share of the events that meet it. */
  of: string;
}

export const maxMeasures = 6;
export const maxGroupings = 4;

export interface Search extends Measure {
  dataset: string;
  /** What the search box holds: see grammar.ts. */
  words: string;
  /** The fields that the words may name. useChecked finds them, and they are never saved. */
  fields?: Field[];
  /** A condition in SQL. */
  where: string;
  filters: Filter[];
  /** Further measures. Values are ranked by the first. */
  also?: Measure[];
  /** The field that splits a chart into series. */
  by: string;
  /** Further fields that split it. */
  then_by?: string[];
  /** The columns of the list of events. */
  columns: string[];
  /** As in a query: a name that is nearly a field's is NULL, and not taken for a misspelling. */
  unknown_fields?: 'null';
}

export const textOf = (value: unknown) => (typeof value === 'string' ? value : '');
export const listOf = (value: unknown): any[] => (Array.isArray(value) ? value : []);

function readFilter(raw: any): Filter {
  if (typeof raw?.field !== 'string' || !operators.includes(raw.op) || !isValue(raw.value)) {
    throw new Error('A filter is damaged. Leaving it out would show the wrong events.');
  }
  return {
    field: raw.field,
    op: raw.op,
    value: raw.value,
    not: raw.not === true || undefined,
    variableOf: textOf(raw.variableOf) || undefined,
  };
}

function readMeasure(raw: any): Measure {
  const measure = raw?.measure || 'count';
  if (typeof measure !== 'string' || !(measures.includes(measure) || isPercentile(measure))) {
    throw new Error(`The measure must be one of ${measures.join(', ')} or another percentile, and not “${measure}”.`);
  }
  return {measure, of: textOf(raw?.of)};
}

/** A heat map stands alone. */
export const measuresOf = (search: Search): Measure[] => [
  {measure: search.measure, of: search.of},
  ...(search.measure === 'heatmap' ? [] : (search.also ?? [])),
];

export const groupingsOf = ({by, then_by}: Search) => (by ? [by, ...(then_by ?? [])] : []);

/** withParts gives a search other measures and groupings. */
export function withParts(search: Search, [first, ...also]: Measure[], groupings: string[]): Search {
  const [by = '', ...then_by] = new Set(groupings.filter(Boolean));
  return {...search, ...first, also: also.length > 0 ? also : undefined, by, then_by: then_by.length > 0 ? then_by : undefined};
}

/** readSearch checks a search that came from a link or a dashboard. */
export function readSearch(raw: any): Search {
  const all = [raw, ...listOf(raw?.also)].map(readMeasure);
  const groupings = [raw?.by, ...listOf(raw?.then_by)].map(textOf);
  if (all.length > maxMeasures || groupings.length > maxGroupings || all.slice(1).some(({measure}) => measure === 'heatmap')) {
    throw new Error(`A search may have ${maxMeasures} measures, or else a heat map, and ${maxGroupings} groupings.`);
  }
  const search: Search = {
    dataset: textOf(raw?.dataset),
    words: textOf(raw?.words),
    where: textOf(raw?.where),
    filters: [raw?.filters ?? []].flat().map(readFilter),
    ...all[0],
    by: '',
    columns: listOf(raw?.columns).map(textOf),
    unknown_fields: raw?.unknown_fields === 'null' ? 'null' : undefined,
  };
  return withParts(search, all, groupings);
}

/** withFilters adds filters. One that the search has already, or has the opposite of, takes that one's place. */
export function withFilters(search: Search, added: Filter[]): Search {
  const isReplaced = (old: Filter) => added.some((f) => f.field === old.field && f.op === old.op && isSame(f.value, old.value));
  return {...search, filters: [...search.filters.filter((old) => !isReplaced(old)), ...added]};
}

function filterOf(term: Term): Filter | undefined {
  if (term.kind !== 'not') return term.kind === 'filter' ? term.filter : undefined;
  const filter = filterOf(term.term);
  return filter && {...filter, not: !filter.not || undefined};
}

/** withTyped takes what the search box holds. A comparison that all events must meet, such as status>=500, becomes a filter. */
export function withTyped(search: Search, typed: string, fields: Field[]): Search {
  const asTyped = {...search, words: typed.trim()};
  try {
    const {clauses} = readWords(typed, fields);
    const filters = clauses.flatMap(({term}) => filterOf(term) ?? []);
    const others = clauses.filter(({term}) => !filterOf(term));
    const words = others.map((clause) => clause.typed).join(' ');
    // Terms that become neighbours may read as one.
    const meansTheSame = toJSON(readWords(words, fields).clauses) === toJSON(others);
    return filters.length > 0 && meansTheSame ? withFilters({...search, words}, filters) : asTyped;
  } catch {
    return asTyped; // useChecked says what is wrong with it, and no earlier answer stays on the screen.
  }
}

export function describeFilter({field, op, value, not}: Filter): string {
  if (op === ':') return `${field} ${not ? '≠' : '='} ${value}`;
  if (op === '=') return `${field} ${not ? '≠' : '='} ${label(value)}`;
  return `${not ? 'not ' : ''}${field} ${op} ${label(value)}`;
}

export function describeMeasure({measure, of}: Measure): string {
  if (measure === 'count') return 'Events';
  if (measure === 'ratio') return `Share with ${of}`;
  return `${measure === 'heatmap' ? 'Heat map' : measure} of ${of}`;
}

/** describeEvents says which events a search is over. */
export function describeEvents({dataset, filters, words, where}: Search): string {
  return [dataset, ...filters.map(describeFilter), words, where].filter(Boolean).join(' · ');
}
