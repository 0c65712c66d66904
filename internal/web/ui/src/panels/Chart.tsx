// A search's measure over time.
import {Answered, Nothing} from '../components/Answered';
import type {OnFilter} from '../components/controls';
import type {Box} from '../components/Plot';
import {otherColor, palette, TimeChart, type Series} from '../components/TimeChart';
import {useAnswers, type Ask, type Clock} from '../hooks';
import {describeMeasure, type Filter, type Search} from '../search';
import {bucketSQL, intervalSQL, literal, measureSQL, name, rangeSQL, sourceSQL, topSQL} from '../sql';
import {bucketsOf, formatDuration, type Period} from '../time';
import {isSame, label, several, toJSON} from '../values';

export interface ChartProps {
  search: Search;
  clock: Clock;
  height?: number;
  selection?: Box;
  onDrag?(box: Box): void;
  onFilter?: OnFilter;
}

/** topFilters finds the values that get a series. Their order ignores their rank, so that colours stay as ranks change. */
async function topFilters(ask: Ask, search: Search, period: Period): Promise<Filter[]> {
  if (!search.by) return [];
  const {rows} = await ask(topSQL(search, period, palette.length));
  const values = rows.map(([value]) => value).sort((a, b) => (toJSON(a) < toJSON(b) ? -1 : 1));
  return values.map((value) => ({field: search.by, op: '=', value}));
}

/** seriesKeysSQL gives two grouping keys: the field's value if it is among the top, and whether the event is in the series of NULL. */
function seriesKeysSQL(field: string, top: Filter[]): string[] {
  if (top.length === 0) return [];
  const values = top.map((filter) => filter.value).filter((value) => value !== null);
  const kept =
    values.length > 0 ? `CASE WHEN ${name(field)} IN (${values.map(literal).join(', ')}) THEN ${name(field)} END` : 'NULL::text';
  return [kept, values.length < top.length ? `${name(field)} IS NULL` : 'false::boolean'];
}

// Two plain statements are used in place of one with a subquery, which could not be answered in part.
// Whatever happens between them, each event is in exactly one series.
async function loadSeries(ask: Ask, search: Search, period: Period) {
  const filters = await topFilters(ask, search, period);
  const keys = seriesKeysSQL(search.by, filters);
  const columns = [measureSQL(search), bucketSQL(intervalSQL(period.step)), ...keys];
  const grouping = keys.length > 0 ? '2, 3, 4' : '2';
  const answer = await ask(`SELECT ${columns.join(', ')}\n${sourceSQL(search, rangeSQL(period))}\nGROUP BY ${grouping}`);

  // A bucket without a row has a count of zero only if every shard has answered.
  const times = bucketsOf(period);
  const isCount = search.measure === 'count';
  const blank = () => times.map(() => (isCount && !answer.partial ? 0 : null));
  const series: Series[] = filters.map((filter, i) => ({name: label(filter.value), color: palette[i], values: blank(), filter}));
  const rest: Series = search.by
    ? {name: '(other)', color: otherColor, values: blank()}
    : {name: describeMeasure(search), color: palette[0], values: blank()};
  let total = 0;
  for (const [value, time, key = null, isNull] of answer.rows) {
    if (typeof value === 'string' || typeof value === 'boolean')
      throw new Error(`${search.of} holds values that are not numbers.`);
    const owner = series.find((s) => isSame(s.filter?.value, key) && (key !== null || isNull)) ?? rest;
    owner.values[(Date.parse(time as string) - times[0]) / period.step] = value === null ? null : Number(value);
    if (!series.includes(owner)) series.push(owner);
    total += Number(value);
  }
  return {times, series, total, isCount, measure: describeMeasure(search), isEmpty: answer.rows.length === 0};
}

export function Chart({search, clock, ...rest}: ChartProps & {threshold?: number}) {
  const loaded = useAnswers(
    {...search, columns: []},
    clock,
    (ask, period) => loadSeries(ask, search, period),
    search.unknown_fields,
  );
  return (
    <Answered loaded={loaded}>
      {({times, series, total, isCount, measure, isEmpty}, coverage) => {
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
        // A rule compares each value with its threshold, and never the rest taken together.
        const drawn = series.filter((s) => s.filter || !search.by || rest.threshold === undefined);
        return (
          <>
            <p class="summary">
              {isCount ? <b>{`${partial ? 'at least ' : ''}${several(total, 'event')}`}</b> : measure} in buckets of{' '}
              {formatDuration(period.step)}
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
      }}
    </Answered>
  );
}
