// Alert rules, as docs/alerts.md describes them.
import {call, now, pathOf} from './api';
import {linkWith, rangeChanges, searchChanges, searchOf, type Changes} from './link';
import {readSearch, withFilters, type Search} from './search';
import {intervalSQL, measureSQL, name, sourceSQL} from './sql';
import {floorTo, minute, second} from './time';
import type {Value} from './values';

export type Labels = Record<string, string>;

export interface Target {
  type: string;
  url: string;
}

export interface Rule {
  name: string;
  sql: string;
  every: string;
  for: string;
  unknown_fields?: string;
  erase_labels?: boolean;
  labels: Labels;
  annotations: Labels;
  notify: Target[];
}

export interface RuleStatus extends Rule {
  state: 'ok' | 'pending' | 'firing' | 'unknown';
  error?: string;
  evaluated_at?: string;
  positions?: Record<string, number>;
  alerts: {labels: Labels; values: Record<string, Value>; state: string; since: string}[];
  /** alerts_omitted counts the alerts that a list of rules had no room for. */
  alerts_omitted?: number;
  warnings?: string[];
  undelivered?: (Target & {changes: number; error?: string})[];
}

export interface RuleChange {
  seq: number;
  state: string;
  labels: Labels;
  values?: Record<string, Value>;
  now: string;
  positions?: Record<string, number>;
  error?: string;
  reason?: string;
  erased?: boolean;
}

export async function saveRule(rule: Rule) {
  const {sql, every, unknown_fields, erase_labels, labels, annotations, notify} = rule;
  await call(pathOf('alerts', rule.name), {
    method: 'PUT',
    body: {sql, every, for: rule.for, unknown_fields, erase_labels, labels, annotations, notify},
  });
}

/** A Condition turns a search into a rule: its measure over the last windowMs is compared with a threshold. */
export interface Condition {
  windowMs: number;
  comparison: string;
  threshold: number;
}

export function ruleSQL(search: Search, {windowMs, comparison, threshold}: Condition): string {
  const measure = measureSQL(search);
  const source = sourceSQL(search, `time > now() - ${intervalSQL(windowMs)}`);
  const [key, grouping] = search.by ? [`${name(search.by)}, `, 'GROUP BY 1 '] : ['', ''];
  return `SELECT ${key}${measure} AS value\n${source}\n${grouping}HAVING ${measure} ${comparison} ${threshold}`;
}

/** The annotation "explore" holds the fragment of a link to the events behind a rule. */
export const exploreAnnotation = (search: Search): Labels => ({explore: String(linkWith(searchChanges(search)))});

/** searchBehind falls back on all the events of the first dataset that the rule seems to read. */
export function searchBehind(rule: Rule, datasets: string[]): Search | undefined {
  if (rule.annotations.explore) return searchOf(new URLSearchParams(rule.annotations.explore));
  const named = [...rule.sql.matchAll(/\bfrom\s+(?:"([^"]+)"|(\w+))/gi)].map(([, quoted, bare]) => quoted ?? bare.toLowerCase());
  const dataset = named.find((candidate) => datasets.includes(candidate));
  return dataset ? readSearch({dataset}) : undefined;
}

/** investigation is the link to an alert's events around a time. Its labels become filters where they are fields. */
export function investigation(search: Search, fields: string[], labels: Labels, time: number): Changes {
  const filters = Object.entries(labels)
    .filter(([field]) => fields.includes(field))
    .map(([field, value]) => ({field, op: ':' as const, value}));
  const range = {from: floorTo(time - 12 * minute, minute), to: floorTo(Math.min(time + 3 * minute, now()), second)};
  return {...searchChanges(withFilters(search, filters)), ...rangeChanges(range)};
}
