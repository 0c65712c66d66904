// The canvas under every chart over time: axes, dragging, the tooltip, and the marks for what is not whole.
import type {ComponentChildren} from 'preact';
import {useLayoutEffect, useRef, useState} from 'preact/hooks';
import uPlot from 'uplot';
import type {Coverage} from '../hooks';
import {day, floorTo, iso, minute, second, type Interval, type Period} from '../time';
import {compact} from '../values';

/** A Box is a part of a chart. Without low and high it has the full height. */
export interface Box extends Interval {
  low?: number;
  high?: number;
}

export interface PlotProps {
  period: Period;
  height?: number;
  /** A box that stays highlighted. */
  selection?: Box;
  /** Takes a dragged box, widened to whole buckets. */
  onDrag?(box: Box): void;
  coverage?: Coverage;
}

interface Props extends PlotProps {
  data: uPlot.AlignedData;
  series: uPlot.Series[];
  /** Changes whenever series does. */
  seriesKey: string;
  yRange(min: number, max: number): [number, number];
  yLabel?(value: number): string;
  /** The distances that ticks may have. */
  ySteps?: number[];
  dragsY?: boolean;
  /** A line shows a bucket by the segment that leads to its start. */
  hasLines?: boolean;
  paint?(plot: uPlot): void;
  tooltip(time: number, y: number): ComponentChildren;
}

export const themeColor = (name: string) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

function pixelsOf(plot: uPlot, {from, to, low, high}: Box): [left: number, top: number, width: number, height: number] {
  const [left, right] = [from, to].map((time) => Math.round(plot.valToPos(time, 'x', true)));
  const top = high === undefined ? plot.bbox.top : Math.round(plot.valToPos(high, 'y', true));
  const bottom = low === undefined ? plot.bbox.top + plot.bbox.height : Math.round(plot.valToPos(low, 'y', true));
  return [left, top, right - left, bottom - top];
}

export function fillBox(plot: uPlot, box: Box, color: string) {
  plot.ctx.fillStyle = color;
  plot.ctx.fillRect(...pixelsOf(plot, box));
}

function timeLabel(time: number, increment: number): string {
  const text = new Date(time).toISOString();
  if (time % day === 0) return increment > 20 * day ? iso(time).slice(0, 10) : text.slice(5, 10);
  if (increment < second) return text.slice(17, 23);
  return text.slice(11, increment < minute ? 19 : 16);
}

const drawnInterval = ({from, to, step}: Period): [number, number] => [floorTo(from, step), Math.ceil(to / step) * step];

/** knownUntil is the end of the period, or the time of the answer if that is earlier. */
export const knownUntil = ({period, coverage}: PlotProps) => Math.min(period.to, coverage ? Date.parse(coverage.now) : Infinity);

function paintMarks(plot: uPlot, props: Props) {
  const {period, selection, paint} = props;
  const expiredBefore = props.coverage?.expiredBefore ?? -Infinity;
  const [start, end] = drawnInterval(period);
  plot.ctx.save();
  plot.ctx.beginPath();
  plot.ctx.rect(plot.bbox.left, plot.bbox.top, plot.bbox.width, plot.bbox.height);
  plot.ctx.clip();
  paint?.(plot);
  // A bucket that the period cuts short is faded, or it would look like a drop.
  if (start < period.from) fillBox(plot, {from: start, to: start + period.step}, themeColor('faded'));
  const firstCut = floorTo(knownUntil(props), period.step);
  if (firstCut < end) fillBox(plot, {from: props.hasLines ? firstCut - period.step : firstCut, to: end}, themeColor('faded'));
  if (expiredBefore > start) fillBox(plot, {from: start, to: expiredBefore}, themeColor('expired'));
  if (selection) {
    fillBox(plot, selection, themeColor('selection'));
    plot.ctx.strokeStyle = themeColor('inside');
    plot.ctx.lineWidth = 2 * devicePixelRatio;
    plot.ctx.strokeRect(...pixelsOf(plot, selection));
  }
  plot.ctx.restore();
}

function draggedBox(plot: uPlot, {period, dragsY}: Props): Box {
  const {left, top, width, height} = plot.select;
  return {
    from: Math.max(period.from, floorTo(plot.posToVal(left, 'x'), period.step)),
    to: Math.min(period.to, Math.ceil(plot.posToVal(left + width, 'x') / period.step) * period.step),
    ...(dragsY && {low: Math.floor(plot.posToVal(top + height, 'y')), high: Math.ceil(plot.posToVal(top, 'y'))}),
  };
}

export function Plot(props: Props) {
  const {height = 200, data, seriesKey} = props;
  const element = useRef<HTMLDivElement>(null);
  const instance = useRef<uPlot | null>(null);
  const latest = useRef(props);
  latest.current = props;
  const [cursor, setCursor] = useState<{left: number; time: number; y: number; isRight: boolean}>();

  useLayoutEffect(() => {
    const container = element.current!;
    const axis: uPlot.Axis = {font: '11px Inter, sans-serif', stroke: () => themeColor('muted'), ticks: {show: false}};
    const onCursor = (plot: uPlot) => {
      const {left = -1, top = -1} = plot.cursor;
      const place = {left, time: plot.posToVal(left, 'x'), y: plot.posToVal(top, 'y'), isRight: left > plot.width / 2};
      setCursor(left < 0 ? undefined : place);
    };
    const onSelect = (plot: uPlot) => {
      const box = draggedBox(plot, latest.current);
      if (plot.select.width > 0 && box.from < box.to) latest.current.onDrag?.(box);
      plot.setSelect({left: 0, top: 0, width: 0, height: 0}, false);
    };
    const options: uPlot.Options = {
      width: container.clientWidth,
      height,
      ms: 1,
      padding: [8, 16, 0, 0],
      tzDate: (time) => uPlot.tzDate(new Date(time), 'Etc/UTC'),
      legend: {show: false},
      cursor: {y: false, points: {show: false}, drag: {x: !!props.onDrag, y: !!props.dragsY, setScale: false, dist: 4}},
      scales: {
        x: {range: () => drawnInterval(latest.current.period)},
        y: {range: (_, min, max) => latest.current.yRange(min ?? 0, max ?? 0)},
      },
      axes: [
        {
          ...axis,
          size: 26,
          space: 80,
          grid: {show: false},
          values: (_, times, _i, _s, step) => times.map((t) => timeLabel(t, step)),
        },
        {
          ...axis,
          size: 48,
          space: 24,
          ...(props.ySteps && {incrs: props.ySteps}),
          grid: {stroke: () => themeColor('grid'), width: 1},
          values: (_, ys) => ys.map(props.yLabel ?? compact),
        },
      ],
      series: [{}, ...props.series],
      hooks: {draw: [(plot) => paintMarks(plot, latest.current)], setCursor: [onCursor], setSelect: [onSelect]},
    };
    const plot = new uPlot(options, data, container);
    instance.current = plot;
    const resizing = new ResizeObserver(() => plot.setSize({width: container.clientWidth, height}));
    resizing.observe(container);
    const repaint = () => plot.redraw();
    addEventListener('themechange', repaint);
    return () => {
      removeEventListener('themechange', repaint);
      resizing.disconnect();
      plot.destroy();
    };
  }, [seriesKey, height]);
  useLayoutEffect(() => instance.current?.setData(data), [props]);

  const tooltip = cursor && props.tooltip(cursor.time, cursor.y);
  return (
    <div class="plot" role="img" aria-label="Chart over time">
      <div ref={element} />
      {tooltip && (
        <div class={cursor.isRight ? 'tooltip right' : 'tooltip'} style={{left: `${cursor.left + 48}px`}}>
          {tooltip}
        </div>
      )}
    </div>
  );
}
