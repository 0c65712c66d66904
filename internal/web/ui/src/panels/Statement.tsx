// The answer to a statement that the user wrote, as a chart where it has that shape.
import type {Answer} from '../api';
import {Answered, Nothing, Unfiltered} from '../components/Answered';
import {RowsTable} from '../components/controls';
import {palette, TimeChart, type Series} from '../components/TimeChart';
import {useAnswers, type Ask, type Clock} from '../hooks';
import {setRange} from '../link';
import {expand} from '../macros';
import type {Filter} from '../search';
import {bucketsOf, type Period} from '../time';
import {label, several, toJSON} from '../values';
import {ignoredFields} from '../variables';

const maxPoints = 5000;

/** chartOf needs one column of times and some of numbers. The others name the series, and no point may be given twice. */
function chartOf({columns, rows}: Answer, followed?: Period) {
  const indexesOf = (...types: string[]) => [...columns.keys()].filter((i) => types.includes(columns[i].type));
  const [timeColumns, numbers, keys] = [indexesOf('time'), indexesOf('number'), indexesOf('string', 'boolean', 'mixed')];
  if (timeColumns.length !== 1 || numbers.length === 0) return undefined;
  const rowTimes = rows.map((row) => Date.parse(row[timeColumns[0]] as string));
  let times = [...new Set(rowTimes)].sort((a, b) => a - b);
  if (times.length < 2 || times.length > maxPoints || times.some(Number.isNaN)) return undefined;

  // Each bucket without a row is a gap, and no line is drawn across it.
  const step = times.slice(1).reduce((least, time, i) => Math.min(least, time - times[i]), Infinity);
  const [first, last] = [times[0], times[times.length - 1]];
  if ((last - first) / step < maxPoints && times.every((time) => (time - first) % step === 0)) {
    times = bucketsOf({from: 0, to: last - first + step, step}).map((offset) => first + offset);
  }
  const places = new Map(times.map((time, i) => [time, i]));
  const series = new Map<string, Series>();
  for (const [r, row] of rows.entries()) {
    for (const column of numbers) {
      const key = keys.map((i) => row[i]);
      const id = toJSON([column, key]);
      if (!series.has(id)) {
        if (series.size === palette.length) return undefined;
        const name = [...key.map(label), ...(numbers.length > 1 || keys.length === 0 ? [columns[column].name] : [])].join(' · ');
        series.set(id, {name, color: palette[series.size], values: times.map(() => null)});
      }
      const {values} = series.get(id)!;
      const place = places.get(rowTimes[r])!;
      if (values[place] !== null) return undefined;
      values[place] = row[column] === null ? null : Number(row[column]);
    }
  }
  const coversRows = followed && first > followed.from - step && last < followed.to;
  return {times, series: [...series.values()], period: coversRows ? {...followed, step} : {from: first, to: last + step, step}};
}

interface Props {
  sql: string;
  clock: Clock;
  variables?: Filter[];
  /** Shows only one of the two. An answer that can't be drawn is always a table. */
  only?: 'chart' | 'table';
}

export function Statement({sql, clock, variables = [], only}: Props) {
  const load = async (ask: Ask, period: Period) => {
    const {sql: expanded, followsRange, applied} = expand(sql, period, variables);
    const answer = await ask(expanded);
    const chart = only === 'table' ? undefined : chartOf(answer, followsRange ? period : undefined);
    return {answer, chart, followsRange, ignored: ignoredFields(variables, applied)};
  };
  const loaded = useAnswers([sql, variables, only], clock, load, undefined, true);
  return (
    <Answered loaded={loaded}>
      {({answer, chart, followsRange, ignored}, coverage) => (
        <>
          <Unfiltered fields={ignored} />
          <p class="summary">
            <b>{several(answer.rows.length, 'row')}</b>
            {!followsRange && ' · this statement does not follow the range'}
          </p>
          {chart && <TimeChart {...chart} height={180} coverage={coverage} onDrag={setRange} />}
          {answer.rows.length === 0 ? <Nothing coverage={coverage} /> : !(chart && only) && <RowsTable {...answer} />}
        </>
      )}
    </Answered>
  );
}
