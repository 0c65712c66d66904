// The document that the page saves as a dashboard. docs/page.md describes it.
import {call} from './api';
import {loadRevised, saveOver, type Revised} from './saved';
import {describeMeasure, groupingsOf, listOf, measuresOf, readSearch, textOf, withParts, type Search} from './search';
import {messageOf, toJSON} from './values';
import type {Variable} from './variables';

export const searchKinds = ['chart', 'number', 'top', 'events'] as const;
export const sqlKinds = ['sql', 'table'] as const;

export type SearchKind = (typeof searchKinds)[number];

export type Content = {kind: SearchKind; search: Search} | {kind: (typeof sqlKinds)[number]; sql: string};

/** A panel that can't be read harms no other, and is saved again as it was. */
interface Unreadable {
  kind: 'unreadable';
  error: string;
}

/** raw is the panel as it was read, whose other keys are saved again. */
export type Panel = {title: string; width: number; raw?: {search?: object}} & (Content | Unreadable);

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

function readPanel(raw: any): Panel {
  const common = {title: textOf(raw?.title), width: [3, 4, 6, 8, 12].includes(raw?.width) ? raw.width : 6, raw};
  if (sqlKinds.includes(raw?.kind)) return {...common, kind: raw.kind, sql: textOf(raw.sql)};
  try {
    if (!searchKinds.includes(raw?.kind)) throw new Error(`Its kind must be one of ${[...searchKinds, ...sqlKinds].join(', ')}.`);
    return {...common, kind: raw.kind, search: readSearch(raw.search)};
  } catch (error) {
    return {
      ...common,
      kind: 'unreadable',
      error: `The panel ${common.title && `“${common.title}” `}can’t be read. ${messageOf(error)}`,
    };
  }
}

/** documentOf is the reverse of readDashboard. */
export function documentOf(dashboard: Dashboard) {
  const written = ({raw, ...panel}: Panel) =>
    panel.kind === 'unreadable'
      ? Object.assign({}, raw, {title: panel.title, width: panel.width})
      : {...raw, sql: undefined, ...panel, search: 'search' in panel ? {...raw?.search, ...panel.search} : undefined};
  return {...dashboard, panels: dashboard.panels.map(written)};
}

/** readDashboard checks a document, since the API keeps any JSON object. */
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
  const {content, revision} = await loadRevised('dashboard', name, signal);
  return {content: readDashboard(content), revision};
}

export async function saveDashboard(name: string, {content, revision}: Revised<Dashboard>) {
  await saveOver('dashboard', name, {content: documentOf(readDashboard(documentOf(content))), revision});
}
