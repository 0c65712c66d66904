import {useState} from 'preact/hooks';
import {call, find, pathOf} from '../api';
import {Await, Failure} from '../components/Answered';
import {Dialog, Input, Labelled, Select, Table, type OnFilter} from '../components/controls';
import {isLive, RangePicker} from '../components/RangePicker';
import {
  listDashboards,
  loadDashboard,
  readDashboard,
  saveDashboard,
  type Dashboard,
  type Panel,
  type Variable,
} from '../dashboard';
import {useAction, useAnswers, useClock, useLoad, type Clock} from '../hooks';
import {change, go, href, rangeChanges, rangeOf, searchChanges, setRange, type Link} from '../link';
import {Chart} from '../panels/Chart';
import {Events} from '../panels/Events';
import {TopValues, Total} from '../panels/figures';
import {HeatMap} from '../panels/HeatMap';
import {Statement} from '../panels/Statement';
import {readSearch, withFilters, type Filter} from '../search';
import {topSQL} from '../sql';
import {formatStamp} from '../time';
import {isValue, label, parseJSON, toJSON, tryParseJSON} from '../values';

export function Dashboards({link}: {link: Link}) {
  const name = link.get('dashboard');
  return name ? <OneDashboard key={name} name={name} link={link} /> : <DashboardList />;
}

function DashboardList() {
  const loaded = useLoad([], listDashboards);
  const [importing, setImporting] = useState(false);
  return (
    <main class="stack narrow">
      <div class="row spread">
        <h1>Dashboards</h1>
        <button onClick={() => setImporting(true)}>Import</button>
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

function ImportDialog({onClose}: {onClose(): void}) {
  const [name, setName] = useState('');
  const [text, setText] = useState('');
  const read = async (file?: File) => {
    if (!file) return;
    setName(name || file.name.replace(/\.json$/, ''));
    setText(await file.text());
  };
  const save = async () => {
    const dashboard = readDashboard(parseJSON(text));
    const existing = await find(pathOf('dashboards', name));
    if (existing && !confirm(`Replace the dashboard “${name}”?`)) throw new Error('Choose another name.');
    await saveDashboard(name, dashboard);
    go({view: 'dashboards', dashboard: name});
  };
  return (
    <Dialog title="Import a dashboard" action="Save" onSubmit={save} onClose={onClose}>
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
  anchor.href = URL.createObjectURL(new Blob([`${toJSON(dashboard, 2)}\n`], {type: 'application/json'}));
  anchor.download = `${name}.json`;
  anchor.click();
  URL.revokeObjectURL(anchor.href);
}

const parameterOf = ({field}: Variable) => `var.${field}`;

function chosenFilters(variables: Variable[], link: Link): Filter[] {
  return variables.flatMap((variable): Filter[] => {
    const text = link.get(parameterOf(variable));
    if (text === null) return [];
    const value = tryParseJSON(text);
    return [isValue(value) ? {field: variable.field, op: '=', value} : {field: variable.field, op: ':', value: text}];
  });
}

function OneDashboard({name, link}: {name: string; link: Link}) {
  const clock = useClock(rangeOf(link), isLive(link));
  const loaded = useLoad(name, async (signal) => {
    const dashboard = await loadDashboard(name, signal);
    if (!dashboard) throw new Error(`There is no dashboard “${name}”.`);
    return dashboard;
  });
  const [draft, setDraft] = useState<Dashboard>();
  const {error, busy, run} = useAction();
  const save = async () => {
    const isUnchanged = toJSON(await loadDashboard(name)) === toJSON(loaded.value);
    if (!isUnchanged && !confirm('Someone has changed this dashboard since you opened it. Replace their version?')) return;
    await saveDashboard(name, draft!);
    setDraft(undefined);
    loaded.reload();
  };
  const remove = async () => {
    if (!confirm(`Delete the dashboard “${name}”?`)) return;
    await call(pathOf('dashboards', name), {method: 'DELETE'});
    go({view: 'dashboards'});
  };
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
              <button class="danger" onClick={() => run(remove)}>
                Delete
              </button>
            </>
          ) : (
            loaded.value && (
              <>
                <button class="quiet" onClick={() => setDraft(loaded.value)}>
                  Edit
                </button>
                <button class="quiet" onClick={() => download(name, loaded.value!)}>
                  Export
                </button>
              </>
            )
          )}
        </div>
        <RangePicker link={link} clock={clock} />
      </div>
      <Failure error={error} />
      <Await loaded={loaded}>
        {(saved) => <Board dashboard={draft ?? saved} onEdit={draft && setDraft} {...{link, clock}} />}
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
        {variables.map((variable, i) => (
          <div class="row" key={toJSON(variable)}>
            <VariablePicker {...{variable, link, clock}} />
            {onEdit && <button onClick={() => onEdit({...dashboard, variables: variables.toSpliced(i, 1)})}>×</button>}
          </div>
        ))}
        {onEdit && <button onClick={() => setAddingVariable(true)}>Add a variable</button>}
      </div>
      <div class="panels">
        {panels.map((panel, i) => (
          <section key={`${i} ${panel.title}`} class={`card panel width-${panel.width}`}>
            {onEdit && <PanelEditor panels={panels} index={i} onChange={setPanels} />}
            <PanelView {...{panel, variables, link, clock}} />
          </section>
        ))}
      </div>
      {addingVariable && (
        <VariableDialog
          dataset={panels.find((panel) => panel.kind !== 'sql')?.search.dataset ?? ''}
          onAdd={(variable) => onEdit?.({...dashboard, variables: [...variables, variable]})}
          onClose={() => setAddingVariable(false)}
        />
      )}
    </div>
  );
}

function VariableDialog({dataset, onAdd, onClose}: {dataset: string; onAdd(variable: Variable): void; onClose(): void}) {
  const [variable, setVariable] = useState({dataset, field: ''});
  return (
    <Dialog title="Add a variable" action="Add" onSubmit={async () => onAdd(variable)} onClose={onClose}>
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

function VariablePicker({variable, link, clock}: {variable: Variable; link: Link; clock: Clock}) {
  const search = readSearch({dataset: variable.dataset, by: variable.field});
  const {value: found, error} = useAnswers(search, clock, (ask, period) => ask(topSQL(search, period, maxChoices)));
  const values = found?.data.rows.map(([value]) => value) ?? [];
  const options = values
    .map((value): [string, string] => [toJSON(value), label(value)])
    .sort(([, a], [, b]) => a.localeCompare(b));
  const parameter = parameterOf(variable);
  return (
    <label class="row variable">
      {variable.field}
      <Select
        name={parameter}
        value={link.get(parameter) ?? ''}
        options={[['', 'All'], ...options]}
        onChange={(v) => change({[parameter]: v})}
      />
      {values.length === maxChoices && <span>top {maxChoices}</span>}
      {(error || found?.coverage.partial) && (
        <span class="badge warn" title={error}>
          choices are missing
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
      <button title="Remove" onClick={() => onChange(panels.toSpliced(index, 1))}>
        ×
      </button>
    </div>
  );
}

function PanelView({panel, variables, link, clock}: {panel: Panel; variables: Variable[]; link: Link; clock: Clock}) {
  const origin = {dashboard: link.get('dashboard')!, panel: panel.title, ...rangeChanges(clock.range)};
  const heading = (address: string) => (
    <h2>
      <a href={address}>{panel.title}</a>
    </h2>
  );
  if (panel.kind === 'sql') {
    return (
      <>
        {heading(href({view: 'sql', sql: panel.sql, filter: chosenFilters(variables, link).map((f) => toJSON(f)), ...origin}))}
        <Statement sql={panel.sql} clock={clock} variables={chosenFilters(variables, link)} brief />
      </>
    );
  }
  const applying = variables.filter((variable) => variable.dataset === panel.search.dataset);
  const search = withFilters(panel.search, chosenFilters(applying, link));
  const onFilter: OnFilter = (filter) => go({...searchChanges(withFilters(search, [filter])), ...rangeChanges(clock.range)});
  const Drawing = search.measure === 'heatmap' ? HeatMap : Chart;
  return (
    <>
      {heading(href({...searchChanges(search), ...origin}))}
      {chosenFilters(variables, link).length > chosenFilters(applying, link).length && (
        <p class="summary">Variables of other datasets do not apply here.</p>
      )}
      {panel.kind === 'chart' && <Drawing {...{search, clock, onFilter}} height={170} onDrag={setRange} />}
      {panel.kind === 'number' && <Total {...{search, clock}} />}
      {panel.kind === 'top' && <TopValues {...{search, clock, onFilter}} />}
      {panel.kind === 'events' && <Events {...{search, clock, onFilter}} pageSize={20} />}
    </>
  );
}
