// Comparing a panel with an earlier period. The panel's own query is asked again for that period, so views and summaries serve both.
import {isExpiryWarning, now} from './api';
import {format} from './display';
import type {Coverage, Covered} from './hooks';
import {flattened, is, tokenize} from './outline';
import {formatSecond, parseDuration, type Period} from './time';
import {isNumber, isSame, messageOf, type Value} from './values';

export interface Earlier<E> {
  /** As in "7d earlier". */
  name: string;
  shift: number;
  data: E;
  /** Set if some of its events have expired. A search's buckets hold only from this time on, in the present period's time. */
  since?: number;
}

/** A Compared has no earlier figures if they would mislead. Its notes then say why. */
export interface Compared<E> {
  earlier?: Earlier<E>;
  notes: string[];
}

export const comparing = (compare: string): Compared<never> => ({notes: [`Reading ${compare} earlier…`]});

/** loadEarlier never fails, since the present figures hold without it. */
export async function loadEarlier<E>(
  compare: string,
  present: Coverage,
  load: (period: Period, shift: number) => Promise<Covered<E>>,
): Promise<Compared<E>> {
  const [name, shift] = [`${compare} earlier`, parseDuration(compare)];
  const {from, to, step} = present.period;
  // A range that has not ended is compared as far as it has come, or half a day would be set against a whole one.
  const period = {from: from - shift, to: Math.min(to, Math.ceil(now())) - shift, step};
  try {
    if (period.to <= period.from) throw new Error('the range has not begun');
    if (present.partial) throw new Error('shards are missing');
    const {data, coverage} = await load(period, shift);
    if (coverage.partial) throw new Error('shards are missing');
    // A query may read from before its range, and the cluster's warning says if that has expired.
    const hasExpired = coverage.expiredBefore > period.from || coverage.warnings.some(isExpiryWarning);
    const notes = coverage.warnings.filter((text) => !present.warnings.includes(text) && !isExpiryWarning(text));
    if (hasExpired)
      notes.push(`events before ${formatSecond(coverage.expiredBefore)} have expired, so figures that need them are left out.`);
    const since = hasExpired ? coverage.expiredBefore + shift : undefined;
    return {earlier: {name, shift, data, since}, notes: notes.map((note) => `${name}: ${note}`)};
  } catch (error) {
    return {notes: [`Not compared with ${name}: ${messageOf(error)}`]};
  }
}

/** ifWhole is for all figures but a search's buckets, since only those are known to need no events from before them. */
export const ifWhole = <E>(earlier?: Earlier<E>) => (earlier?.since === undefined ? earlier : undefined);

/** checkMovable refuses a statement that reads the clock, since the clock does not move back with the range. */
export function checkMovable(sql: string) {
  const tokens = flattened(tokenize(sql));
  const clock = tokens.find(
    (token, i) =>
      is(token, 'current_timestamp', 'current_date', 'current_time', 'localtimestamp', 'localtime') ||
      (is(token, 'now', 'clock_timestamp', 'statement_timestamp', 'transaction_timestamp') && tokens[i + 1]?.inner),
  );
  if (clock) throw new Error(`its SQL uses ${clock.text}, which does not move with the range.`);
}

/** changeOf says by what share a figure has changed. There is none of zero or less. */
export function changeOf(present: Value, earlier: Value): string | undefined {
  if (!isNumber(present) || !isNumber(earlier) || Number(earlier) <= 0) return undefined;
  if (isSame(present, earlier)) return 'no change';
  const areWhole = [present, earlier].every((n) => /^-?\d+$/.test(String(n)));
  const difference = areWhole ? Number(BigInt(String(present)) - BigInt(String(earlier))) : Number(present) - Number(earlier);
  if (difference === 0) return undefined;
  return `${difference > 0 ? 'up' : 'down'} ${format(Math.abs(difference) / Number(earlier), {unit: 'ratio', decimals: 1})}`;
}
