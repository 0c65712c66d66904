import {useState} from 'preact/hooks';
import {Dialog, Input, Labelled, Select} from '../components/controls';
import {
  emptyDashboard,
  listDashboards,
  loadDashboard,
  markOf,
  promKinds,
  saveDashboard,
  searchKinds,
  shownBy,
  sqlKinds,
  titleOf,
  type Content,
  type Panel,
} from '../dashboard';
import {useLoad} from '../hooks';
import {go, rangeChanges, rangeOf, searchOf, type Link} from '../link';
import type {PromQuery} from '../promql';
import {changedByOthers, noRevision, unlessMissing} from '../saved';
import type {Search} from '../search';
import {choiceChanges, follows} from '../variables';

type Source = Search | PromQuery | string;

const kindNames: Record<string, string> = {sql: 'chart, if it has that shape', promql: 'chart', promql_table: 'table'};

/** contentsOf lists the ways in which a search, a query in PromQL or a statement can be shown. */
function contentsOf(source: Source): Content[] {
  if (typeof source === 'string') return sqlKinds.map((kind) => ({kind, sql: source}));
  if ('promql' in source) return promKinds.map((kind) => ({kind, ...source}));
  const kinds = searchKinds.filter((kind) => kind !== 'top' || shownBy('chart', source).by);
  return kinds.map((kind) => ({kind, search: shownBy(kind, source)}));
}

/** An Opened is the panel that the user came from. Its mark changes whenever someone changes the panel. */
interface Opened {
  mark: string | null;
  title: string | null;
}

/** placeFor finds the panel that the user agrees to replace: the one that was opened, or else the one of that title. Otherwise it gives -1. */
function placeFor(panels: Panel[], title: string, opened?: Opened): number {
  const unchanged = panels.findIndex((panel) => markOf(panel) === opened?.mark);
  const titled = (title: string | null) => panels.flatMap((panel, i) => (panel.title === title ? [i] : []));
  if (opened && unchanged < 0) {
    const [theirs, ...others] = titled(opened.title);
    const isFound = theirs !== undefined && others.length === 0;
    const question = isFound ? `Replace their version of the panel “${opened.title}”?` : 'Add this panel beside theirs?';
    if (!confirm(`${changedByOthers('dashboard')} ${question}`)) throw new Error('Not saved: the dashboard has changed.');
    return isFound ? theirs : -1;
  }
  const agrees = (place: number) => confirm(`Replace the panel “${panels[place].title}”?`);
  if (unchanged >= 0 && agrees(unchanged)) return unchanged;
  const namesakes = titled(title);
  if (namesakes.length === 0) return -1;
  if (namesakes.length === 1 && namesakes[0] !== unchanged && agrees(namesakes[0])) return namesakes[0];
  throw new Error('Choose another title.');
}

export function AddToDashboard({link, source, onClose}: {link: Link; source: Source; onClose(): void}) {
  const existing = useLoad([], listDashboards);
  const [name, setName] = useState(link.get('dashboard') ?? '');
  const [kind, setKind] = useState(link.get('kind'));
  const contents = contentsOf(source);
  const content = contents.find((other) => other.kind === kind) ?? contents[0];
  // A title that the page made up follows what is shown.
  const madeUp = 'search' in content ? titleOf(content.kind, content.search) : '';
  const [ownTitle, setOwnTitle] = useState(link.has('made_up') ? null : link.get('panel'));
  const title = ownTitle ?? madeUp;

  const save = async () => {
    const opened =
      link.has('mark') && name === link.get('dashboard') ? {mark: link.get('mark'), title: link.get('panel')} : undefined;
    const found = await loadDashboard(name).catch(unlessMissing);
    if (
      opened &&
      !found &&
      !confirm('Someone has deleted this dashboard since you opened it. Create it again, with only this panel?')
    ) {
      throw new Error('Not saved: the dashboard has been deleted.');
    }
    const {content: dashboard, revision} = found ?? {content: emptyDashboard, revision: noRevision};
    // Under a new title of the user's own it is a new panel, unless they take the title of another.
    const isRenamed = ownTitle !== null && title !== opened?.title;
    const same = placeFor(dashboard.panels, title, found && !isRenamed ? opened : undefined);
    const panel: Panel = {title, width: dashboard.panels[same]?.width ?? 6, ...content};
    // A choice goes back to its variable. On a dashboard without that variable it stays a filter, or the figures would change.
    if ('search' in panel) {
      panel.search = {...panel.search, filters: panel.search.filters.filter((filter) => !follows(filter, dashboard.variables))};
    }
    const panels = same < 0 ? [...dashboard.panels, panel] : dashboard.panels.with(same, panel);
    await saveDashboard(name, {content: {...dashboard, panels}, revision});
    const choices = searchOf(link).filters.filter((filter) => follows(filter, dashboard.variables));
    go({view: 'dashboards', dashboard: name, ...rangeChanges(rangeOf(link)), ...choiceChanges(choices)});
  };
  return (
    <Dialog title="Add to a dashboard" action="Save" onSubmit={save} onClose={onClose}>
      <Labelled text="Dashboard, new or existing">
        <Input name="dashboard" list="dashboard-names" value={name} onInput={setName} required />
      </Labelled>
      <datalist id="dashboard-names">
        {existing.value?.map(({name}) => (
          <option value={name} />
        ))}
      </datalist>
      <Labelled text="Show as">
        <Select
          name="kind"
          value={content.kind}
          options={contents.map(({kind}): [string, string] => [kind, kindNames[kind] ?? kind])}
          onChange={setKind}
        />
      </Labelled>
      <Labelled text="Title">
        <Input name="title" value={title} onInput={setOwnTitle} required />
      </Labelled>
    </Dialog>
  );
}
