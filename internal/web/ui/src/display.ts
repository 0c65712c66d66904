// How a panel writes its figures: their unit and their decimals.
import type {Measure} from './search';
import {compact, Decimal, figure, isNumber, label, type Numeric, type Value} from './values';

/** A Display holds the keys that any kind of panel may have. */
export interface Display {
  unit?: string;
  decimals?: number;
  /** How much earlier the period is that the panel is compared with, such as 7d. */
  compare?: string;
}

/** A Scale lists a unit's multiples, rising, each with its size in the first. */
type Scale = [symbol: string, size: number][];

const durations: Scale = [
  [' ns', 1],
  [' µs', 1e3],
  [' ms', 1e6],
  [' s', 1e9],
  [' min', 60e9],
  [' h', 3600e9],
  [' d', 86400e9],
];
const sizes: Scale = ['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB', 'EiB'].map((symbol, i) => [` ${symbol}`, 1024 ** i]);
const percents: Scale = [['%', 1]];

/** Each known unit has a scale, and its own size on that. Any other unit is written after the figure, as it is. */
const units = new Map<string, [Scale, number]>([
  ['ns', [durations, 1]],
  ['us', [durations, 1e3]],
  ['ms', [durations, 1e6]],
  ['s', [durations, 1e9]],
  ['bytes', [sizes, 1]],
  ['percent', [percents, 1]],
  ['ratio', [percents, 100]],
]);

export const knownUnits = [...units.keys()];

export const isShare = ({unit = ''}: Display) => units.get(unit)?.[0] === percents;

/** scaled gives a number in the multiple that suits it. It keeps all its digits if that is the unit itself. */
function scaled(n: Numeric, unit = ''): [Numeric, symbol: string] {
  const [scale, own] = units.get(unit) ?? [[[unit && ` ${unit}`, 1]], 1];
  const size = Math.abs(Number(n)) * own || own;
  const [symbol, multiple] = scale.findLast(([, multiple]) => multiple <= size) ?? scale[0];
  return [multiple === own ? n : (Number(n) * own) / multiple, symbol];
}

const fixedFormats = Array.from(
  {length: 7},
  (_, digits) => new Intl.NumberFormat('en', {minimumFractionDigits: digits, maximumFractionDigits: digits}),
);

/** format rounds for reading. It never gives zero for what is not, nor 100% for less. */
export function format(n: Numeric, display: Display = {}): string {
  const {decimals} = display;
  const [amount, symbol] = scaled(n, display.unit);
  const [fixed, least] = [fixedFormats[decimals ?? 2], 10 ** -(decimals ?? 2)];
  const text = decimals === undefined ? figure(amount) : fixed.format(amount instanceof Decimal ? amount.toString() : amount);
  const [exact, shown] = [Number(amount), Number(text.replaceAll(',', ''))];
  if (shown === 0 && exact !== 0) return `${exact > 0 ? '<' : '>-'}${fixed.format(least)}${symbol}`;
  if (shown === 100 && exact < 100 && isShare(display)) return `>${fixed.format(100 - least)}${symbol}`;
  return text + symbol;
}

export const formatValue = (value: Value, display?: Display) => (isNumber(value) ? format(value, display) : label(value));

export const hasFormat = ({unit, decimals}: Display = {}) => !!unit || decimals !== undefined;

/** axisOf gives what a chart's axis needs for a unit. One of the user's own is too long for each tick. */
export function axisOf({unit = ''}: Display = {}) {
  if (!units.has(unit)) return {yLabel: compact};
  const yLabel = (n: number) => {
    const [amount, symbol] = scaled(n, unit);
    return n === 0 ? '0' : compact(Number(amount)) + symbol;
  };
  return {yLabel, yWidth: 62, ySteps: unit === 'bytes' ? Array.from({length: 64}, (_, i) => 2 ** i) : undefined};
}

/** quantityOf is the same for measures whose figures have the same unit. */
function quantityOf({measure, of}: Measure): string {
  if (measure === 'count' || measure === 'distinct') return 'count';
  return measure === 'ratio' ? 'ratio' : `field ${of}`;
}

/** leadOf says what a search's unit is of: its first measure that is no count, if it has one. */
export const leadOf = (measures: Measure[]) => measures.map(quantityOf).find((quantity) => quantity !== 'count') ?? 'count';

/** displayOf keeps a unit from the measures that it is not of, as milliseconds from a count. A ratio's figure is never in percent. */
export function displayOf(measure: Measure, all: Measure[], display: Display = {}): Display {
  if (quantityOf(measure) !== leadOf(all)) return {};
  return measure.measure === 'ratio' && (isShare(display) || display.unit === '%') ? {...display, unit: 'ratio'} : display;
}
