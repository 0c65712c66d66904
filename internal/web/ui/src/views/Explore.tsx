import {useEffect, useState} from 'preact/hooks';
import {APIError, call, listDatasets, listFields, type Answer, type Field} from '../api';
import {Await, Failure} from '../components/Answered';
import {Input, Select, submitting, Tabs, useDraft, type OnFilter} from '../components/controls';
import type {Box} from '../components/Plot';
import {isLive, RangePicker} from '../components/RangePicker';
import {useClock, useLoad, useTick, type Clock} from '../hooks';
import {change, currentLink, go, href, rangeChanges, rangeOf, searchChanges, searchOf, setRange, type Link} from '../link';
import {Chart} from '../panels/Chart';
import {Compare} from '../panels/Compare';
import {Events} from '../panels/Events';
import {TopValues} from '../panels/figures';
import {boundOf, HeatMap, rowSQL} from '../panels/HeatMap';
import {
  describeFilter,
  describeMeasure,
  measures,
  readSearch,
  seemingFilter,
  withFilters,
  withTyped,
  type Search,
} from '../search';
import {editableSQL, isNameable, name, rangeSQL} from '../sql';
import {formatInterval} from '../time';
import {clip, figure, toJSON} from '../values';
import {AddToDashboard} from './AddToDashboard';

const setSearch = (search: Search) => change(searchChanges(search));

export function Explore({link}: {link: Link}) {
  const datasets = useLoad([], listDatasets);
  const dataset = link.get('dataset');
  useEffect(() => {
    // Effects run late, and by now the user may have gone elsewhere.
    const isCurrent = String(link) === String(currentLink());
    if (isCurrent && !dataset && datasets.value?.length) location.replace(href({dataset: datasets.value[0]}, link));
  }, [String(link), datasets.value]);
  if (dataset) return <Dataset key={dataset} link={link} datasets={datasets.value ?? []} />;
  return (
    <main>
      <Await loaded={datasets}>
        {(names) => names.length === 0 && <p class="empty">There are no datasets yet. Send some events.</p>}
      </Await>
    </main>
  );
}

/** A selection is written as from~to, or on a heat map as from~to~low~high. */
function selectionOf(link: Link, search: Search): Box | undefined {
  const numbers = link.get('selection')?.split('~').map(Number) ?? [];
  if (numbers.length < 2 || !numbers.every(Number.isSafeInteger)) return undefined;
  const [from, to, low, high] = numbers;
  return search.measure === 'heatmap' && numbers.length === 4 ? {from, to, low, high} : {from, to};
}

function selectionSQL(box: Box, search: Search): string {
  return box.high === undefined
    ? rangeSQL(box)
    : `${rangeSQL(box)} AND ${rowSQL(search.of)} BETWEEN ${box.low} AND ${box.high - 1}`;
}

/** loadFields falls back on a sample, since the list needs every shard, and an outage is when the page is needed. */
async function loadFields(dataset: string, signal: AbortSignal): Promise<{fields: Field[]; isSample: boolean}> {
  try {
    return {fields: await listFields(dataset, signal), isSample: false};
  } catch (error) {
    if (!(error instanceof APIError && error.status === 503)) throw error;
    const body = {sql: `SELECT * FROM ${name(dataset)} ORDER BY time DESC LIMIT 200`, allow_partial: true};
    const {columns} = await call<Answer>('query', {method: 'POST', body, signal});
    return {fields: columns.map((column) => ({name: column.name, types: [column.type]})), isSample: true};
  }
}

function Dataset({link, datasets}: {link: Link; datasets: string[]}) {
  const search = searchOf(link);
  const clock = useClock(rangeOf(link), isLive(link));
  const described = useLoad([search.dataset, clock.refreshes], (signal) => loadFields(search.dataset, signal), useTick(30_000));
  const fields = (described.value?.fields ?? []).filter((field) => field.name !== 'time' && isNameable(field.name));
  const [fieldText, setFieldText] = useState('');
  const listed = fields.filter((field) => field.name.toLowerCase().includes(fieldText.toLowerCase()));
  const selection = selectionOf(link, search);
  const selected = selection && selectionSQL(selection, search);
  const tab = link.get('tab') === 'compare' ? 'compare' : 'events';
  const isHeatMap = search.measure === 'heatmap';
  // The field by which events were selected would always differ most.
  const comparable = listed.filter((field) => selection?.high === undefined || field.name !== search.of);

  const onFilter: OnFilter = (filter) => setSearch(withFilters(search, [filter]));
  const onDrag = (box: Box) => {
    if (tab === 'events' && !isHeatMap) return setRange(box);
    // The range is fixed too, or the selection would drift out of it.
    const numbers = [box.from, box.to, box.low, box.high].filter((n) => n !== undefined);
    change({...rangeChanges(clock.period), selection: numbers.join('~'), tab: 'compare'});
  };
  const Drawing = isHeatMap ? HeatMap : Chart;

  return (
    <main class="explore">
      <div class="row spread">
        <div class="row">
          <Select
            name="dataset"
            value={search.dataset}
            options={datasets}
            onChange={(dataset) => go({dataset, ...rangeChanges(clock.range)})}
          />
          <Chips search={search} />
        </div>
        <RangePicker link={link} clock={clock} />
      </div>
      <SearchBar search={search} fields={fields} onUnchanged={clock.refresh} />
      <aside class="card" id="fields">
        <Input name="field" placeholder="Find a field" value={fieldText} onInput={setFieldText} />
        <Failure error={described.error} />
        {described.value?.isSample && (
          <p class="notice warn">Some shards can’t be read, so these are only the fields of the latest events.</p>
        )}
        {listed.slice(0, maxFieldsListed).map((field) => (
          <FieldEntry key={field.name} {...{field, search, clock, onFilter}} />
        ))}
        {listed.length > maxFieldsListed && <p class="muted">and {listed.length - maxFieldsListed} more</p>}
      </aside>
      <div class="stack">
        <section class="card" id="chart">
          <ChartControls {...{link, search, fields, clock}} />
          <Drawing {...{search, clock, selection, onDrag, onFilter}} height={isHeatMap ? 240 : 180} />
        </section>
        <section class="card" id="below">
          <div class="row spread">
            <Tabs
              tabs={[
                ['events', 'Events'],
                ['compare', 'What differs'],
              ]}
              value={tab}
              onChange={(tab) => change({tab})}
            />
            {selection ? (
              <SelectionChip box={selection} />
            ) : (
              <span class="muted">Drag on the chart to {tab === 'events' && !isHeatMap ? 'zoom' : 'select'}</span>
            )}
          </div>
          {tab === 'events' && <Events {...{search, clock, onFilter}} within={selected} />}
          {tab === 'compare' && !selected && <p class="empty">Drag across a spike to see which values set its events apart.</p>}
          {tab === 'compare' && selected && (
            <Await loaded={described}>{() => <Compare {...{search, clock, selected, onFilter}} fields={comparable} />}</Await>
          )}
        </section>
      </div>
    </main>
  );
}

const maxFieldsListed = 200;

function SearchBar({search, fields, onUnchanged}: {search: Search; fields: Field[]; onUnchanged(): void}) {
  const [typed, setTyped] = useDraft(search.words);
  const [where, setWhere] = useDraft(search.where);
  const mistaken = seemingFilter(search.words);
  const submit = () => {
    const next = withTyped({...search, where}, typed, fields);
    if (toJSON(next) === toJSON(search)) onUnchanged();
    setTyped(next.words);
    setSearch(next);
  };
  return (
    <form class="search-bar" onSubmit={submitting(submit)}>
      <Input
        name="words"
        placeholder={'Search for words, "a phrase", field:value or field>=5'}
        value={typed}
        onInput={setTyped}
      />
      <Input name="where" placeholder="and a condition in SQL" value={where} onInput={setWhere} />
      <button class="primary">Search</button>
      {mistaken && <p class="notice warn">{mistaken} is searched for as text, since it does not start with a known field.</p>}
    </form>
  );
}

function Chips({search}: {search: Search}) {
  return search.filters.map((filter) => (
    <span class={filter.not ? 'chip not' : 'chip'}>
      <button title="Invert" onClick={() => setSearch(withFilters(search, [{...filter, not: !filter.not || undefined}]))}>
        {clip(describeFilter(filter), 80)}
      </button>
      <button title="Remove" onClick={() => setSearch({...search, filters: search.filters.filter((other) => other !== filter)})}>
        ×
      </button>
    </span>
  ));
}

function SelectionChip({box}: {box: Box}) {
  return (
    <span class="chip selected">
      <button title="Zoom to these times" onClick={() => setRange({from: box.from, to: box.to})}>
        {formatInterval(box)}
        {box.high !== undefined && `, ${figure(boundOf(box.low!))} to ${figure(boundOf(box.high))}`}
      </button>
      <button title="Remove" onClick={() => change({selection: ''})}>
        ×
      </button>
    </span>
  );
}

function ChartControls({link, search, fields, clock}: {link: Link; search: Search; fields: Field[]; clock: Clock}) {
  const [adding, setAdding] = useState(false);
  const names = fields.map((field) => field.name);
  const numbers = fields.filter((field) => field.types.includes('number')).map((field) => field.name);
  const measurable = (measure: string) => (measure === 'distinct' ? names : numbers);
  const setMeasure = (measure: string) => {
    const choices = measurable(measure);
    const of = choices.includes(search.of)
      ? search.of
      : (choices.find((choice) => /duration|latency/.test(choice)) ?? choices[0]);
    setSearch(readSearch({...search, measure, of: measure === 'count' ? '' : of}));
  };
  const title = link.get('panel') ?? describeMeasure(search) + (search.by && ` by ${search.by}`);
  return (
    <div class="row spread">
      <div class="row">
        <Select name="measure" value={search.measure} options={measures} onChange={setMeasure} />
        {search.measure !== 'count' && (
          <>
            of{' '}
            <Select
              name="of"
              value={search.of}
              options={measurable(search.measure)}
              onChange={(of) => change({of, selection: ''})}
            />
          </>
        )}
        {search.measure !== 'heatmap' && (
          <>
            by <Select name="by" value={search.by} options={[['', 'nothing'], ...names]} onChange={(by) => change({by})} />
          </>
        )}
      </div>
      <div class="row">
        <button class="quiet" onClick={() => go({view: 'sql', sql: editableSQL(search), ...rangeChanges(clock.range)})}>
          Open as SQL
        </button>
        <button class="quiet" onClick={() => setAdding(true)}>
          Add to dashboard
        </button>
        {search.measure !== 'heatmap' && (
          <a class="button quiet" href={href({view: 'new-alert', ...searchChanges(search)})}>
            Create alert
          </a>
        )}
      </div>
      {adding && <AddToDashboard link={link} panel={{title, kind: 'chart', width: 6, search}} onClose={() => setAdding(false)} />}
    </div>
  );
}

function FieldEntry({field, search, clock, onFilter}: {field: Field; search: Search; clock: Clock; onFilter: OnFilter}) {
  const [open, setOpen] = useState(field.name === search.by);
  const isColumn = search.columns.includes(field.name);
  const toggleColumn = () =>
    change({column: isColumn ? search.columns.filter((c) => c !== field.name) : [...search.columns, field.name]});
  return (
    <div class="field">
      <button class="field-name" aria-expanded={open} onClick={() => setOpen(!open)}>
        <span class="grow clip">{field.name}</span>
        <small>{field.types.join(', ')}</small>
      </button>
      {open && (
        <>
          <TopValues search={{...search, measure: 'count', of: '', by: field.name, columns: []}} {...{clock, onFilter}} quiet />
          <div class="row">
            <button class="quiet" onClick={() => change({by: field.name})}>
              Chart by this
            </button>
            <button class="quiet" onClick={toggleColumn}>
              {isColumn ? 'Remove column' : 'Add column'}
            </button>
          </div>
        </>
      )}
    </div>
  );
}
