import {count, el, svg} from './dom.js';

const maxSeries = 8, maxBars = 20, height = 270, pad = {left: 52, right: 30, top: 10, bottom: 24};
const short = new Intl.NumberFormat('en', {notation: 'compact', maximumSignificantDigits: 4}).format;

// plot draws lines if an answer has a time and numbers, or else bars of its last number.
// Unless they are named in keys, the columns that tell series apart are those that are no numbers.
export function plot(into, {columns, rows}, keys) {
  const where = test => columns.flatMap((c, i) => test(c, i) ? [i] : []);
  const [time] = where(c => c.type === 'time');
  keys ??= where(c => c.type !== 'time' && c.type !== 'number');
  const values = where((c, i) => c.type === 'number' && !keys.includes(i));
  const label = row => keys.map(k => String(row[k] ?? 'NULL'));
  if (!values.length || !rows.length || time === undefined && !keys.length) return into.replaceChildren();
  if (time === undefined) return bars(into, columns[values.at(-1)].name, rows.map(r => [label(r).join(' · '), Number(r[values.at(-1)])]));
  const series = new Map();
  for (const row of rows) for (const v of values) {
    if (row[v] === null || row[time] === null) continue;
    const id = JSON.stringify([keys.map(k => typeof row[k]), label(row), v]);
    const name = [...label(row), ...values.length > 1 || !keys.length ? [columns[v].name] : []].join(' · ');
    if (!series.has(id)) series.set(id, {name, points: []});
    series.get(id).points.push([Date.parse(row[time]), Number(row[v])]);
  }
  lines(into, [...series.values()]);
}

function extent(list, of) {
  return list.reduce(([low, high], item) => [Math.min(low, of(item)), Math.max(high, of(item))], [Infinity, -Infinity]);
}

function yTicks(low, high) {
  const rough = (high - low || 1) / 5, power = 10 ** Math.floor(Math.log10(rough));
  const step = power * ([1, 2, 5].find(m => m * power >= rough) ?? 10), first = Math.floor(low / step);
  return Array.from({length: Math.max(2, Math.ceil(high / step) - first + 1)}, (_, i) => (first + i) * step);
}

function timeTicks(from, to, most) {
  const day = 86400, rough = (to - from) / 1000 / most;
  const step = [1, 5, 10, 30, 60, 300, 600, 1800, 3600, 10800, 21600, day].find(s => s >= rough) ?? day * Math.ceil(rough / day);
  const [start, end] = step < 60 ? [11, 19] : step < day ? [to - from > day * 1000 ? 5 : 11, 16] : [0, 10];
  const ticks = [];
  for (let t = Math.ceil(from / 1000 / step) * step * 1000; t <= to; t += step * 1000) {
    ticks.push([t, new Date(t).toISOString().slice(start, end).replace('T', ' ')]);
  }
  return ticks;
}

// trace breaks a line where it has no value for a time that is sampled, so that a gap is not drawn as traffic.
function trace(points, stepMs, x, y) {
  return points.map(([t, v], i) => `${i && t - points[i - 1][0] <= 2.5 * stepMs ? 'L' : 'M'}${x(t).toFixed(1)} ${y(v).toFixed(1)}h0`).join('');
}

// lines draws the largest of series, each a {name, points: [[ms, value]]}.
export function lines(into, all) {
  if (!all.length) return into.replaceChildren();
  for (const s of all) s.weight = s.points.reduce((sum, p) => sum + Math.abs(p[1]), 0);
  // Sorting by name keeps each one's colour from one refresh to the next.
  const series = all.toSorted((a, b) => b.weight - a.weight).slice(0, maxSeries).sort((a, b) => a.name.localeCompare(b.name));
  const points = series.flatMap(s => s.points.sort((a, b) => a[0] - b[0]));
  const times = [...new Set(points.map(p => p[0]))].sort((a, b) => a - b);
  const gaps = times.slice(1).map((t, i) => t - times[i]).sort((a, b) => a - b);
  const [from, to] = [times[0], times.at(-1)], [low, high] = extent(points, p => p[1]);
  const ticks = yTicks(Math.min(0, low), Math.max(0, high)), width = into.clientWidth, right = width - pad.right, floor = height - pad.bottom;
  const x = t => pad.left + (t - from) / (to - from || 1) * (right - pad.left);
  const y = v => floor - (v - ticks[0]) / (ticks.at(-1) - ticks[0]) * (floor - pad.top);
  const cursor = svg('line', {x1: -1, x2: -1, y1: pad.top, y2: floor}), legend = el('div', {class: 'legend'});
  const describe = t => legend.replaceChildren(
    ...series.map((s, i) => el('span', {}, el('i', {class: `s${i}`}), s.name,
      t === undefined ? '' : el('b', {}, ` ${s.points.find(p => p[0] === t)?.[1].toLocaleString('en') ?? '–'}`))),
    el('small', {}, t === undefined ? 'UTC' : new Date(t).toISOString(), all.length > maxSeries ? ` · the largest ${maxSeries} of ${count(all.length)} series` : ''));
  const picture = svg('svg', {width, height, role: 'img', 'aria-label': 'Chart over time'},
    ...ticks.flatMap(v => [svg('line', {x1: pad.left, x2: right, y1: y(v), y2: y(v)}), svg('text', {x: pad.left - 8, y: y(v) + 4, 'text-anchor': 'end'}, short(v))]),
    ...timeTicks(from, to, Math.max(2, width / 100)).map(([t, text]) => svg('text', {x: x(t), y: height - 6, 'text-anchor': 'middle'}, text)),
    cursor, ...series.map((s, i) => svg('path', {class: `s${i}`, d: trace(s.points, gaps[gaps.length >> 1], x, y)})));
  picture.onpointermove = e => {
    const t = times.reduce((a, b) => Math.abs(x(a) - e.offsetX) <= Math.abs(x(b) - e.offsetX) ? a : b);
    for (const end of ['x1', 'x2']) cursor.setAttribute(end, x(t));
    describe(t);
  };
  picture.onpointerleave = () => describe();
  describe();
  into.replaceChildren(picture, legend);
}

function bars(into, name, all) {
  const shown = all.slice(0, maxBars), [low, high] = extent([['', 0], ...shown], b => b[1]), left = 190, pitch = 24;
  const x = v => left + (v - low) / (high - low || 1) * Math.max(0, into.clientWidth - left - 60);
  into.replaceChildren(
    svg('svg', {width: into.clientWidth, height: pitch * shown.length, role: 'img', 'aria-label': 'Bar chart'}, ...shown.flatMap(([label, v], i) => [
      svg('text', {x: left - 8, y: pitch * i + 14, 'text-anchor': 'end'}, label.length > 26 ? label.slice(0, 25) + '…' : label),
      svg('rect', {class: 's0', x: x(Math.min(0, v)), y: pitch * i + 2, width: Math.abs(x(v) - x(0)), height: 16, rx: 3}),
      svg('text', {x: x(Math.max(0, v)) + 6, y: pitch * i + 14}, short(v))])),
    el('small', {}, name, all.length > maxBars ? `, for the first ${maxBars} rows` : ''));
}
