import {useRef, useState} from 'preact/hooks';
import {APIError} from '../api';
import {Await, Failure} from '../components/Answered';
import {Dialog, Input, Labelled, Select, Table} from '../components/controls';
import {isLive, RangePicker} from '../components/RangePicker';
import {
  documentOf,
  listDashboards,
  readDashboard,
  saveDashboard,
  unknownKeysOfVariable,
  withoutUnknownKeys,
  type Dashboard,
  type Panel,
} from '../dashboard';
import {checkNames} from '../fields';
import {useAction, useAnswers, useClock, useHasPassed, useLoad, useTick, type Clock} from '../hooks';
import {change, go, href, rangeOf, type Link} from '../link';
import {useMayEdit} from '../rights';
import {deleteSeen, loadRevised, noRevision, storedDashboard, type Revised} from '../saved';
import {readSearch} from '../search';
import {topSQL} from '../sql';
import {formatStamp} from '../time';
import {useUnsaved} from '../unsaved';
import {clip, label, messageOf, parseJSON, toJSON} from '../values';
import {chosenFilters, parameterOf, type Variable} from '../variables';
import {PanelView} from './PanelView';

export function Dashboards({link}: {link: Link}) {
  const name = link.get('dashboard');
  return name ? <OneDashboard key={name} name={name} link={link} /> : <DashboardList />;
}

const refreshMs = 5000;

function DashboardList() {
  const loaded = useLoad([], listDashboards, useTick(refreshMs));
  const mayEdit = useMayEdit();
  const [importing, setImporting] = useState(false);
  return (
    <main class="stack narrow">
      <div class="row spread">
        <h1>Dashboards</h1>
        {mayEdit && <button onClick={() => setImporting(true)}>Import</button>}
      </div>
      <section class="card">
        <Await loaded={loaded}>
          {(dashboards) =>
            dashboards.length === 0 ? (
              <p class="empty">There are none yet. Make a chart in Explore, and choose “Add to dashboard”.</p>
            ) : (
              <Table heads={['Name', 'Saved (UTC)']}>
                {dashboards.map(({name, updated}) => (
                  <tr>
                    <td>
                      <a href={href({view: 'dashboards', dashboard: name})}>{name}</a>
                    </td>
                    <td class="muted">{formatStamp(updated)}</td>
                  </tr>
                ))}
              </Table>
            )
          }
        </Await>
      </section>
      {importing && <ImportDialog onClose={() => setImporting(false)} />}
    </main>
  );
}

function parseImport(text: string): unknown {
  try {
    return parseJSON(text);
  } catch (error) {
    if (!(error instanceof SyntaxError)) throw error;
    const [, line, column] = /line (\d+) column (\d+)/.exec(error.message) ?? [];
    const place = line ? ` at line ${line}, column ${column}` : '';
    throw new Error(`This is not valid JSON${place}. Choose or paste the whole of a file that Export has saved.`);
  }
}

function ImportDialog({onClose}: {onClose(): void}) {
  const [name, setName] = useState('');
  const [text, setText] = useState('');
  const read = async (file?: File) => {
    if (!file) return;
    setName(name || file.name.replace(/\.json$/, ''));
    setText(await file.text());
  };
  const save = async () => {
    const dashboard = readDashboard(parseImport(text));
    const unreadable = dashboard.panels.find((panel) => panel.kind === 'unreadable');
    if (unreadable) throw new Error(unreadable.error);
    await saveDashboard(name, {content: dashboard, revision: noRevision});
    go({view: 'dashboards', dashboard: name});
  };
  return (
    <Dialog title="Import a dashboard" action="Save" isChanged={!!text} onSubmit={save} onClose={onClose}>
      <input type="file" accept=".json" aria-label="file" onChange={(e) => read(e.currentTarget.files?.[0])} />
      <textarea
        name="json"
        rows={10}
        placeholder="or paste its JSON"
        value={text}
        onInput={(e) => setText(e.currentTarget.value)}
        required
      />
      <Labelled text="Name">
        <Input name="name" value={name} onInput={setName} required />
      </Labelled>
    </Dialog>
  );
}

function download(name: string, dashboard: Dashboard) {
  const anchor = document.createElement('a');
  anchor.href = URL.createObjectURL(new Blob([`${toJSON(documentOf(dashboard), 2)}\n`], {type: 'application/json'}));
  anchor.download = `${name}.json`;
  anchor.click();
  URL.revokeObjectURL(anchor.href);
}

/** Read is a dashboard as it was last read. Any JSON object may be stored as one, so it may have only its text. */
interface Read {
  content?: Dashboard;
  text?: string;
  revision: string;
  problem?: string;
}

async function readStored(name: string, signal: AbortSignal): Promise<Read> {
  const {content, revision} = await loadRevised(storedDashboard(name), signal);
  try {
    return {content: readDashboard(content), revision};
  } catch (error) {
    return {text: toJSON(content, 2), revision, problem: messageOf(error)};
  }
}

function OneDashboard({name, link}: {name: string; link: Link}) {
  const clock = useClock(rangeOf(link), isLive(link), String(link));
  // In an outage the panels may still have answers, so they stay if only their layout can't be read again.
  const lastRead = useRef<Read>(undefined);
  const load = async (signal: AbortSignal): Promise<Read> => {
    try {
      return (lastRead.current = await readStored(name, signal));
    } catch (error) {
      if (error instanceof APIError && error.status === 404) lastRead.current = undefined;
      if (!lastRead.current?.content) throw error;
      return {...lastRead.current, problem: `This dashboard may have changed, and can’t be read again: ${messageOf(error)}`};
    }
  };
  const tick = useTick(refreshMs);
  const loaded = useLoad(name, load, {...tick, count: tick.count + clock.refreshes});
  const {content, text, revision = noRevision, problem} = loaded.value ?? {};
  const [draft, setDraft] = useState<Revised<Dashboard> & {original: Dashboard}>();
  const {error, busy, run} = useAction();
  const mayEdit = useMayEdit();
  useUnsaved((next) => {
    const stays = next.get('view') === 'dashboards' && next.get('dashboard') === name;
    return !stays && !!draft && draft.content !== draft.original;
  });
  const save = async () => {
    await saveDashboard(name, draft!);
    setDraft(undefined);
    loaded.reload();
  };
  const remove = async () => {
    if (!confirm(`Delete the dashboard “${name}”?`)) return;
    await deleteSeen(storedDashboard(name), draft?.revision ?? revision);
    setDraft(undefined);
    go({view: 'dashboards'});
  };
  // A draft stays on the screen whatever becomes of the stored dashboard.
  const shown = draft ? {...loaded, value: draft, error: undefined} : loaded;
  return (
    <main class="stack">
      <div class="row spread">
        <div class="row">
          <h1>{name}</h1>
          {draft ? (
            <>
              <button class="primary" disabled={busy} onClick={() => run(save)}>
                Save
              </button>
              <button onClick={() => setDraft(undefined)}>Discard</button>
            </>
          ) : (
            content &&
            !loaded.busy && (
              <>
                {mayEdit && (
                  <button class="quiet" onClick={() => setDraft({content, revision, original: content})}>
                    Edit
                  </button>
                )}
                <button class="quiet" onClick={() => download(name, content)}>
                  Export
                </button>
              </>
            )
          )}
          {mayEdit && (draft || text) && (
            <button class="danger" onClick={() => run(remove)}>
              Delete
            </button>
          )}
        </div>
        <RangePicker link={link} clock={clock} />
      </div>
      <Failure error={error} />
      <Failure error={problem} />
      <Await<Read> loaded={shown}>
        {({content, text = ''}) =>
          content ? (
            <Board dashboard={content} onEdit={draft && ((content) => setDraft({...draft, content}))} {...{link, clock}} />
          ) : (
            <pre class="card">{clip(text, 20_000)}</pre>
          )
        }
      </Await>
    </main>
  );
}

interface BoardProps {
  dashboard: Dashboard;
  link: Link;
  clock: Clock;
  /** Present while the dashboard is being edited. */
  onEdit?(dashboard: Dashboard): void;
}

function Board({dashboard, link, clock, onEdit}: BoardProps) {
  const {variables, panels} = dashboard;
  const [addingVariable, setAddingVariable] = useState(false);
  const setPanels = (panels: Panel[]) => onEdit?.({...dashboard, panels});
  return (
    <div class="stack">
      <div class="row">
        {[...Map.groupBy(variables, (variable) => variable.field)].map(([field, sharing]) => (
          <div class="row" key={field}>
            <VariablePicker {...{field, link, clock}} datasets={sharing.map((variable) => variable.dataset)} />
            {onEdit &&
              sharing.map((variable) => (
                <button onClick={() => onEdit({...dashboard, variables: variables.filter((other) => other !== variable)})}>
                  {variable.dataset} ×
                </button>
              ))}
          </div>
        ))}
        {onEdit && <button onClick={() => setAddingVariable(true)}>Add a variable</button>}
      </div>
      {variables
        .flatMap((variable) => unknownKeysOfVariable(variable) ?? [])
        .map((problem) => (
          <p class="notice warn unknown-keys" role="alert">
            {problem} The page ignores that.
          </p>
        ))}
      <div class="panels">
        {panels.map((panel, i) => (
          <section key={`${i} ${panel.title}`} class={`card panel width-${panel.width}`}>
            {onEdit && <PanelEditor panels={panels} index={i} onChange={setPanels} />}
            <PanelView {...{panel, link, clock}} chosen={chosenFilters(variables, link)} />
          </section>
        ))}
      </div>
      {addingVariable && (
        <VariableDialog
          dataset={panels.find((panel) => 'search' in panel)?.search.dataset ?? ''}
          onAdd={(variable) => onEdit?.({...dashboard, variables: [...variables, variable]})}
          onClose={() => setAddingVariable(false)}
        />
      )}
    </div>
  );
}

function VariableDialog({dataset, onAdd, onClose}: {dataset: string; onAdd(variable: Variable): void; onClose(): void}) {
  const [variable, setVariable] = useState({dataset, field: ''});
  const add = () => checkNames(readSearch({dataset: variable.dataset}), [variable.field]).then(() => onAdd(variable));
  return (
    <Dialog title="Add a variable" action="Add" onSubmit={add} onClose={onClose}>
      <Labelled text="Dataset">
        <Input name="dataset" value={variable.dataset} onInput={(dataset) => setVariable({...variable, dataset})} required />
      </Labelled>
      <Labelled text="Field">
        <Input name="field" value={variable.field} onInput={(field) => setVariable({...variable, field})} required />
      </Labelled>
    </Dialog>
  );
}

const maxChoices = 200;

function VariablePicker({field, datasets, link, clock}: {field: string; datasets: string[]; link: Link; clock: Clock}) {
  const searches = datasets.map((dataset) => readSearch({dataset, by: field}));
  const {
    value: found,
    error,
    dueAt,
    paused,
  } = useAnswers(searches, clock, (ask, period) =>
    Promise.all(searches.map((search) => ask(topSQL(search, period, maxChoices)))),
  );
  const isLate = useHasPassed(dueAt) && !paused;
  const values = found?.data.flatMap(({rows}) => rows.map(([value]) => value)) ?? [];
  const options = [...new Map(values.map((value) => [toJSON(value), label(value)]))].sort(([, a], [, b]) => a.localeCompare(b));
  const parameter = parameterOf(field);
  return (
    <label class="row variable" title={`It filters the panels over ${datasets.join(' and ')}`}>
      {field}
      <Select
        name={parameter}
        value={link.get(parameter) ?? ''}
        options={[['', 'All'], ...options]}
        onChange={(v) => change({[parameter]: v})}
      />
      {found?.data.some(({rows}) => rows.length === maxChoices) && <span>top {maxChoices}</span>}
      {isLate && !error && <span class="badge warn">{found ? 'choices are not current' : 'loading choices'}</span>}
      {(error || found?.coverage.partial) && (
        <span class="badge warn" title={error}>
          choices are missing{error && `: ${clip(error, 120)}`}
        </span>
      )}
    </label>
  );
}

function PanelEditor({panels, index, onChange}: {panels: Panel[]; index: number; onChange(panels: Panel[]): void}) {
  const panel = panels[index];
  const moveTo = (place: number) => onChange(panels.toSpliced(index, 1).toSpliced(place, 0, panel));
  const rename = () => onChange(panels.with(index, {...panel, title: prompt('Title', panel.title) ?? panel.title}));
  const widths: [string, string][] = [
    ['3', '¼'],
    ['4', '⅓'],
    ['6', '½'],
    ['8', '⅔'],
    ['12', 'full'],
  ];
  return (
    <div class="row panel-editor">
      <Select
        name="width"
        value={String(panel.width)}
        options={widths}
        onChange={(w) => onChange(panels.with(index, {...panel, width: +w}))}
      />
      <button title="Move earlier" disabled={index === 0} onClick={() => moveTo(index - 1)}>
        ←
      </button>
      <button title="Move later" disabled={index === panels.length - 1} onClick={() => moveTo(index + 1)}>
        →
      </button>
      <button onClick={rename}>Rename</button>
      {panel.unknownKeys && (
        <button onClick={() => onChange(panels.with(index, withoutUnknownKeys(panel)))}>Remove unknown keys</button>
      )}
      <button title="Remove" onClick={() => onChange(panels.toSpliced(index, 1))}>
        ×
      </button>
    </div>
  );
}
