// The answer to a statement that the user wrote, as a chart where it has that shape.
import type {Answer} from '../api';
import {Answered, NotCompared, Nothing, Unfiltered} from '../components/Answered';
import {RowsTable} from '../components/controls';
import {palette, TimeChart, type Series} from '../components/TimeChart';
import type {Display} from '../display';
import {ifWhole, type Earlier} from '../earlier';
import {useAnswers, type Ask, type Clock} from '../hooks';
import {setRange} from '../link';
import {expand} from '../macros';
import type {Filter} from '../search';
import {bucketsOf, type Period} from '../time';
import {isNumber, label, several, toJSON} from '../values';
import {ignoredFields} from '../variables';

const maxPoints = 5000;

const indexesOf = ({columns}: Answer, ...types: string[]) => [...columns.keys()].filter((i) => types.includes(columns[i].type));

const greatestDivisor = (a: number, b: number): number => (b === 0 ? Math.abs(a) : greatestDivisor(b, a % b));

/**
 * linesUp reports whether a shift moves a statement's buckets onto each other. Their width is step if it uses that,
 * and in any case divides the distances between their times.
 */
function linesUp(answer: Answer, {data, shift}: Earlier<Answer>, step?: number): boolean {
  const [column] = indexesOf(answer, 'time');
  const times = [...answer.rows, ...data.rows].map((row) => Date.parse(row[column] as string) || 0);
  const width = times.reduce((width, time) => greatestDivisor(width, time - times[0]), 0);
  return data.rows.length === 0 || shift % width === 0 || shift % (step ?? NaN) === 0;
}

/** chartOf needs one column of times and some of numbers. The others name the series, and no point may be given twice. */
function chartOf(answer: Answer, followed?: Period, earlier?: Earlier<Answer>) {
  const {columns} = answer;
  const [timeColumns, numbers] = [indexesOf(answer, 'time'), indexesOf(answer, 'number')];
  const keys = indexesOf(answer, 'string', 'boolean', 'mixed');
  if (timeColumns.length !== 1 || numbers.length === 0) return undefined;
  const timed = ({rows}: Answer, shift = 0) =>
    rows.map((row) => ({row, shift, time: Date.parse(row[timeColumns[0]] as string) + shift}));
  const moved = earlier ? timed(earlier.data, earlier.shift) : [];
  const rows = [...timed(answer), ...moved];
  const rowTimes = rows.map(({time}) => time);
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
  for (const {row, shift, time} of rows) {
    for (const column of numbers) {
      const key = keys.map((i) => row[i]);
      const id = toJSON([column, key]);
      if (!series.has(id)) {
        if (series.size === palette.length) return undefined;
        const name = [...key.map(label), ...(numbers.length > 1 || keys.length === 0 ? [columns[column].name] : [])].join(' · ');
        series.set(id, {
          name,
          color: palette[series.size],
          values: times.map(() => null),
          earlier: earlier && times.map(() => null),
        });
      }
      const values = series.get(id)![shift ? 'earlier' : 'values']!;
      const [place, value] = [places.get(time)!, row[column]];
      if (values[place] !== null || (value !== null && !isNumber(value))) return undefined;
      values[place] = value;
    }
  }
  const coversRows = followed && first > followed.from - step && last < followed.to;
  return {times, series: [...series.values()], period: coversRows ? {...followed, step} : {from: first, to: last + step, step}};
}

interface Props {
  sql: string;
  clock: Clock;
  variables?: Filter[];
  display?: Display;
  /** Shows only one of the two. An answer that can't be drawn is always a table. */
  only?: 'chart' | 'table';
}

export function Statement({sql, clock, variables = [], display, only}: Props) {
  const load = async (ask: Ask, period: Period) => {
    const {sql: expanded, followsRange, macros, applied} = expand(sql, period, variables);
    const answer = await ask(expanded);
    const chart = only === 'table' ? undefined : chartOf(answer, followsRange ? period : undefined);
    return {answer, chart, followsRange, macros, ignored: ignoredFields(variables, applied)};
  };
  const loaded = useAnswers([sql, variables, only], clock, load, undefined, true, {
    compare: display?.compare,
    load: async (ask, period, {macros}) => {
      if (!macros.has('$range') && !(macros.has('$from') && macros.has('$to')))
        throw new Error('its SQL needs $range, or $from and $to.');
      return ask(expand(sql, period, variables).sql);
    },
  });
  return (
    <Answered loaded={loaded}>
      {({answer, chart: plain, followsRange, macros, ignored}, coverage, loadedEarlier) => {
        const [{period}, earlier] = [coverage, ifWhole(loadedEarlier)];
        const isAligned = earlier && linesUp(answer, earlier, macros.has('$step') ? period.step : undefined);
        const compared = isAligned && only !== 'table' ? chartOf(answer, period, earlier) : undefined;
        const chart = compared ?? plain;
        const reason = isAligned ? 'its rows don’t fit this chart' : `the buckets don’t divide ${display?.compare}`;
        return (
          <>
            <Unfiltered fields={ignored} />
            <p class="summary">
              <b>{several(answer.rows.length, 'row')}</b>
              {!followsRange && ' · this statement does not follow the range'}
            </p>
            {chart && (
              <TimeChart
                {...chart}
                {...{coverage, display}}
                height={180}
                earlierName={compared && earlier?.name}
                onDrag={setRange}
              />
            )}
            {answer.rows.length === 0
              ? !chart && <Nothing coverage={coverage} />
              : !(chart && only) && <RowsTable {...answer} display={display} />}
            {earlier && chart && !compared && <NotCompared text={`Not compared with ${earlier.name}: ${reason}.`} />}
            {earlier && !chart && (
              <div class="earlier">
                <p class="summary">
                  <b>{several(earlier.data.rows.length, 'row')}</b>, {earlier.name}
                </p>
                {earlier.data.rows.length > 0 && <RowsTable {...earlier.data} display={display} />}
              </div>
            )}
          </>
        );
      }}
    </Answered>
  );
}
