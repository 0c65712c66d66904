// A search's measures over time.
import {Answered, Nothing} from '../components/Answered';
import {Change} from '../components/Change';
import type {OnFilter} from '../components/controls';
import type {Box} from '../components/Plot';
import {otherColor, palette, TimeChart, type Points, type Series} from '../components/TimeChart';
import {displayOf, type Display} from '../display';
import {ifWhole, type Earlier} from '../earlier';
import {useAnswers, type Ask, type Clock} from '../hooks';
import {describeMeasure, describeValues, measuresOf, type Filter, type Search} from '../search';
import {bucketSQL, groupsOf, groupSQL, intervalSQL, measureSQL, placesOf, rangeSQL, sourceSQL, topSQL} from '../sql';
import {bucketsOf, formatDuration, type Period} from '../time';
import {several, type Numeric} from '../values';

export interface ChartProps {
  search: Search;
  clock: Clock;
  display?: Display;
  height?: number;
  selection?: Box;
  onDrag?(box: Box): void;
  onFilter?: OnFilter;
}

/** A Column has one measure's values for each group, and last for all other events. */
interface Column {
  points: Points[];
  hasOthers: boolean;
  total: number;
}

/** loadColumns reads a period that lies shift before the one that is drawn, in buckets that are moved as far. */
async function loadColumns(ask: Ask, search: Search, groups: Filter[][], period: Period, shift = 0) {
  const {step} = period;
  const times = bucketsOf({from: period.from + shift, to: period.to + shift, step});
  const keys = [bucketSQL(intervalSQL(step), (step - (shift % step)) % step), ...(groups.length > 0 ? [groupSQL(groups)] : [])];
  const selected = [...keys, ...measuresOf(search).map(measureSQL)].join(', ');
  const answer = await ask(`SELECT ${selected}\n${sourceSQL(search, rangeSQL(period))}\nGROUP BY ${placesOf(keys)}`);
  const columns = measuresOf(search).map((measure, place) => {
    // A bucket without a row has a count of zero only if every shard has answered.
    const blank = (): Points => times.map(() => (measure.measure === 'count' && !answer.partial ? 0 : null));
    const column: Column = {points: [...groups.map(blank), blank()], hasOthers: false, total: 0};
    for (const row of answer.rows) {
      const [time, index, value] = [row[0], groups.length > 0 ? row[1] : null, row[keys.length + place]];
      if (typeof value === 'string' || typeof value === 'boolean')
        throw new Error(`${measure.of} holds values that are not numbers.`);
      const bucket = (Date.parse(time as string) + shift - times[0]) / step;
      column.points[index === null ? groups.length : Number(index)][bucket] = value as Numeric | null;
      column.hasOthers ||= index === null;
      column.total += Number(value);
    }
    return column;
  });
  return {times, columns, isEmpty: answer.rows.length === 0};
}

// Two plain statements are used in place of one with a subquery, which could not be answered in part.
// Whatever happens between them, each event is in exactly one series.
async function loadCharts(ask: Ask, search: Search, period: Period) {
  const top = search.by ? (await ask(topSQL({...search, also: undefined}, period, palette.length))).rows : [];
  const groups = groupsOf(search, top);
  return {groups, measures: measuresOf(search), isSplit: !!search.by, ...(await loadColumns(ask, search, groups, period))};
}

type Charts = Awaited<ReturnType<typeof loadCharts>>;

function seriesOf(
  {groups, measures, isSplit, times, columns}: Charts,
  place: number,
  earlier?: Earlier<{columns: Column[]}>,
): Series[] {
  const [present, past] = [columns[place], earlier?.data.columns[place]];
  const pointsOf = (i: number) => ({
    values: present.points[i],
    earlier:
      past && times.map((time, bucket) => (time < (earlier!.since ?? -Infinity) ? null : (past.points[i][bucket] ?? null))),
  });
  const top = groups.map((filters, i) => ({
    name: filters.map(describeValues).join(' · '),
    color: palette[i],
    filters,
    ...pointsOf(i),
  }));
  const rest = isSplit ? {name: '(other)', color: otherColor} : {name: describeMeasure(measures[place]), color: palette[0]};
  return present.hasOthers || past?.hasOthers ? [...top, {...rest, ...pointsOf(groups.length)}] : top;
}

export function Chart({search, clock, display, ...rest}: ChartProps & {threshold?: number}) {
  const loaded = useAnswers(
    {...search, columns: []},
    clock,
    (ask, period) => loadCharts(ask, search, period),
    search.unknown_fields,
    true,
    {compare: display?.compare, load: (ask, period, {groups}, shift) => loadColumns(ask, search, groups, period, shift)},
  );
  return (
    <Answered loaded={loaded}>
      {(charts, coverage, earlier) => {
        const {times, measures, columns} = charts;
        const {period, partial} = coverage;
        if (charts.isEmpty && (!earlier || earlier.data.isEmpty)) {
          const namesValue = search.words.includes(':') || search.filters.some((filter) => filter.op === ':' && !filter.not);
          return (
            <>
              <Nothing coverage={coverage} />
              {namesValue && (
                <p class="notice">field:value must match all of a value, in its case. For a part, write field:*part*.</p>
              )}
            </>
          );
        }
        return measures.map((measure, place) => {
          const [series, {total}, isCount] = [seriesOf(charts, place, earlier), columns[place], measure.measure === 'count'];
          // A rule compares each value with its threshold, and never the rest taken together.
          const drawn = series.filter((s) => s.filters || !search.by || rest.threshold === undefined);
          return (
            <>
              <p class="summary">
                {isCount ? (
                  <b>{`${partial || coverage.since !== undefined ? 'at least ' : ''}${several(total, 'event')}`}</b>
                ) : (
                  describeMeasure(measure)
                )}{' '}
                in buckets of {formatDuration(period.step)}
                {isCount && earlier && ifWhole(earlier) && (
                  <>
                    {' · '}
                    <Change present={total} earlier={earlier.data.columns[place].total} name={earlier.name} />
                  </>
                )}
                {drawn.length < series.length && `. Only the top ${drawn.length} values are drawn.`}
              </p>
              <TimeChart
                {...{times, period, coverage}}
                series={drawn}
                display={displayOf(measure, measures, display)}
                earlierName={earlier?.name}
                stacked={isCount && rest.threshold === undefined}
                {...rest}
              />
            </>
          );
        });
      }}
    </Answered>
  );
}
