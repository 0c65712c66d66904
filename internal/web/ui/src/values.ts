// The values that events hold, as JSON and as text for people.

/** A Decimal is a number with more digits than a double holds, as SQL's numeric may be. */
export class Decimal {
  constructor(private readonly digits: string) {}

  toString() {
    return this.digits as `${number}`;
  }
}

/** An integer past 2^53 is a bigint, so that it is never rounded. */
export type Value = string | number | bigint | Decimal | boolean | null;

export const isNumber = (value: unknown) => typeof value === 'number' || typeof value === 'bigint' || value instanceof Decimal;

export const isSame = (a: Value | undefined, b: Value) => a === b || (isNumber(a) && isNumber(b) && String(a) === String(b));

const significantDigits = (number: string) => number.replace(/e.*|\D/gi, '').replace(/^0+|0+$/g, '');

export function parseJSON(text: string): any {
  return JSON.parse(text, (_key, value, context?: {source?: string}) => {
    if (typeof value !== 'number') return value;
    const source = context?.source;
    if (source === undefined) {
      if (Math.abs(value) > Number.MAX_SAFE_INTEGER)
        throw new Error('This browser would round a large integer. Use a newer one.');
      return value;
    }
    if (/^-?\d+$/.test(source)) return Number.isSafeInteger(value) ? value : BigInt(source);
    return significantDigits(source) === significantDigits(String(value)) ? value : new Decimal(source);
  });
}

export function toJSON(value: unknown, indent?: number): string {
  const {rawJSON} = JSON as unknown as {rawJSON(text: string): unknown};
  const exact = (member: unknown) => (isNumber(member) && typeof member !== 'number' ? rawJSON(String(member)) : member);
  return JSON.stringify(value, (_key, member) => exact(member), indent);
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
  return value === null || isNumber(value) || typeof value === 'string' || typeof value === 'boolean';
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
export function figure(n: number | bigint | Decimal): string {
  return (Math.abs(Number(n)) >= 1000 ? wholeFormat : fractionFormat).format(n instanceof Decimal ? n.toString() : n);
}

export const compact = (n: number) => compactFormat.format(n);

export const several = (n: number, thing: string) => `${figure(n)} ${thing}${n === 1 ? '' : 's'}`;

export function percent(share: number): string {
  if (share > 0 && share < 0.01) return '<1%';
  if (share > 0.99 && share < 1) return '>99%';
  return `${Math.round(100 * share)}%`;
}

export const messageOf = (error: unknown) => (error instanceof Error ? error.message : String(error));
