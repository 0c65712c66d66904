// The answer to a query in PromQL: a chart over the range, or a table of the values at its end.
import {Answered, Nothing, Unfiltered} from '../components/Answered';
import {Table} from '../components/controls';
import {palette, TimeChart} from '../components/TimeChart';
import type {Clock, Coverage} from '../hooks';
import {setRange} from '../link';
import {askAt, askOver, expandPromQL, nameOf, useSeries, type PromQuery, type PromSeries} from '../promql';
import type {Filter} from '../search';
import {bucketsOf, formatTime, type Interval} from '../time';
import {clip, figure} from '../values';
import {ignoredFields} from '../variables';

const maxDrawn = 2 * palette.length;
const maxListed = 500;

interface Props {
  query: PromQuery;
  clock: Clock;
  variables?: Filter[];
  asTable?: boolean;
  onDrag?(box: Interval): void;
}

export function Series({query, clock, variables = [], asTable, onDrag = setRange}: Props) {
  const loaded = useSeries([query, variables, asTable], clock, async (period, signal) => {
    const {query: expanded, applied} = expandPromQL(query, period, variables);
    const answer = await (asTable
      ? askAt(expanded, period.to, signal)
      : askOver(expanded, bucketsOf(period), period.step, signal));
    return {...answer, ignored: ignoredFields(variables, applied)};
  });
  return (
    <Answered loaded={loaded}>
      {({series, ignored}, coverage) => (
        <>
          <Unfiltered fields={ignored} />
          {series.length === 0 ? (
            <Nothing coverage={coverage} />
          ) : asTable ? (
            <Values series={series} />
          ) : (
            <Lines {...{series, coverage, onDrag}} />
          )}
        </>
      )}
    </Answered>
  );
}

const isFinite = ([, value]: [number, string]) => Number.isFinite(Number(value));

const peakOf = ({points}: PromSeries) => points.reduce((peak, [, value]) => Math.max(peak, Math.abs(Number(value)) || 0), 0);

function Lines({series, coverage, onDrag}: {series: PromSeries[]; coverage: Coverage; onDrag(box: Interval): void}) {
  const {period} = coverage;
  const times = bucketsOf(period);
  const peaks = new Map(series.map((one) => [one, peakOf(one)]));
  const largest = new Set(series.toSorted((a, b) => peaks.get(b)! - peaks.get(a)!).slice(0, maxDrawn));
  const drawn = series.filter((one) => largest.has(one));
  const lines = drawn.map(({labels, points}, i) => {
    const values = new Map(points.filter(isFinite).map(([time, value]) => [time, Number(value)]));
    const name = Object.keys(labels).length > 0 ? clip(nameOf(labels), 300) : 'value';
    return {name, color: palette[i % palette.length], values: times.map((time) => values.get(time) ?? null)};
  });
  // NaN is usual, as for a ratio while nothing happens, and is a gap.
  const hasInfinity = drawn.some(({points}) => points.some(([, value]) => value.endsWith('Inf')));
  return (
    <>
      <TimeChart {...{times, period, coverage, onDrag}} series={lines} height={180} />
      {drawn.length < series.length && (
        <p class="notice">
          These are the {maxDrawn} largest of {figure(series.length)} series.
        </p>
      )}
      {hasInfinity && <p class="notice">Some values are infinite, and are not drawn.</p>}
    </>
  );
}

function Values({series}: {series: PromSeries[]}) {
  const rows = series.flatMap(({labels, points}) => points.map(([time, value]) => ({labels, time, value})));
  const hasTimes = rows.some(({time}) => time !== rows[0].time);
  return (
    <>
      <Table heads={['Series', ...(hasTimes ? ['Time (UTC)'] : []), 'Value']}>
        {rows.slice(0, maxListed).map(({labels, time, value}) => (
          <tr>
            <td class="mono">{clip(nameOf(labels), 1000)}</td>
            {hasTimes && <td class="muted">{formatTime(time)}</td>}
            <td class="mono">{clip(value, 1000)}</td>
          </tr>
        ))}
      </Table>
      {rows.length > maxListed && (
        <p class="notice">
          These are the first {maxListed} of {figure(rows.length)} values.
        </p>
      )}
    </>
  );
}
