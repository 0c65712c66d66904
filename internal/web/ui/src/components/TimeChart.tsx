import uPlot from 'uplot';
import type {Filter} from '../search';
import {formatTime} from '../time';
import {figure, label} from '../values';
import {FilterButtons, type OnFilter} from './controls';
import {knownUntil, Plot, themeColor, type PlotProps} from './Plot';

export interface Series {
  name: string;
  color: string;
  /** One for each time. null is a gap: no value, or none that is known. */
  values: (number | null)[];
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

  threshold?: number;
  onFilter?: OnFilter;
}

/** stack gives the running totals, highest first, so that each bar is painted over the taller one. */
function stack(series: Series[]): Series[] {
  const totals: number[] = [];
  const stacked = series.map((s) => {
    const values = s.values.map((value, i) => {
      totals[i] = (totals[i] ?? 0) + (value ?? 0);
      return value ? totals[i] : null;
    });
    return {...s, values};
  });
  return stacked.reverse();
}

function styleOf(color: string, {stacked, coverage}: Props): uPlot.Series {
  if (stacked)
    return {fill: color, width: 0, points: {show: false}, paths: uPlot.paths.bars!({size: [1, Infinity], gap: 1, align: 1})};
  // A value between two gaps has no line, so it gets a dot.
  const isolated = (plot: uPlot, index: number) => {
    const values = plot.data[index];
    return [...values.keys()].filter((i) => values[i] != null && values[i - 1] == null && values[i + 1] == null);
  };
  return {
    stroke: color,
    width: 1.6,
    dash: coverage?.partial ? [4, 4] : undefined,
    points: {show: false, filter: isolated, size: 5, fill: color},
  };
}

export function TimeChart(props: Props) {
  const {times, series, stacked, coverage, threshold, period, onFilter} = props;
  const partial = coverage?.partial;
  const drawn = stacked ? stack(series) : series;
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
        {series.map(({name, color, values}) => (
          <div class="row">
            <span class="swatch" style={{background: color}} />
            <span class="grow clip">{name}</span>
            {values[i] === null ? (partial ? 'unknown' : '–') : figure(values[i])}
          </div>
        ))}
      </>
    );
  };
  return (
    <>
      <Plot
        {...props}
        data={[times, ...drawn.map((s) => s.values)]}
        series={drawn.map((s) => styleOf(s.color, props))}
        seriesKey={[stacked, partial, ...drawn.map((s) => s.color)].join()}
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
                  {label(filter.value)}
                </span>
                <FilterButtons filter={filter} onFilter={onFilter} />
              </>
            )) ?? <span class="clip">{name}</span>}
          </li>
        ))}
      </ul>
    </>
  );
}
