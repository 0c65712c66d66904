import uPlot from 'uplot';
import {axisOf, format, knownUnits, type Display} from '../display';
import {describeValues, type Filter} from '../search';
import {formatTime} from '../time';
import type {Numeric} from '../values';
import {FilterButtons, type OnFilter} from './controls';
import {knownUntil, Plot, themeColor, type PlotProps} from './Plot';

export type Points = (Numeric | null)[];

export interface Series {
  name: string;
  color: string;
  /** One for each time. null is a gap: no value, or none that is known. */
  values: Points;
  /** The earlier period's values, each at the time that it is compared with. */
  earlier?: Points;
  /** One for each field that the series is of. */
  filters?: Filter[];
}

export const palette = ['#4c6ef5', '#12b886', '#f76707', '#ae3ec9', '#fab005', '#15aabf', '#e64980', '#74b816'];
export const otherColor = '#98a2b3';

interface Props extends PlotProps {
  /** The start of each bucket, rising. */
  times: number[];
  series: Series[];
  /** Draws stacked bars in place of lines. */
  stacked?: boolean;
  display?: Display;
  /** Names the earlier period, if the series have one. */
  earlierName?: string;
  threshold?: number;
  onFilter?: OnFilter;
}

/** A Line is what is drawn of a series. */
interface Line {
  color: string;
  values: (number | null)[];
  isEarlier?: boolean;
}

const numbersOf = (points: Points) => points.map((value) => (value === null ? null : Number(value)));

/** stack gives the running totals, highest first, so that each bar is painted over the taller one. */
function stack(lines: Line[]): Line[] {
  const totals: number[] = [];
  const stacked = lines.map((line) => {
    const values = line.values.map((value, i) => {
      totals[i] = (totals[i] ?? 0) + (value ?? 0);
      return value ? totals[i] : null;
    });
    return {...line, values};
  });
  return stacked.reverse();
}

/** linesOf gives stacked bars one line for the earlier period: that of their total. */
function linesOf({series, stacked, times}: Props): Line[] {
  const present = series.map(({color, values}) => ({color, values: numbersOf(values)}));
  const earlier = series.flatMap(({color, earlier}) => (earlier ? {color, values: numbersOf(earlier), isEarlier: true} : []));
  if (!stacked) return [...earlier, ...present];
  const totalAt = (i: number) => (earlier[0].values[i] === null ? null : earlier.reduce((sum, {values}) => sum + values[i]!, 0));
  const total = earlier.length > 0 ? [{color: '', values: times.map((_, i) => totalAt(i)), isEarlier: true}] : [];
  return [...stack(present), ...total];
}

function styleOf({color, isEarlier}: Line, {stacked, coverage}: Props): uPlot.Series {
  if (stacked && !isEarlier)
    return {fill: color, width: 0, points: {show: false}, paths: uPlot.paths.bars!({size: [1, Infinity], gap: 1, align: 1})};
  // A value between two gaps has no line, so it gets a dot.
  const isolated = (plot: uPlot, index: number) => {
    const values = plot.data[index];
    return [...values.keys()].filter((i) => values[i] != null && values[i - 1] == null && values[i + 1] == null);
  };
  if (isEarlier) {
    const stroke = () => (stacked ? themeColor('text') : `${color}aa`);
    // Over bars, a value holds for its whole bucket.
    const paths = stacked ? {paths: uPlot.paths.stepped!({align: 1})} : {};
    return {stroke, width: 1.2, dash: [2, 3], ...paths, points: {show: false, filter: isolated, size: 5, stroke}};
  }
  return {
    stroke: color,
    width: 1.6,
    dash: coverage?.partial ? [4, 4] : undefined,
    points: {show: false, filter: isolated, size: 5, fill: color},
  };
}

export function TimeChart(props: Props) {
  const {times, series, stacked, coverage, threshold, period, display, earlierName, onFilter} = props;
  const partial = coverage?.partial;
  const drawn = linesOf(props);
  const textOf = (value: Numeric | null) => (value === null ? (partial ? 'unknown' : '–') : format(value, display));
  const yRange = (min: number, max: number): [number, number] => {
    const [low, high] = [Math.min(0, min, threshold ?? 0), Math.max(0, max, threshold ?? 0)];
    return [1.08 * low, 1.08 * high || 1];
  };
  const paint = (plot: uPlot) => {
    if (threshold === undefined) return;
    plot.ctx.fillStyle = themeColor('bad');
    plot.ctx.fillRect(plot.bbox.left, plot.valToPos(threshold, 'y', true) - 1, plot.bbox.width, 2);
  };
  const tooltip = (time: number) => {
    const i = times.findLastIndex((start) => start <= time);
    if (i < 0) return null;
    const isCut = times[i] < period.from || times[i] + period.step > knownUntil(props);
    return (
      <>
        <b>{formatTime(times[i])}</b>
        {(partial || isCut) && <i>{partial ? 'partial answer' : 'this bucket is not whole'}</i>}
        {series.map(({name, color, values, earlier}) => (
          <div class="row">
            <span class="swatch" style={{background: color}} />
            <span class="grow clip">{name}</span>
            {textOf(values[i])}
            {earlier && <span class="earlier">({textOf(earlier[i])})</span>}
          </div>
        ))}
        {earlierName && <small>In brackets: {earlierName}</small>}
      </>
    );
  };
  return (
    <>
      <Plot
        {...props}
        data={[times, ...drawn.map((s) => s.values)]}
        series={drawn.map((s) => styleOf(s, props))}
        seriesKey={[stacked, partial, earlierName, display?.unit, ...drawn.map((s) => s.color)].join()}
        {...axisOf(display)}
        hasLines={!stacked}
        yRange={yRange}
        paint={paint}
        tooltip={tooltip}
      />
      <ul class="legend">
        {series.map(({name, color, filters}) => (
          <li>
            <span class="swatch" style={{background: color}} />
            {filters?.map((filter) => (
              <>
                <span class="clip" title={filter.field}>
                  {describeValues(filter)}
                </span>
                <FilterButtons filter={filter} onFilter={onFilter} />
              </>
            )) ?? <span class="clip">{name}</span>}
          </li>
        ))}
        {earlierName && (
          <li class="muted">
            <span class="swatch dotted" />
            {stacked && series.length > 1 ? `all, ${earlierName}` : earlierName}
          </li>
        )}
        {display?.unit && !knownUnits.includes(display.unit) && <li class="muted">in {display.unit}</li>}
      </ul>
    </>
  );
}
