// Alert rules, as docs/reference/alerts.md describes them.
import {APIError, call} from './api';
import {saveOver, storedRule, type Revised} from './saved';
import {groupingsOf, type Search} from './search';
import {intervalSQL, measureSQL, name, placesOf, sourceSQL} from './sql';
import type {Value} from './values';

export type Labels = Record<string, string>;

export interface Target {
  type: string;
  url?: string;
  routing_key?: string;
}

export const targetTypes = ['webhook', 'alertmanager', 'slack', 'pagerduty'];

export interface Rule {
  name: string;
  /** A rule has either sql or promql. */
  sql?: string;
  promql?: string;
  dataset?: string;
  query_offset?: string;
  every: string;
  for: string;
  keep_firing_for?: string;
  limit?: number;
  unknown_fields?: string;
  erase_labels?: boolean;
  weighted?: boolean;
  paused?: boolean;
  labels: Labels;
  annotations: Labels;
  notify: Target[];
}

export interface RuleStatus extends Rule {
  state: 'ok' | 'pending' | 'firing' | 'unknown' | 'paused';
  error?: string;
  evaluated_at?: string;
  positions?: Record<string, number>;
  alerts: {labels: Labels; values: Record<string, Value>; state: string; since: string; silenced?: boolean}[];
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
  silenced?: boolean;
}

function definitionOf(rule: Rule) {
  const {sql, every, unknown_fields, erase_labels, weighted, paused, labels, annotations, notify} = rule;
  const {promql, dataset, query_offset, keep_firing_for, limit} = rule;
  const asked = {sql, promql, dataset, query_offset, unknown_fields, weighted, limit};
  return {...asked, every, for: rule.for, keep_firing_for, erase_labels, paused, labels, annotations, notify};
}

/** namesOf lists what a silence's alertname may be, to match a rule. */
export const namesOf = ({name, labels}: Rule) =>
  labels.shardlog_rule === name && labels.alertname ? [name, labels.alertname] : [name];

export const saveRule = ({content, revision}: Revised<Rule>) =>
  saveOver(storedRule(content.name), {content: definitionOf(content), revision});

async function warningsOf(rule: Rule): Promise<string[]> {
  const path = `${storedRule(rule.name).path}?dry_run=true`;
  try {
    return (await call<{warnings?: string[]}>(path, {method: 'PUT', body: definitionOf(rule)})).warnings ?? [];
  } catch (error) {
    // The save itself reports a refusal, and can tell whether its cause is another user's change.
    if (error instanceof APIError && error.status < 429) return [];
    throw error;
  }
}

/**
 * saveAfterWarnings first shows what the cluster has to say of a rule, such as that a silence would quiet it at once.
 * Of an edit, it shows only what did not hold before.
 */
export async function saveAfterWarnings(revised: Revised<Rule>, before?: Rule) {
  const all = await warningsOf(revised.content);
  const old = before && all.length > 0 ? await warningsOf(before) : [];
  const warnings = all.filter((warning) => !old.includes(warning));
  if (warnings.length > 0 && !confirm([...warnings, 'Save the rule anyway?'].join('\n\n')))
    throw new Error(`Not saved: ${warnings.join('; ')}`);
  await saveRule(revised);
}

/** A Condition turns a search into a rule: its first measure over the last windowMs is compared with a threshold. */
export interface Condition {
  windowMs: number;
  comparison: string;
  threshold: number;
}

export function ruleSQL(search: Search, {windowMs, comparison, threshold}: Condition): string {
  const measure = measureSQL(search);
  const source = sourceSQL(search, `time > now() - ${intervalSQL(windowMs)}`);
  const keys = groupingsOf(search).map(name);
  const [key, grouping] = search.by ? [`${keys.join(', ')}, `, `GROUP BY ${placesOf(keys)} `] : ['', ''];
  return `SELECT ${key}${measure} AS value\n${source}\n${grouping}HAVING ${measure} ${comparison} ${threshold}`;
}
