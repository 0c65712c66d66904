// A search says which events to look at, and what to measure. Links, panels and new rules all hold one.
import type {Field} from './api';
import {isValue, label, tryParseJSON, type Value} from './values';

/** "=" matches a value of one type. ":" matches text as any type that it reads as, so 200 as well as "200". */
const operators = ['=', ':', '>', '>=', '<', '<='] as const;

export interface Filter {
  field: string;
  op: (typeof operators)[number];
  value: Value;
  /** Keeps all the events that the filter would leave out, also those that lack the field. */
  not?: boolean;
}

export const measures = ['count', 'avg', 'p50', 'p90', 'p99', 'min', 'max', 'sum', 'distinct', 'heatmap'] as const;

export interface Search {
  dataset: string;
  /** Terms for SQL's search(). One after a minus must not be found. */
  words: string;
  /** A condition in SQL. */
  where: string;
  filters: Filter[];
  measure: (typeof measures)[number];
  /** The field that is measured. */
  of: string;
  /** The field that splits a chart into series. */
  by: string;
  /** The columns of the list of events. */
  columns: string[];
}

export const textOf = (value: unknown) => (typeof value === 'string' ? value : '');
export const listOf = (value: unknown): any[] => (Array.isArray(value) ? value : []);

function readFilter(raw: any): Filter {
  if (typeof raw?.field !== 'string' || !operators.includes(raw.op) || !isValue(raw.value)) {
    throw new Error('A filter is damaged. Leaving it out would show the wrong events.');
  }
  return {field: raw.field, op: raw.op, value: raw.value, not: raw.not === true || undefined};
}

/** readSearch checks a search that came from a link or a dashboard. */
export function readSearch(raw: any): Search {
  const measure = raw?.measure || 'count';
  if (!measures.includes(measure)) throw new Error(`The measure must be one of ${measures.join(', ')}.`);
  return {
    dataset: textOf(raw?.dataset),
    words: textOf(raw?.words),
    where: textOf(raw?.where),
    filters: [raw?.filters ?? []].flat().map(readFilter),
    measure,
    of: textOf(raw?.of),
    by: textOf(raw?.by),
    columns: listOf(raw?.columns).map(textOf),
  };
}

/** withFilters adds filters. One that the search has already, or has the opposite of, takes that one's place. */
export function withFilters(search: Search, added: Filter[]): Search {
  const isReplaced = (old: Filter) => added.some((f) => f.field === old.field && f.op === old.op && f.value === old.value);
  return {...search, filters: [...search.filters.filter((old) => !isReplaced(old)), ...added]};
}

/** withTyped reads the search box. A term like status>=500 or -region:eu becomes a filter if its field is known. */
export function withTyped(search: Search, typed: string, fields: Field[]): Search {
  const words: string[] = [];
  const filters: Filter[] = [];
  const terms = /(-?)([^\s":=!<>]+)(?::?\s*(>=|<=|!=|=|>|<)\s*|:)("[^"]*"|[^\s"]+)|"[^"]*"?|\S+/g;
  for (const [term, minus, field, operator = ':', operand] of typed.matchAll(terms)) {
    if (!fields.some((known) => known.name === field)) {
      words.push(term);
      continue;
    }
    const text = operand.replace(/^"(.*)"$/s, '$1');
    const not = (minus === '-') !== (operator === '!=') || undefined;
    if ([':', '=', '!='].includes(operator)) {
      filters.push({field, op: ':', value: text, not});
    } else {
      const parsed = tryParseJSON(operand);
      filters.push({field, op: operator as Filter['op'], value: isValue(parsed) ? parsed : text, not});
    }
  }
  return withFilters({...search, words: words.join(' ')}, filters);
}

export function splitWords(words: string): {wanted: string[]; unwanted: string[]} {
  const terms: string[] = words.match(/-?"[^"]*"|\S+/g) ?? [];
  const isUnwanted = (term: string) => /^-[^-]/.test(term);
  return {wanted: terms.filter((term) => !isUnwanted(term)), unwanted: terms.filter(isUnwanted).map((term) => term.slice(1))};
}

/** seemingFilter finds a term among the words that was probably meant as a filter. */
export function seemingFilter(words: string): string | undefined {
  return /(?:^|\s)(-?[a-z_][\w.]*(?::(?!\/)|\s*[!<>=]+\s*)\S+)/i.exec(words.replace(/"[^"]*"/g, '"…"'))?.[1];
}

export function describeFilter({field, op, value, not}: Filter): string {
  if (op === ':') return `${field} ${not ? '≠' : '='} ${value}`;
  if (op === '=') return `${field} ${not ? '≠' : '='} ${label(value)}`;
  return `${not ? 'not ' : ''}${field} ${op} ${label(value)}`;
}

export function describeMeasure({measure, of}: Search): string {
  if (measure === 'count') return 'Events';
  return `${measure === 'heatmap' ? 'Heat map' : measure} of ${of}`;
}
