// A search's measures over time.
import {Answered, Nothing} from '../components/Answered';
import type {OnFilter} from '../components/controls';
import type {Box} from '../components/Plot';
import {otherColor, palette, TimeChart, type Series} from '../components/TimeChart';
import {useAnswers, type Ask, type Clock} from '../hooks';
import {describeMeasure, groupingsOf, measuresOf, type Filter, type Search} from '../search';
import {bucketSQL, filterSQL, intervalSQL, measureSQL, placesOf, rangeSQL, sourceSQL, topSQL} from '../sql';
import {bucketsOf, formatDuration, type Period} from '../time';
import {label, several, toJSON} from '../values';

export interface ChartProps {
  search: Search;
  clock: Clock;
  height?: number;
  selection?: Box;
  onDrag?(box: Box): void;
  onFilter?: OnFilter;
}

/** topGroups finds those that get a series, each as its filters. Their order ignores their rank, so that colours stay as ranks change. */
async function topGroups(ask: Ask, search: Search, period: Period): Promise<Filter[][]> {
  if (!search.by) return [];
  const {rows} = await ask(topSQL({...search, also: undefined}, period, palette.length));
  const groups = rows.map((row) => groupingsOf(search).map((field, i): Filter => ({field, op: '=', value: row[i]})));
  return groups.sort((a, b) => (toJSON(a) < toJSON(b) ? -1 : 1));
}

/** seriesSQL gives the index of an event's group, or NULL if that is not among the top. */
function seriesSQL(groups: Filter[][]): string {
  return `CASE ${groups.map((filters, i) => `WHEN ${filters.map((filter) => filterSQL(filter)).join(' AND ')} THEN ${i}`).join(' ')} END`;
}

// Two plain statements are used in place of one with a subquery, which could not be answered in part.
// Whatever happens between them, each event is in exactly one series.
async function loadCharts(ask: Ask, search: Search, period: Period) {
  const [groups, measures] = [await topGroups(ask, search, period), measuresOf(search)];
  const keys = [bucketSQL(intervalSQL(period.step)), ...(groups.length > 0 ? [seriesSQL(groups)] : [])];
  const columns = [...keys, ...measures.map(measureSQL)].join(', ');
  const answer = await ask(`SELECT ${columns}\n${sourceSQL(search, rangeSQL(period))}\nGROUP BY ${placesOf(keys)}`);

  const times = bucketsOf(period);
  const charts = measures.map((measure, column) => {
    const isCount = measure.measure === 'count';
    // A bucket without a row has a count of zero only if every shard has answered.
    const blank = () => times.map(() => (isCount && !answer.partial ? 0 : null));
    const nameOf = (filters: Filter[]) => filters.map(({value}) => label(value)).join(' · ');
    const series: Series[] = groups.map((filters, i) => ({name: nameOf(filters), color: palette[i], values: blank(), filters}));
    const rest: Series = search.by
      ? {name: '(other)', color: otherColor, values: blank()}
      : {name: describeMeasure(measure), color: palette[0], values: blank()};
    let total = 0;
    for (const row of answer.rows) {
      const [time, index, value] = [row[0], groups.length > 0 ? row[1] : null, row[keys.length + column]];
      if (typeof value === 'string' || typeof value === 'boolean')
        throw new Error(`${measure.of} holds values that are not numbers.`);
      const owner = index === null ? rest : series[Number(index)];
      owner.values[(Date.parse(time as string) - times[0]) / period.step] = value === null ? null : Number(value);
      if (!series.includes(owner)) series.push(owner);
      total += Number(value);
    }
    return {series, total, isCount, measure: describeMeasure(measure)};
  });
  return {times, charts, isEmpty: answer.rows.length === 0};
}

export function Chart({search, clock, ...rest}: ChartProps & {threshold?: number}) {
  const loaded = useAnswers(
    {...search, columns: []},
    clock,
    (ask, period) => loadCharts(ask, search, period),
    search.unknown_fields,
    true,
  );
  return (
    <Answered loaded={loaded}>
      {({times, charts, isEmpty}, coverage) => {
        const {period, partial} = coverage;
        if (isEmpty) {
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
        return charts.map(({series, total, isCount, measure}) => {
          // A rule compares each value with its threshold, and never the rest taken together.
          const drawn = series.filter((s) => s.filters || !search.by || rest.threshold === undefined);
          return (
            <>
              <p class="summary">
                {isCount ? (
                  <b>{`${partial || coverage.since !== undefined ? 'at least ' : ''}${several(total, 'event')}`}</b>
                ) : (
                  measure
                )}{' '}
                in buckets of {formatDuration(period.step)}
                {drawn.length < series.length && `. Only the top ${drawn.length} values are drawn.`}
              </p>
              <TimeChart
                {...{times, period, coverage}}
                series={drawn}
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
