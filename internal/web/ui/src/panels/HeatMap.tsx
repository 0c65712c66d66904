// How a number is distributed over time. The rows are logarithmic.
import type uPlot from 'uplot';
import {Answered, Nothing} from '../components/Answered';
import {fillBox, Plot, type Box} from '../components/Plot';
import {useAnswers, type Ask} from '../hooks';
import type {Search} from '../search';
import {bucketSQL, intervalSQL, rangeSQL, rowsPerDecade, rowSQL, sourceSQL} from '../sql';
import {floorTo, formatTime, type Period} from '../time';
import {compact, figure, several} from '../values';
import type {ChartProps} from './Chart';

/** boundOf is the least value in a row. */
export const boundOf = (row: number) => 10 ** (row / rowsPerDecade);

async function loadCells(ask: Ask, search: Search, period: Period) {
  const source = sourceSQL(search, rangeSQL(period));
  const answer = await ask(
    `SELECT ${bucketSQL(intervalSQL(period.step))}, ${rowSQL(search.of)}, count(*)\n${source}\nGROUP BY 1, 2`,
  );
  const map = {cells: [] as {time: number; row: number; count: number}[], low: Infinity, high: -Infinity, most: 1, leftOut: 0};
  for (const [time, row, count] of answer.rows as [string, number | null, number][]) {
    if (row === null) {
      map.leftOut += count;
      continue;
    }
    map.cells.push({time: Date.parse(time), row, count});
    map.low = Math.min(map.low, row);
    map.high = Math.max(map.high, row + 1);
    map.most = Math.max(map.most, count);
  }
  return map;
}

export function HeatMap({search, clock, ...rest}: ChartProps) {
  const loaded = useAnswers(
    {...search, columns: [], by: ''},
    clock,
    (ask, period) => loadCells(ask, search, period),
    search.unknown_fields,
  );
  return (
    <Answered loaded={loaded}>
      {({cells, low, high, most, leftOut}, coverage) => {
        const {period} = coverage;
        if (cells.length === 0 && leftOut === 0) return <Nothing coverage={coverage} />;
        const paint = (plot: uPlot) => {
          for (const {time, row, count} of cells) {
            const heat = Math.log(1 + count) / Math.log(1 + most);
            const box: Box = {from: time, to: time + period.step, low: row, high: row + 1};
            fillBox(plot, box, `hsl(${195 + 40 * heat} 78% ${60 - 8 * heat}% / ${0.25 + 0.75 * heat})`);
          }
        };
        const tooltip = (time: number, y: number) => {
          const cell = cells.find((c) => c.time === floorTo(time, period.step) && c.row === Math.floor(y));
          if (!cell) return null;
          return (
            <>
              <b>{formatTime(cell.time)}</b>
              {several(cell.count, 'event')} from {figure(boundOf(cell.row))} to {figure(boundOf(cell.row + 1))}
            </>
          );
        };
        return (
          <>
            <p class="summary">
              {search.of}, with up to {several(most, 'event')} in a cell.
              {leftOut > 0 && ` Not drawn: ${several(leftOut, 'event')} without a value above zero.`}
            </p>
            {cells.length > 0 && (
              <Plot
                {...{period, coverage, paint, tooltip}}
                {...rest}
                data={[
                  [period.from, period.to],
                  [low, high],
                ]}
                series={[{paths: () => null, points: {show: false}}]}
                seriesKey="heat map"
                yRange={() => [low, high]}
                yLabel={(row) => compact(boundOf(row))}
                ySteps={[1, 2, 4, 12, 24, 60, 120, 600, 2400]}
                dragsY
              />
            )}
          </>
        );
      }}
    </Answered>
  );
}
