// The values that events hold, as JSON and as text for people.

/** An integer past 2^53 is a bigint, so that it is never rounded. */
export type Value = string | number | bigint | boolean | null;

export function parseJSON(text: string): any {
  return JSON.parse(text, (_key, value, context?: {source?: string}) => {
    if (!Number.isInteger(value) || Number.isSafeInteger(value)) return value;
    if (context?.source === undefined) throw new Error('This browser would round a large integer. Use a newer one.');
    return /^-?\d+$/.test(context.source) ? BigInt(context.source) : value;
  });
}

export function toJSON(value: unknown, indent?: number): string {
  const {rawJSON} = JSON as unknown as {rawJSON(text: string): unknown};
  return JSON.stringify(value, (_key, member) => (typeof member === 'bigint' ? rawJSON(String(member)) : member), indent);
}

/** tryParseJSON gives undefined for text that is not JSON. */
export function tryParseJSON(text: string | null): any {
  try {
    return parseJSON(text ?? '');
  } catch {
    return undefined;
  }
}

export function isValue(value: unknown): value is Value {
  return value === null || ['string', 'number', 'bigint', 'boolean'].includes(typeof value);
}

export function clip(text: string, length: number): string {
  return text.length > length ? `${text.slice(0, length)}…` : text;
}

/** label names a value. A string is quoted where it could be taken for something else, as "200" could. */
export function label(value: Value): string {
  if (value === null) return '(none)';
  if (typeof value !== 'string') return String(value);
  const isAmbiguous = /^(|-?\d+(\.\d+)?|true|false|\(none\)|\(other\)|\s.*|.*\s)$/s.test(value);
  return clip(isAmbiguous ? `"${value}"` : value, 300);
}

const wholeFormat = new Intl.NumberFormat('en', {maximumFractionDigits: 0});
const fractionFormat = new Intl.NumberFormat('en', {maximumSignificantDigits: 4});
const compactFormat = new Intl.NumberFormat('en', {notation: 'compact', maximumSignificantDigits: 3});

/** figure rounds for reading, but never to zero. */
export function figure(n: number | bigint): string {
  return typeof n === 'bigint' || Math.abs(n) >= 1000 ? wholeFormat.format(n) : fractionFormat.format(n);
}

export const compact = (n: number) => compactFormat.format(n);

export const several = (n: number, thing: string) => `${figure(n)} ${thing}${n === 1 ? '' : 's'}`;

export function percent(share: number): string {
  if (share > 0 && share < 0.01) return '<1%';
  if (share > 0.99 && share < 1) return '>99%';
  return `${Math.round(100 * share)}%`;
}

export const messageOf = (error: unknown) => (error instanceof Error ? error.message : String(error));
