// The document that the page saves as a dashboard. docs/reference/page.md describes it.
import {call} from './api';
import {describeUnknown, sift} from './keys';
import type {PromQuery} from './promql';
import {loadRevised, saveOver, storedDashboard, type Revised} from './saved';
import {describeMeasure, groupingsOf, listOf, measuresOf, readSearch, textOf, withParts, type Search} from './search';
import {messageOf, toJSON} from './values';
import type {Variable} from './variables';

export const searchKinds = ['chart', 'number', 'top', 'events'] as const;
export const sqlKinds = ['sql', 'table'] as const;
export const promKinds = ['promql', 'promql_table'] as const;

export type SearchKind = (typeof searchKinds)[number];

export type Content =
  | {kind: SearchKind; search: Search}
  | {kind: (typeof sqlKinds)[number]; sql: string}
  | ({kind: (typeof promKinds)[number]} & PromQuery);

/** A panel that can't be read harms no other, and is saved again as it was. */
interface Unreadable {
  kind: 'unreadable';
  error: string;
}

/** raw is the panel as it was read. A panel with unknown keys shows no figure unasked, since one of them may be a misspelt filter. */
export type Panel = {title: string; width: number; raw?: object; unknownKeys?: string[]} & (Content | Unreadable);

/** shownBy leaves out of a search what a kind of panel can't show. */
export function shownBy(kind: SearchKind, search: Search): Search {
  const isHeatMap = search.measure === 'heatmap';
  const isCount = kind === 'events' || (isHeatMap && kind !== 'chart');
  const isSplit = kind === 'top' || (kind === 'chart' && !isHeatMap);
  return withParts(search, isCount ? [{measure: 'count', of: ''}] : measuresOf(search), isSplit ? groupingsOf(search) : []);
}

export function titleOf(kind: SearchKind, search: Search): string {
  const shown = shownBy(kind, search);
  return kind === 'events'
    ? 'Latest events'
    : measuresOf(shown).map(describeMeasure).join(', ') + (shown.by && ` by ${groupingsOf(shown).join(', ')}`);
}

/** markOf tells a panel from others of the same title, in a link. */
export const markOf = (panel: Panel) =>
  ([...toJSON(panel.raw)].reduce((sum, c) => (Math.imul(sum, 31) + c.charCodeAt(0)) | 0, 0) >>> 0).toString(36);

export interface Dashboard {
  version: 1;
  variables: Variable[];
  panels: Panel[];
}

export const emptyDashboard: Dashboard = {version: 1, variables: [], panels: []};

const maxPanels = 60;
const maxVariables = 12;

function readContent(raw: any): Content {
  const isSQL = sqlKinds.includes(raw?.kind);
  const isPromQL = promKinds.includes(raw?.kind);
  if (!isSQL && !isPromQL && !searchKinds.includes(raw?.kind))
    throw new Error(`Its kind must be one of ${[...searchKinds, ...sqlKinds, ...promKinds].join(', ')}.`);
  const own = isSQL ? ['sql'] : isPromQL ? ['promql', 'dataset'] : ['search'];
  const misplaced = ['search', 'sql', 'promql', 'dataset'].find((key) => raw[key] && !own.includes(key));
  if (misplaced) throw new Error(`A panel of the kind “${raw.kind}” can’t have “${misplaced}”.`);
  if (isPromQL) return {kind: raw.kind, promql: textOf(raw.promql), dataset: textOf(raw.dataset) || undefined};
  return isSQL ? {kind: raw.kind, sql: textOf(raw.sql)} : {kind: raw.kind, search: readSearch(raw.search)};
}

function readPanel(raw: any): Panel {
  const {unknown, mistyped} = sift(raw, 'panel');
  const width = [3, 4, 6, 8, 12].includes(raw?.width) ? raw.width : 6;
  const common = {title: textOf(raw?.title), width, raw, unknownKeys: unknown.length > 0 ? unknown : undefined};
  try {
    if (mistyped.length > 0) throw new Error(mistyped[0]);
    return {...common, ...readContent(raw)};
  } catch (error) {
    return {...common, kind: 'unreadable', error: `${nameOf(common)} can’t be read. ${messageOf(error)}`};
  }
}

const nameOf = ({title}: {title: string}) => (title ? `The panel “${title}”` : 'The panel');

/** A panel that was read is saved as it was, but for its title and width. Nothing is dropped from it unasked. */
function writePanel({raw, title, width, ...content}: Panel): object {
  return raw === undefined ? sift({title, width, ...content}, 'panel').known : Object.assign({}, raw, {title, width});
}

export const withoutUnknownKeys = (panel: Panel) => readPanel(sift(writePanel(panel), 'panel').known);

export const unknownKeysOfPanel = (panel: Panel) =>
  panel.unknownKeys && `${nameOf(panel)} has ${describeUnknown(panel.unknownKeys)}.`;

export function unknownKeysOfVariable(variable: Variable): string | undefined {
  const {unknown} = sift(variable, 'variable');
  return unknown.length > 0 ? `The variable “${variable.field}” has ${describeUnknown(unknown)}.` : undefined;
}

/** documentOf is the reverse of readDashboard. */
export const documentOf = (dashboard: Dashboard) => ({...dashboard, panels: dashboard.panels.map(writePanel)});

/** readDashboard checks a document, since the API checks only the keys of its panels and variables. */
export function readDashboard(raw: any): Dashboard {
  if (raw?.version !== 1 || !Array.isArray(raw.panels))
    throw new Error('This is not a dashboard: it needs "version": 1 and "panels".');
  const variables = listOf(raw.variables).map((v) => ({...v, dataset: textOf(v?.dataset), field: textOf(v?.field)}));
  if (raw.panels.length > maxPanels || variables.length > maxVariables) {
    throw new Error(`A dashboard may have ${maxPanels} panels and ${maxVariables} variables.`);
  }
  return {...raw, version: 1, variables, panels: raw.panels.map(readPanel)};
}

export async function listDashboards(signal?: AbortSignal) {
  return (await call<{dashboards: {name: string; updated: string}[]}>('dashboards', {signal})).dashboards;
}

export async function loadDashboard(name: string, signal?: AbortSignal): Promise<Revised<Dashboard>> {
  const {content, revision} = await loadRevised(storedDashboard(name), signal);
  return {content: readDashboard(content), revision};
}

export async function saveDashboard(name: string, {content, revision}: Revised<Dashboard>) {
  const document = documentOf(content);
  const {panels, variables} = readDashboard(document);
  const unknown = [...panels.map(unknownKeysOfPanel), ...variables.map(unknownKeysOfVariable)].find(Boolean);
  if (unknown) throw new Error(`Not saved. ${unknown} Correct or remove that first.`);
  await saveOver(storedDashboard(name), {content: document, revision});
}
