// The answer to a query in PromQL: a chart over the range, or a table of the values at its end.
import {Answered, Nothing, Unfiltered} from '../components/Answered';
import {Table} from '../components/controls';
import {palette, TimeChart} from '../components/TimeChart';
import {format, hasFormat, type Display} from '../display';
import {ifWhole, type Earlier} from '../earlier';
import type {Clock, Coverage} from '../hooks';
import {setRange} from '../link';
import {askAt, askOver, expandPromQL, nameOf, useSeries, type PromQuery, type PromSeries} from '../promql';
import type {Filter} from '../search';
import {bucketsOf, formatTime, type Interval, type Period} from '../time';
import {clip, figure, toJSON} from '../values';
import {ignoredFields} from '../variables';

const maxDrawn = 2 * palette.length;
const maxListed = 500;

interface Props {
  query: PromQuery;
  clock: Clock;
  variables?: Filter[];
  display?: Display;
  asTable?: boolean;
  onDrag?(box: Interval): void;
}

export function Series({query, clock, variables = [], display, asTable, onDrag = setRange}: Props) {
  const load = async (period: Period, signal: AbortSignal, shift: number) => {
    const {query: expanded, applied} = expandPromQL(query, period, variables);
    const answer = await (asTable
      ? askAt(expanded, period.to - shift, signal)
      : askOver(
          expanded,
          bucketsOf(period).map((time) => time - shift),
          period.step,
          signal,
        ));
    return {...answer, ignored: ignoredFields(variables, applied)};
  };
  const loaded = useSeries([query, variables, asTable], clock, load, display?.compare);
  return (
    <Answered loaded={loaded}>
      {({series: present, ignored}, coverage, compared) => {
        const earlier = ifWhole(compared);
        const [series, earlierName] = [paired(present, earlier), earlier?.name];
        return (
          <>
            <Unfiltered fields={ignored} />
            {series.length === 0 ? (
              <Nothing coverage={coverage} />
            ) : asTable ? (
              <Values {...{series, display, earlierName}} />
            ) : (
              <Lines {...{series, display, earlierName, coverage, onDrag}} />
            )}
          </>
        );
      }}
    </Answered>
  );
}

/** A Paired has the earlier period's points too, moved to the times that they are compared with. */
type Paired = PromSeries & {earlier?: PromSeries['points']};

/** paired matches series by their labels. One that has ended since is kept, without present points. */
function paired(present: PromSeries[], earlier?: Earlier<{series: PromSeries[]}>): Paired[] {
  if (!earlier) return present;
  const idOf = ({labels}: PromSeries) => toJSON(Object.entries(labels).sort());
  const pairs = new Map(present.map((one): [string, Paired] => [idOf(one), {...one, earlier: []}]));
  for (const one of earlier.data.series) {
    const points = pairs.get(idOf(one))?.points ?? [];
    const moved = one.points.map(([time, value]): [number, string] => [time + earlier.shift, value]);
    pairs.set(idOf(one), {...one, points, earlier: moved});
  }
  return [...pairs.values()];
}

interface Shown {
  series: Paired[];
  display?: Display;
  earlierName?: string;
}

const isFinite = ([, value]: [number, string]) => Number.isFinite(Number(value));

const peakOf = ({points}: PromSeries) => points.reduce((peak, [, value]) => Math.max(peak, Math.abs(Number(value)) || 0), 0);

function Lines({series, display, earlierName, coverage, onDrag}: Shown & {coverage: Coverage; onDrag(box: Interval): void}) {
  const {period} = coverage;
  const times = bucketsOf(period);
  const peaks = new Map(series.map((one) => [one, peakOf(one)]));
  const largest = new Set(series.toSorted((a, b) => peaks.get(b)! - peaks.get(a)!).slice(0, maxDrawn));
  const drawn = series.filter((one) => largest.has(one));
  const valuesOf = (points: PromSeries['points']) => {
    const values = new Map(points.filter(isFinite).map(([time, value]) => [time, Number(value)]));
    return times.map((time) => values.get(time) ?? null);
  };
  const lines = drawn.map(({labels, points, earlier}, i) => {
    const name = Object.keys(labels).length > 0 ? clip(nameOf(labels), 300) : 'value';
    return {name, color: palette[i % palette.length], values: valuesOf(points), earlier: earlier && valuesOf(earlier)};
  });
  // NaN is usual, as for a ratio while nothing happens, and is a gap.
  const hasInfinity = drawn.some(({points, earlier = []}) => [...points, ...earlier].some(([, value]) => value.endsWith('Inf')));
  return (
    <>
      <TimeChart {...{times, period, coverage, display, earlierName, onDrag}} series={lines} height={180} />
      {drawn.length < series.length && (
        <p class="notice">
          These are the {maxDrawn} largest of {figure(series.length)} series.
        </p>
      )}
      {hasInfinity && <p class="notice">Some values are infinite, and are not drawn.</p>}
    </>
  );
}

function Values({series, display, earlierName}: Shown) {
  const rows = series.flatMap(({labels, points, earlier = []}) => {
    const [values, pastValues] = [new Map(points), new Map(earlier)];
    const times = [...new Set([...values.keys(), ...pastValues.keys()])].sort((a, b) => a - b);
    return times.map((time) => ({labels, time, value: values.get(time), past: pastValues.get(time)}));
  });
  const textOf = (value = '–') =>
    hasFormat(display) && value !== '' && Number.isFinite(Number(value)) ? format(Number(value), display) : clip(value, 1000);
  const hasTimes = rows.some(({time}) => time !== rows[0].time);
  return (
    <>
      <Table heads={['Series', ...(hasTimes ? ['Time (UTC)'] : []), 'Value', ...(earlierName ? [earlierName] : [])]}>
        {rows.slice(0, maxListed).map(({labels, time, value, past}) => (
          <tr>
            <td class="mono">{clip(nameOf(labels), 1000)}</td>
            {hasTimes && <td class="muted">{formatTime(time)}</td>}
            <td class="mono">{textOf(value)}</td>
            {earlierName && <td class="mono muted">{textOf(past)}</td>}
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
