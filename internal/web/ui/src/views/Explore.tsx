import type {RefObject} from 'preact';
import {useEffect, useLayoutEffect, useRef, useState} from 'preact/hooks';
import {listDatasets, type Field} from '../api';
import {Await, Failure} from '../components/Answered';
import {NotRun, Remarks} from '../components/Checked';
import {Input, Select, submitting, Tabs, useDraft, type OnFilter} from '../components/controls';
import type {Box} from '../components/Plot';
import {isLive, RangePicker} from '../components/RangePicker';
import {checkNames, loadFields, useChecked, type Checked} from '../fields';
import {useClock, useLoad, useTick, type Clock} from '../hooks';
import {change, currentLink, go, href, rangeChanges, rangeOf, searchChanges, searchOf, setRange, type Link} from '../link';
import {Chart} from '../panels/Chart';
import {Compare} from '../panels/Compare';
import {Events} from '../panels/Events';
import {TopValues} from '../panels/figures';
import {boundOf, HeatMap} from '../panels/HeatMap';
import {Tail} from '../panels/Tail';
import {useMayEdit} from '../rights';
import {describeFilter, withFilters, withParts, withTyped, type Search} from '../search';
import {editableSQL, isNameable, rangeSQL, rowSQL} from '../sql';
import {formatInterval} from '../time';
import {clip, figure, toJSON} from '../values';
import {AddToDashboard} from './AddToDashboard';
import {Measures} from './Measures';

const setSearch = (search: Search) => change(searchChanges(search));

export function Explore({link}: {link: Link}) {
  const dataset = link.get('dataset');
  return dataset ? <Dataset key={dataset} link={link} /> : <FirstDataset link={link} />;
}

/** FirstDataset leads to a dataset as soon as there is one. */
function FirstDataset({link}: {link: Link}) {
  const datasets = useLoad([], listDatasets, useTick(5000));
  useEffect(() => {
    // Effects run late, and by now the user may have gone elsewhere.
    const isCurrent = String(link) === String(currentLink());
    if (isCurrent && datasets.value?.length) location.replace(href({dataset: datasets.value[0]}, link));
  }, [String(link), datasets.value]);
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

function Dataset({link}: {link: Link}) {
  const clock = useClock(rangeOf(link), isLive(link), searchOf(link));
  const checked = useChecked(searchOf(link), clock.refreshes);
  const search = checked.search ?? searchOf(link);
  const namesTick = {...useTick(30_000), refreshes: clock.refreshes};
  const datasets = useLoad([], listDatasets, namesTick).value ?? [];
  const applyTyped = useRef(() => {});
  const leftOut = link.getAll('without');
  const described = useLoad(search.dataset, (signal) => loadFields(search.dataset, signal), namesTick);
  const fields = (described.value?.fields ?? []).filter((field) => field.name !== 'time' && isNameable(field.name));
  const [fieldText, setFieldText] = useState('');
  const listed = fields.filter((field) => field.name.toLowerCase().includes(fieldText.toLowerCase()));
  const selection = selectionOf(link, search);
  const selected = selection && selectionSQL(selection, search);
  const tab = (['tail', 'compare'] as const).find((tab) => tab === link.get('tab')) ?? 'events';
  const isHeatMap = search.measure === 'heatmap';
  // The field by which events were selected would always differ most.
  const comparable = listed.filter((field) => selection?.high === undefined || field.name !== search.of);

  const onFilter: OnFilter = (filter) => setSearch(withFilters(search, [filter]));
  const onDrag = (box: Box) => {
    if (tab !== 'compare' && !isHeatMap) return setRange(box);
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
      <SearchBar {...{search, checked, applyTyped}} fields={described.value?.fields} onUnchanged={clock.refresh} />
      {leftOut.length > 0 && (
        <p class="notice warn">
          These may not be just the alert’s events. Left out of its rule: {clip(leftOut.join('; '), 500)}.
        </p>
      )}
      <aside class="card" id="fields">
        <Input name="field" placeholder="Find a field" value={fieldText} onInput={setFieldText} />
        <Await loaded={described}>
          {({isSample}) => (
            <>
              {isSample && (
                <p class="notice warn">Some shards can’t be read, so these are only the fields of the latest events.</p>
              )}
              {listed.slice(0, maxFieldsListed).map((field) => (
                <FieldEntry key={field.name} {...{field, search, clock, onFilter}} />
              ))}
              {listed.length > maxFieldsListed && <p class="muted">and {listed.length - maxFieldsListed} more</p>}
            </>
          )}
        </Await>
      </aside>
      <div class="stack">
        <section class="card" id="chart">
          <ChartControls {...{link, search, checked, fields, clock, applyTyped}} />
          {checked.search ? (
            <Drawing {...{search, clock, selection, onDrag, onFilter}} height={isHeatMap ? 240 : 180} />
          ) : (
            <NotRun checked={checked} />
          )}
        </section>
        <section class="card" id="below">
          <div class="row spread">
            <Tabs
              tabs={[
                ['events', 'Events'],
                ['tail', 'Live tail'],
                ['compare', 'What differs'],
              ]}
              value={tab}
              onChange={(tab) => change({tab})}
            />
            {selection ? (
              <SelectionChip box={selection} />
            ) : (
              <span class="muted">Drag on the chart to {tab !== 'compare' && !isHeatMap ? 'zoom' : 'select'}</span>
            )}
          </div>
          {!checked.search && <NotRun checked={checked} />}
          {tab === 'events' && checked.search && <Events {...{search, clock, onFilter}} within={selected} />}
          {tab === 'tail' && checked.search && <Tail {...{search, onFilter}} />}
          {tab === 'compare' && !selected && <p class="empty">Drag across a spike to see which values set its events apart.</p>}
          {tab === 'compare' && checked.search && selected && (
            <Await loaded={described}>{() => <Compare {...{search, clock, selected, onFilter}} fields={comparable} />}</Await>
          )}
        </section>
      </div>
    </main>
  );
}

const maxFieldsListed = 200;

interface SearchBarProps {
  search: Search;
  checked: Checked;
  fields?: Field[];
  /** Is set to what runs the text in the boxes, if that has not been run. */
  applyTyped: RefObject<() => void>;
  onUnchanged(): void;
}

function SearchBar({search, checked, fields = [], applyTyped, onUnchanged}: SearchBarProps) {
  const [typed, setTyped] = useDraft(search.words);
  const [where, setWhere] = useDraft(search.where);
  const condition = useLoad(
    [search.where, search.unknown_fields],
    async (signal) => search.where && checkNames(search, [], signal),
  );
  const submit = () => {
    if (condition.error) condition.reload();
    const next = withTyped({...search, where}, typed, fields);
    if (toJSON(next) === toJSON(search)) onUnchanged();
    setTyped(next.words);
    setSearch(next);
  };
  applyTyped.current = () => (typed !== search.words || where !== search.where) && submit();
  return (
    <form class="search-bar" onSubmit={submitting(submit)}>
      <Input
        name="words"
        placeholder={'Search for words, "a phrase", pre*, field:value or field>=5, with AND, OR, NOT and ( )'}
        value={typed}
        onInput={setTyped}
      />
      <Input name="where" placeholder="and a condition in SQL" value={where} onInput={setWhere} />
      <button class="primary">Search</button>
      <Remarks checked={checked} />
      <Failure error={condition.error} />
    </form>
  );
}

function Chips({search}: {search: Search}) {
  return search.filters.map((filter) => (
    <span class={filter.not ? 'chip not' : 'chip'}>
      <button
        title="Invert"
        onClick={() => setSearch(withFilters(search, [{...filter, not: !filter.not || undefined, variableOf: undefined}]))}
      >
        {filter.variableOf && <i>variable </i>}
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

interface ChartControlsProps {
  link: Link;
  search: Search;
  checked: Checked;
  fields: Field[];
  clock: Clock;
  applyTyped: RefObject<() => void>;
}

type Destination = 'sql' | 'dashboard' | 'alert';

function ChartControls({link, search, checked, fields, clock, applyTyped}: ChartControlsProps) {
  // What is taken elsewhere is what the boxes hold, so that is first run and checked.
  const [wanted, setWanted] = useState<Destination>();
  const mayEdit = useMayEdit();
  const takeTo = (destination: Destination) => (event: MouseEvent) => {
    if (event.ctrlKey || event.metaKey) return;
    event.preventDefault();
    applyTyped.current();
    setWanted(destination);
  };
  const isCurrent = String(link) === String(currentLink());
  const destination = isCurrent && checked.search ? wanted : undefined;
  const newAlert = {view: 'new-alert', ...searchChanges(search)};
  useLayoutEffect(() => {
    const filter = search.filters.filter((filter) => filter.variableOf).map((choice) => toJSON(choice));
    if (destination === 'sql') go({view: 'sql', sql: editableSQL(search), filter, ...rangeChanges(clock.range)});
    if (destination === 'alert') go(newAlert);
    if (isCurrent && checked.error) setWanted(undefined);
  });
  return (
    <div class="row spread">
      <Measures
        {...{search, fields}}
        onChange={(next) => change({...searchChanges(next), ...(next.of !== search.of && {selection: ''})})}
      />
      <div class="row">
        <button class="quiet" onClick={takeTo('sql')}>
          Open as SQL
        </button>
        {mayEdit && (
          <button class="quiet" onClick={takeTo('dashboard')}>
            Add to dashboard
          </button>
        )}
        {mayEdit && search.measure !== 'heatmap' && (
          <a class="button quiet" href={href(newAlert)} onClick={takeTo('alert')}>
            Create alert
          </a>
        )}
      </div>
      {destination === 'dashboard' && <AddToDashboard link={link} source={search} onClose={() => setWanted(undefined)} />}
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
          {search.fields && (
            <TopValues
              search={withParts({...search, columns: []}, [{measure: 'count', of: ''}], [field.name])}
              {...{clock, onFilter}}
              quiet
            />
          )}
          <div class="row">
            <button class="quiet" onClick={() => change({by: field.name, then_by: []})}>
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
