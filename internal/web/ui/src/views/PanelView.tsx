// One panel of a dashboard.
import {useState} from 'preact/hooks';
import {Failure, Unfiltered} from '../components/Answered';
import {WithChecked} from '../components/Checked';
import type {OnFilter} from '../components/controls';
import {markOf, titleOf, unknownKeysOfPanel, type Panel, type SearchKind} from '../dashboard';
import type {Clock} from '../hooks';
import {go, href, rangeChanges, searchChanges, setRange, type Changes, type Link} from '../link';
import {Chart} from '../panels/Chart';
import {Events} from '../panels/Events';
import {TopValues, Total} from '../panels/figures';
import {HeatMap} from '../panels/HeatMap';
import {Series} from '../panels/Series';
import {Statement} from '../panels/Statement';
import {promChanges} from '../promql';
import {describeEvents, withFilters, type Filter, type Search} from '../search';
import {toJSON} from '../values';
import {ignoredFields} from '../variables';

interface Props {
  panel: Panel;
  chosen: Filter[];
  link: Link;
  clock: Clock;
}

export function PanelView(props: Props) {
  const [shownAnyway, setShownAnyway] = useState(false);
  const {panel} = props;
  const problem = unknownKeysOfPanel(panel);
  const isHeldBack = !!problem && !shownAnyway && panel.kind !== 'unreadable';
  return (
    <>
      {isHeldBack ? <h2>{panel.title}</h2> : <PanelContent {...props} />}
      {problem && (
        <p class="notice warn unknown-keys" role="alert">
          {problem} If that is a misspelling, the panel would show the wrong events.{' '}
          {isHeldBack && <button onClick={() => setShownAnyway(true)}>Show it anyway</button>}
        </p>
      )}
    </>
  );
}

function PanelContent({panel, chosen, link, clock}: Props) {
  if (panel.kind === 'unreadable') {
    return (
      <>
        <h2>{panel.title}</h2>
        <Failure error={panel.error} />
      </>
    );
  }
  const origin = {
    dashboard: link.get('dashboard')!,
    panel: panel.title,
    mark: markOf(panel),
    kind: panel.kind,
    ...rangeChanges(clock.range),
  };
  const heading = (changes: Changes, hint: string) => (
    <h2 title={hint}>
      <a href={href({...changes, ...origin})}>{panel.title}</a>
    </h2>
  );
  if ('sql' in panel) {
    return (
      <>
        {heading({view: 'sql', sql: panel.sql, filter: chosen.map((filter) => toJSON(filter))}, panel.sql)}
        <Statement sql={panel.sql} clock={clock} variables={chosen} only={panel.kind === 'table' ? 'table' : 'chart'} />
      </>
    );
  }
  if ('promql' in panel) {
    const query = {promql: panel.promql, dataset: panel.dataset};
    const asTable = panel.kind === 'promql_table';
    return (
      <>
        {heading(
          {...promChanges(query), tab: asTable ? 'table' : '', filter: chosen.map((filter) => toJSON(filter))},
          panel.promql,
        )}
        <Series {...{query, clock, asTable}} variables={chosen} />
      </>
    );
  }
  const applied = chosen.filter((filter) => filter.variableOf === panel.search.dataset);
  // Not withFilters: a choice must not take the place of an equal filter that is the panel's own.
  const search = {...panel.search, filters: [...panel.search.filters, ...applied]};
  // A title may say anything, and bare figures don't say what they are.
  const caption = titleOf(panel.kind, search);
  const isBare =
    panel.kind === 'top' || (panel.kind === 'number' && (search.measure !== 'count' || search.by !== '' || !!search.also));
  return (
    <>
      {isBare && caption !== panel.title && (
        <small class="caption">
          {caption}
          {panel.kind === 'number' && search.by && `, not split by ${search.by}`}
        </small>
      )}
      {heading({...searchChanges(search), made_up: caption === panel.title ? 'title' : ''}, describeEvents(search))}
      <Unfiltered fields={ignoredFields(chosen, applied)} />
      <WithChecked search={search} refreshes={clock.refreshes}>
        {(checked) => <Drawn kind={panel.kind} search={checked} clock={clock} />}
      </WithChecked>
    </>
  );
}

function Drawn({kind, search, clock}: {kind: SearchKind; search: Search; clock: Clock}) {
  const onFilter: OnFilter = (filter) => go({...searchChanges(withFilters(search, [filter])), ...rangeChanges(clock.range)});
  const Drawing = search.measure === 'heatmap' ? HeatMap : Chart;
  switch (kind) {
    case 'chart':
      return <Drawing {...{search, clock, onFilter}} height={170} onDrag={setRange} />;
    case 'number':
      return <Total {...{search, clock}} />;
    case 'top':
      return <TopValues {...{search, clock, onFilter}} />;
    case 'events':
      return <Events {...{search, clock, onFilter}} pageSize={20} />;
  }
}
