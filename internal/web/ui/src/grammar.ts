// The language of the search box, which docs/reference/page.md describes.
//
//   any  = all {"OR" all}
//   all  = one {["AND"] one}
//   one  = ("NOT" | "-") one | "(" any ")" | field ":" "(" any ")" | field operator value | text
//
// A name is a field only if the dataset has it, since "user=bob" and "error: refused" are also things that logs say.
import type {Field} from './api';
import type {Filter} from './search';
import {clip, isValue, tryParseJSON, type Value} from './values';

export type Term =
  | {kind: 'and' | 'or'; terms: Term[]}
  | {kind: 'not'; term: Term}
  /** As SQL's search() reads it. */
  | {kind: 'text'; text: string}
  | {kind: 'filter'; filter: Filter}
  /** Each * stands for any text. */
  | {kind: 'pattern'; field: string; pattern: string};

/** A Clause is a term that all matching events meet, and how it was typed. */
export interface Clause {
  term: Term;
  typed: string;
}

export interface Reading {
  clauses: Clause[];
  /** The names that stand where a field could, and are none. */
  strangers: string[];
  /** Says what is searched for as text, and may have been meant otherwise. */
  notes: string[];
}

/** readWords throws an error that says what to change, if it can't read all of the text. */
export function readWords(text: string, fields: Field[]): Reading {
  return new Reader(text, fields).read();
}

// A single quote closes only at the end of a word, so that 'can't connect' is one phrase.
const quotation = /"([^"]*)"|[“”„«]([^“”»"]*)[“”»"]|['‘’‚](.*?)['‘’](?![\p{L}\p{N}])/suy;
const openingQuote = /["“”„«'‘’‚]/y;
const bareName = /[^\s"():=!<>]+/y;
const comparison = /\s*(?::?\s*([=<>]+~?|![=~]=?)|:(?!\/\/|:))/y;
const space = /\s*/y;
const keyword = /(?:AND|OR|NOT)(?=[\s()"“]|$)|(?:and|or|not|&&|\|\|?)(?=\s|$)/y;
const keywords = new Map([
  ['&&', 'AND'],
  ['||', 'OR'],
  ['|', 'OR'],
]);
const maxDepth = 32;

const negated = (term: Term): Term => ({kind: 'not', term});
const joined = (kind: 'and' | 'or', terms: Term[]): Term => (terms.length === 1 ? terms[0] : {kind, terms});
const allOf = (clauses: Clause[]) =>
  joined(
    'and',
    clauses.map((clause) => clause.term),
  );

/** boundOf gives the other side of a comparison a type that the field has. Quotes decide only if it has several. */
function boundOf(text: string, isQuoted: boolean, types: string[]): Value {
  const parsed = tryParseJSON(text) ?? (/^[+-]?(\d+\.?\d*|\.\d+)(e[+-]?\d+)?$/i.test(text) ? Number(text) : text);
  const isText = types.includes('string') && (isQuoted || types.length === 1);
  return !isText && isValue(parsed) ? parsed : text;
}

class Reader {
  private at = 0;
  private depth = 0;
  /** The field in whose parentheses the reader is, as in status:(500 OR 503). */
  private within?: string;
  private readonly strangers: string[] = [];
  private readonly notes = new Set<string>();

  constructor(
    private readonly text: string,
    private readonly fields: Field[],
  ) {}

  read(): Reading {
    const clauses = this.text.trim() === '' ? [] : this.any();
    if (this.at < this.text.length) this.fail('a “)” has no “(”');
    return {clauses, strangers: this.strangers, notes: [...this.notes]};
  }

  private fail(reason: string): never {
    throw new Error(`The search can’t be read: ${reason}. To search for text as it is, put it in double quotes.`);
  }

  private take(pattern: RegExp): RegExpExecArray | null {
    pattern.lastIndex = this.at;
    const match = pattern.exec(this.text);
    if (match) this.at = pattern.lastIndex;
    return match;
  }

  private peek<T>(look: () => T): T {
    const start = this.at;
    const seen = look();
    this.at = start;
    return seen;
  }

  private quoted(): string | undefined {
    const match = this.take(quotation);
    return match?.[1] ?? match?.[2] ?? match?.[3];
  }

  private atEnd(): boolean {
    this.take(space);
    return this.at === this.text.length || this.text[this.at] === ')';
  }

  /** head reads a name and an operator. */
  private head(): {field: string; operator: string; isKnown: boolean} | undefined {
    const field = this.quoted() ?? this.take(bareName)?.[0];
    const match = this.take(comparison);
    if (field === undefined || !match) return undefined;
    const operator = match[1] ?? ':';
    // Nobody looks for one instant, but many logs say "time=12ms".
    return {
      field,
      operator,
      isKnown: this.fields.some(({name}) => name === field) && (field !== 'time' || /[<>]/.test(operator)),
    };
  }

  private atCondition(): boolean {
    return this.peek(() => {
      this.take(/\s*-?/y);
      return this.text[this.at] === '(' || !!this.head()?.isKnown;
    });
  }

  /** Among words, "or", "not" and "|" are words too, as in "file not found". Beside a condition they can't be meant so. */
  private takeKeyword(wanted: 'AND' | 'OR' | 'NOT', before?: Term): boolean {
    this.take(space);
    const start = this.at;
    const word = this.take(keyword)?.[0] ?? '';
    if ((keywords.get(word) ?? word.toUpperCase()) === wanted) {
      const followsCondition = before !== undefined && (before.kind === 'not' ? before.term : before).kind !== 'text';
      if (!/^([a-z]+|\|)$/.test(word) || this.within !== undefined || followsCondition || this.atCondition()) return true;
      if (wanted !== 'NOT') this.notes.add(`“${word}” is searched for as text. To combine terms, write ${wanted}.`);
    }
    this.at = start;
    return false;
  }

  private any(): Clause[] {
    const start = this.at;
    const choices = [this.all()];
    while (this.takeKeyword('OR', choices.at(-1)!.at(-1)!.term)) choices.push(this.all());
    if (choices.length === 1) return choices[0];
    return [{term: joined('or', choices.map(allOf)), typed: this.text.slice(start, this.at).trim()}];
  }

  private all(): Clause[] {
    const clauses: Clause[] = [];
    for (;;) {
      const start = this.at;
      const term = this.one();
      clauses.push({term, typed: this.text.slice(start, this.at).trim()});
      if (this.atEnd() || this.peek(() => this.takeKeyword('OR', term))) return clauses;
      this.takeKeyword('AND', term);
    }
  }

  private nested(read: () => Term): Term {
    if (++this.depth > maxDepth) this.fail(`it is nested more than ${maxDepth} deep`);
    const term = read();
    this.depth--;
    return term;
  }

  private one(): Term {
    if (this.atEnd()) {
      const before = this.text.slice(0, this.at).trim().split(/\s/).at(-1)!;
      this.fail(before ? `a term must follow “${clip(before, 40)}”` : 'a “)” has no “(”');
    }
    if (this.takeKeyword('NOT') || this.take(/-(?=[^\s)-])/y) || this.takeBang()) return this.negation();
    const word = this.peek(() => this.take(keyword)?.[0]);
    if (word && /^(AND|OR|&&|\|\|)$/.test(word)) this.fail(`a term must come before ${word}`);
    if (this.take(/\(/y)) return this.group(this.within);
    if (this.within !== undefined) {
      if (this.atCondition()) this.fail(`the parentheses after ${this.within} may hold only its values`);
      return this.condition(this.within, this.take(/[<>]=?/y)?.[0] ?? ':');
    }
    const start = this.at;
    const head = this.head();
    if (head?.isKnown) return this.condition(head.field, head.operator);
    this.at = start;
    return this.words(head?.field);
  }

  /** A "!" negates only a condition, since "!important" is a word. */
  private takeBang(): boolean {
    return this.peek(() => this.take(/!/y) && this.atCondition()) ? !!this.take(/!/y) : false;
  }

  private negation(): Term {
    const isSign = this.within !== undefined && /^-\d/.test(this.text.slice(this.at - 1, this.at + 1));
    if (isSign) this.fail(`in the parentheses after ${this.within}, a “-” before a number could be its sign or NOT`);
    return negated(this.nested(() => this.one()));
  }

  private group(field: string | undefined): Term {
    const outer = this.within;
    this.within = field;
    const term = this.nested(() => allOf(this.any()));
    this.within = outer;
    if (!this.take(/\)/y)) this.fail('a “(” is not closed');
    return term;
  }

  /** run reads up to a space or a ")", but for those within its own quotes or parentheses, as in main.run(0x1). */
  private run(): string {
    const start = this.at;
    for (let open = 0; ;) {
      const piece = this.take(open > 0 ? /"[^"]*"|[^\s"]/y : /"[^"]*"|[^\s")]/y)?.[0];
      if (piece === undefined) break;
      open += Number(piece === '(') - Number(piece === ')');
    }
    if (this.text[this.at] === '"') this.fail('a quote is not closed');
    return this.text.slice(start, this.at);
  }

  /** phrase reads what is in quotes, if one opens here. */
  private phrase(): string | undefined {
    if (!this.peek(() => this.take(openingQuote))) return undefined;
    return this.quoted() ?? this.fail('a quote is not closed');
  }

  private words(name?: string): Term {
    const phrase = this.phrase();
    if (phrase?.includes('"')) this.fail('a phrase can’t hold a double quote');
    if (phrase?.trim() === '') this.fail('there is nothing between two quotes');
    const rest = this.run();
    const text = phrase === undefined ? rest : rest === '*' ? `"${phrase}*"` : `"${phrase}"${rest}`;
    if (name !== undefined && /^[\p{L}_@][\p{L}\p{N}_.@-]*$/u.test(name)) {
      this.strangers.push(name);
      this.notes.add(`${clip(text, 80)} is searched for as text, since it does not start with a known field.`);
    } else if (/^\d+$/.test(text)) {
      this.notes.add(`${text} is searched for only in text. For a field that holds a number, write field:${text}.`);
    } else if (/\*./.test(rest)) {
      this.notes.add(`In ${clip(text, 80)}, only a last * stands for other letters. After a field, as in body:*pay*, any does.`);
    }
    return {kind: 'text', text};
  }

  private condition(field: string, operator: string): Term {
    if (['!=', '!==', '<>'].includes(operator)) return negated(this.condition(field, ':'));
    const order = (['>', '>=', '<', '<='] as const).find((op) => op === operator);
    if (!order && !/^(:|=+)$/.test(operator)) this.fail(`${operator} is not one of : = != < <= > >=`);
    const isSpaced = this.take(space)![0] !== '';
    if (this.atEnd() || (isSpaced && this.peek(() => this.take(/(AND|OR|NOT)\s/y) || this.head()?.isKnown))) {
      this.fail(`${field}${operator} needs a value`);
    }
    if (this.take(/\(/y)) return order ? this.fail(`${field}${operator} takes one value`) : this.group(field);
    if (this.take(/[[{]\S+ TO /iy)) this.fail(`write a range as ${field}>=1 ${field}<=9`);

    const phrase = this.phrase();
    const text = phrase ?? this.run();
    if (order) {
      const {types} = this.fields.find(({name}) => name === field)!;
      return {kind: 'filter', filter: {field, op: order, value: boundOf(text, phrase !== undefined, types)}};
    }
    if (phrase === undefined && text === '*') return {kind: 'filter', filter: {field, op: '=', value: null, not: true}};
    if (phrase === undefined && text.includes('*')) return {kind: 'pattern', field, pattern: text};
    if (this.take(/\*/y)) return {kind: 'pattern', field, pattern: `${text}*`};
    return {kind: 'filter', filter: {field, op: ':', value: text}};
  }
}
