// The document that the page saves as a dashboard. docs/page.md describes it.
import {call, find, pathOf} from './api';
import {listOf, readSearch, textOf, type Search} from './search';

export const searchKinds = ['chart', 'number', 'top', 'events'] as const;

export type Panel = {title: string; width: number} & (
  {kind: (typeof searchKinds)[number]; search: Search} | {kind: 'sql'; sql: string}
);

/** A Variable lets the viewer choose a field's value for all the panels over a dataset. */
export interface Variable {
  dataset: string;
  field: string;
}

export interface Dashboard {
  version: 1;
  variables: Variable[];
  panels: Panel[];
}

export const emptyDashboard: Dashboard = {version: 1, variables: [], panels: []};

const maxPanels = 60;
const maxVariables = 12;

function readPanel(raw: any): Panel {
  const common = {title: textOf(raw?.title), width: [3, 4, 6, 8, 12].includes(raw?.width) ? raw.width : 6};
  if (raw?.kind === 'sql') return {...common, kind: 'sql', sql: textOf(raw.sql)};
  if (!searchKinds.includes(raw?.kind)) throw new Error(`A panel’s kind must be sql or one of ${searchKinds.join(', ')}.`);
  return {...common, kind: raw.kind, search: readSearch(raw.search)};
}

/** readDashboard checks a document, since the API keeps any JSON object. */
export function readDashboard(raw: any): Dashboard {
  if (raw?.version !== 1 || !Array.isArray(raw.panels))
    throw new Error('This is not a dashboard: it needs "version": 1 and "panels".');
  const variables = listOf(raw.variables).map((v) => ({dataset: textOf(v?.dataset), field: textOf(v?.field)}));
  if (raw.panels.length > maxPanels || variables.length > maxVariables) {
    throw new Error(`A dashboard may have ${maxPanels} panels and ${maxVariables} variables.`);
  }
  return {version: 1, variables, panels: raw.panels.map(readPanel)};
}

export async function listDashboards(signal?: AbortSignal) {
  return (await call<{dashboards: {name: string; updated: string}[]}>('dashboards', {signal})).dashboards;
}

export async function loadDashboard(name: string, signal?: AbortSignal): Promise<Dashboard | undefined> {
  const raw = await find(pathOf('dashboards', name), signal);
  return raw === undefined ? undefined : readDashboard(raw);
}

export async function saveDashboard(name: string, dashboard: Dashboard) {
  await call(pathOf('dashboards', name), {method: 'PUT', body: readDashboard(dashboard)});
}
