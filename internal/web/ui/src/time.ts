// Ranges of time. All times are milliseconds since 1970, and are shown in UTC, as SQL has them.

export const second = 1000;
export const minute = 60 * second;
export const hour = 60 * minute;
export const day = 24 * hour;

/** An Interval includes from, and excludes to. */
export interface Interval {
  from: number;
  to: number;
}

/** A Range is what the user chose: an interval, or a length such as "15m" that ends now. */
export type Range = Interval | {last: string};

/** A Period is a range at one moment, with the width of its charts' buckets. */
export interface Period extends Interval {
  step: number;
}

const units: [string, number][] = [
  ['d', day],
  ['h', hour],
  ['m', minute],
  ['s', second],
  ['ms', 1],
];

/** parseDuration reads whole numbers with units, as in 15m or 1h30m, and gives NaN for anything else. */
export function parseDuration(text: string): number {
  const [, ...counts] = /^(?:(\d{1,4})d)?(?:(\d{1,4})h)?(?:(\d{1,4})m)?(?:(\d{1,4})s)?$/.exec(text) ?? [];
  return counts.reduce((sum, count, i) => sum + Number(count ?? 0) * units[i][1], 0) || NaN;
}

export function formatDuration(ms: number): string {
  const [name, size] = units.find(([, size]) => ms % size === 0) ?? ['ms', 1];
  return `${ms / size}${name}`;
}

const steps = [1, 10, 100, ...'1s 2s 5s 10s 30s 1m 2m 5m 10m 30m 1h 3h 6h 12h 1d 7d 30d 365d'.split(' ').map(parseDuration)];
const maxBuckets = 190;

export const floorTo = (time: number, step: number) => Math.floor(time / step) * step;

export function resolve(range: Range, now: number): Period {
  const length = 'last' in range ? parseDuration(range.last) : range.to - range.from;
  const step = steps.find((step) => length / step <= maxBuckets) ?? steps[steps.length - 1];
  if ('last' in range) return {from: floorTo(now - length, step), to: Math.floor(now), step};
  return {from: range.from, to: range.to, step};
}

/** bucketsOf lists the start of each bucket. The first may lie before the period. */
export function bucketsOf({from, to, step}: Period): number[] {
  const first = floorTo(from, step);
  return Array.from({length: Math.ceil((to - first) / step)}, (_, i) => first + i * step);
}

export const iso = (time: number) => new Date(time).toISOString().replace('.000Z', 'Z');

export const formatTime = (time: number) => iso(time).replace('T', ' ').replace('Z', '');

export const formatSecond = (time: number) => formatTime(floorTo(time, second));

/** formatRecent leaves out the date, if it is that of now. */
export const formatRecent = (time: number, now: number) =>
  formatSecond(time).slice(floorTo(time, day) === floorTo(now, day) ? 11 : 0);

/** formatStamp shows an RFC 3339 time to the second. */
export const formatStamp = (stamp: string) => formatSecond(Date.parse(stamp));

export function formatInterval({from, to}: Interval): string {
  const [start, end] = [from, to].map(to - from > minute ? formatSecond : formatTime);
  return `${start} – ${start.slice(0, 10) === end.slice(0, 10) ? end.slice(11) : end}`;
}

/** parseTime reads a date with an optional time, in UTC unless it has an offset. It gives NaN for anything else. */
export function parseTime(text: string): number {
  const match = /^(\d{4}-\d\d-\d\d)(?:[T ](\d\d:\d\d(?::\d\d(?:\.\d+)?)?) ?(Z|[+-]\d\d:\d\d)?)?$/.exec(text.trim());
  // Date.parse would take November 31 for December 1.
  if (!match || new Date(match[1]).getUTCDate() !== Number(match[1].slice(8))) return NaN;
  return Date.parse(`${match[1]}T${match[2] ?? '00:00'}${match[3] ?? 'Z'}`);
}
