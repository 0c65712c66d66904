// Queries in PromQL, through Prometheus's API.
import {call, now} from './api';
import {useLoad, type Clock, type Covered, type Loaded} from './hooks';
import type {Changes} from './link';
import type {Labels} from './rules';
import type {Filter} from './search';
import {formatDuration, iso, type Period} from './time';

export const defaultSamples = 'metrics';

/** A PromQuery without a dataset reads the default one. */
export interface PromQuery {
  promql: string;
  dataset?: string;
}

export const promChanges = ({promql, dataset}: PromQuery): Changes => ({
  view: 'metrics',
  promql,
  dataset: dataset === defaultSamples ? '' : dataset,
});

export interface PromSeries {
  labels: Labels;
  /** Times in milliseconds, each with its value as Prometheus writes it. */
  points: [number, string][];
}

type Point = [seconds: unknown, value: string];

interface Reply<T> {
  data: T;
  warnings?: string[];
  infos?: string[];
}

type Result =
  | {resultType: 'scalar' | 'string'; result: Point}
  | {resultType: 'vector' | 'matrix'; result: {metric: Labels; value?: Point; values?: Point[]}[]};

const headersFor = (dataset?: string) => (dataset ? {'Shardlog-Dataset': dataset} : undefined);

async function ask(path: string, {promql, dataset}: PromQuery, when: Record<string, string>, signal: AbortSignal) {
  const form = new URLSearchParams({query: promql, ...when});
  const reply = await call<Reply<Result>>(path, {api: 'api/v1', method: 'POST', form, headers: headersFor(dataset), signal});
  const {data} = reply;
  const elements =
    data.resultType === 'vector' || data.resultType === 'matrix' ? data.result : [{metric: {}, values: [data.result as Point]}];
  const series = elements.map((element): PromSeries => ({
    labels: element.metric,
    points: (element.values ?? ('value' in element && element.value ? [element.value] : [])).map(([seconds, value]) => [
      Math.round(1000 * Number(String(seconds))),
      value,
    ]),
  }));
  return {series, warnings: [...(reply.warnings ?? []), ...(reply.infos ?? [])]};
}

export const askAt = (query: PromQuery, time: number, signal: AbortSignal) => ask('query', query, {time: iso(time)}, signal);

/** askOver evaluates at each of some times, which are evenly spaced. */
export function askOver(query: PromQuery, times: number[], stepMs: number, signal: AbortSignal) {
  return ask('query_range', query, {start: iso(times[0]), end: iso(times.at(-1)!), step: `${stepMs}ms`}, signal);
}

export async function listMetrics(dataset: string, {from, to}: Period, signal: AbortSignal): Promise<string[]> {
  const path = `label/__name__/values?${new URLSearchParams({start: iso(from), end: iso(to)})}`;
  return (await call<Reply<string[]>>(path, {api: 'api/v1', headers: headersFor(dataset), signal})).data;
}

/** useSeries is useAnswers for PromQL, whose answers are never partial. */
export function useSeries<T extends {warnings: string[]}>(
  inputs: unknown,
  {period, range, tick}: Clock,
  load: (period: Period, signal: AbortSignal) => Promise<T>,
): Loaded<Covered<T>> {
  const loadCovered = async (signal: AbortSignal) => {
    const [askedAt, began] = [iso(Math.floor(now())), performance.now()];
    const data = await load(period, signal);
    const whole = {partial: false, weighted: false, missingShards: [], expiredBefore: -Infinity};
    return {data, coverage: {...whole, period, warnings: data.warnings, now: askedAt, elapsedMs: performance.now() - began}};
  };
  return useLoad([inputs, range], loadCovered, tick);
}

const isPlain = (name: string) => /^[a-z_]\w*$/i.test(name);

const matcher = (name: string, value: string) => `${isPlain(name) ? name : JSON.stringify(name)}=${JSON.stringify(value)}`;

export const selectorOf = (metric: string) => (/^[a-z_:][\w:]*$/i.test(metric) ? metric : `{${JSON.stringify(metric)}}`);

/** nameOf writes a series as PromQL selects it. */
export function nameOf({__name__: metric = '', ...labels}: Labels): string {
  const matchers = Object.entries(labels).map(([name, value]) => matcher(name, value));
  return matchers.length > 0 || !metric ? `${metric}{${matchers.join(', ')}}` : metric;
}

/** expandPromQL replaces $step, $range and $variables, but not within strings and comments. */
export function expandPromQL({promql, dataset}: PromQuery, period: Period, variables: Filter[]) {
  let applied: Filter[] = [];
  const expanded = promql.replace(/"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])*'|`[^`]*`|#.*|\$\w+/g, (token) => {
    if (token === '$step') return formatDuration(period.step);
    if (token === '$range') return formatDuration(period.to - period.from);
    if (token !== '$variables') return token;
    applied = variables.filter((variable) => variable.variableOf === (dataset || defaultSamples));
    return applied.map(({field, value}) => matcher(field, String(value ?? ''))).join(', ');
  });
  return {query: {promql: expanded, dataset}, applied};
}
