// The outline of a statement: its SELECTs, their clauses, and the tables that they read.
// The cluster judges whether SQL is valid, so nothing here fails on a statement that is not.

/** A Token is a word, a literal, a sign, or all that is within a pair of brackets. */
export interface Token {
  text: string;
  start: number;
  /** Whether a space or a comment comes before it. */
  isSpaced: boolean;
  inner?: Token[];
}

const tokenPattern = new RegExp(
  [
    /--[^\n\r]*/,
    /\/\*/,
    /[eE]'(?:[^'\\]|\\[^]|''|'\s*[\n\r]\s*')*'?/,
    /'(?:[^']|'')*'?/,
    /"(?:[^"]|"")*"?/,
    /(\$[\w\u0080-\uffff]*\$)[^]*?(?:\1|$)/,
    /\d*\.\d+(?:[eE][+-]?\d+)?/,
    /[\w$\u0080-\uffff]+/,
    /::|[<>!]=|<>|\S/,
  ]
    .map((pattern) => pattern.source)
    .join('|'),
  'g',
);

/** endOfComment allows for comments within comments, as PostgreSQL does. */
function endOfComment(sql: string, start: number): number {
  let depth = 0;
  for (const mark of sql.slice(start).matchAll(/\/\*|\*\//g)) {
    depth += mark[0] === '/*' ? 1 : -1;
    if (depth === 0) return start + mark.index + 2;
  }
  return sql.length;
}

/** tokenize leaves out comments. */
export function tokenize(sql: string): Token[] {
  const top: Token[] = [];
  const open: Token[] = [];
  const pattern = new RegExp(tokenPattern);
  for (let end = 0, match; (match = pattern.exec(sql));) {
    const [text] = match;
    if (text === '/*') pattern.lastIndex = endOfComment(sql, match.index);
    if (text === '/*' || text.startsWith('--')) continue;
    const token: Token = {text, start: match.index, isSpaced: match.index > end};
    end = pattern.lastIndex;
    const closed = text === ')' || text === ']' ? open.pop() : undefined;
    if (closed) {
      closed.text = sql.slice(closed.start, end);
      continue;
    }
    (open.at(-1)?.inner ?? top).push(token);
    if (text === '(' || text === '[') {
      token.inner = [];
      open.push(token);
    }
  }
  return top;
}

/** written gives tokens as SQL on one line. */
export function written(tokens: Token[]): string {
  const textOf = ({text, inner}: Token) => (inner ? text[0] + written(inner) + (text[0] === '(' ? ')' : ']') : text);
  return tokens.map((token, i) => (i > 0 && token.isSpaced ? ' ' : '') + textOf(token)).join('');
}

export const flattened = (tokens: Token[]): Token[] => tokens.flatMap((token) => [token, ...flattened(token.inner ?? [])]);

export const is = (token: Token | undefined, ...words: string[]) => !!token && words.includes(token.text.toLowerCase());

/** nameOf gives the name that a token stands for, if it could be one. */
export function nameOf(token?: Token): string | undefined {
  if (token?.text.startsWith('"')) return token.text.slice(1, -1).replaceAll('""', '"');
  if (!token || !/^[a-z_\u0080-\uffff][\w$\u0080-\uffff]*$/i.test(token.text)) return undefined;
  return token.text.replace(/[A-Z]/g, (letter) => letter.toLowerCase());
}

export function split(tokens: Token[], isSeparator: (token: Token) => boolean): Token[][] {
  const parts: Token[][] = [[]];
  for (const token of tokens) {
    if (isSeparator(token)) parts.push([]);
    else parts.at(-1)!.push(token);
  }
  return parts.filter((part) => part.length > 0);
}

export const itemsOf = (tokens: Token[] = []) => split(tokens, (token) => is(token, ','));

export interface Table {
  /** The name by which its SELECT knows it. */
  alias?: string;
  /** Set if it is a dataset. */
  dataset?: string;
  /** The SELECTs that give its rows, if it is a subquery or comes from WITH. */
  selects: Select[];
}

export interface Select {
  /** Each clause by its first word, in lower case. */
  clauses: Map<string, Token[]>;
  tables: Table[];
  /** Its tokens, also those in brackets, but not those of its subqueries. */
  own: Token[];
}

const clauseWords = ['select', 'from', 'where', 'having', 'window', 'limit', 'offset', 'fetch'];
const afterTable = ['on', 'using', 'left', 'right', 'full', 'inner', 'cross', 'natural'];

function clausesOf(tokens: Token[]): Map<string, Token[]> {
  const clauses = new Map<string, Token[]>();
  let clause: Token[] = [];
  for (let i = 0; i < tokens.length; i++) {
    const hasBy = is(tokens[i], 'group', 'order') && is(tokens[i + 1], 'by');
    // "IS DISTINCT FROM" and "t.limit" begin no clause.
    if (hasBy || (is(tokens[i], ...clauseWords) && !is(tokens[i - 1], 'distinct', '.', 'as'))) {
      clauses.set(tokens[i].text.toLowerCase(), (clause = []));
      if (hasBy) i++;
    } else {
      clause.push(tokens[i]);
    }
  }
  return clauses;
}

const isQuery = (tokens: Token[] = []): boolean =>
  tokens.some((token) => is(token, 'select', 'union', 'intersect', 'except')) ||
  (tokens.length === 1 && isQuery(tokens[0].inner));

/** selectsOf lists all of a statement's SELECTs, each after those that it reads. */
export function selectsOf(statement: Token[]): Select[] {
  const all: Select[] = [];
  const subqueries = new Map<Token, Select[]>();

  const readTables = (from: Token[], named: Map<string, Select[]>): Table[] =>
    split(from, (token) => is(token, ',', 'join')).flatMap((item) => {
      const [first, ...rest] = item.slice(is(item[1], '.') ? 2 : is(item[0], 'lateral') ? 1 : 0);
      if (first?.inner && !subqueries.has(first)) return readTables(first.inner, named);
      const name = rest[0]?.inner ? undefined : nameOf(first); // A function's is followed by its arguments.
      const selects = subqueries.get(first) ?? named.get(name ?? '');
      const alias = rest.find((token) => !token.inner && !is(token, 'as'));
      return {
        alias: (is(alias, ...afterTable) ? undefined : nameOf(alias)) ?? name,
        dataset: selects ? undefined : name,
        selects: selects ?? [],
      };
    });

  const readQuery = (tokens: Token[], outer: Map<string, Select[]>): Select[] => {
    const named = new Map(outer);
    const body = is(tokens[0], 'with') ? tokens.findIndex((t, i) => is(t, 'select') || (t.inner && tokens[i - 1].inner)) : 0;
    for (const item of itemsOf(tokens.slice(1, body))) {
      named.set(nameOf(item[is(item[0], 'recursive') ? 1 : 0]) ?? '', readQuery(item.at(-1)!.inner ?? [], named));
    }
    const ownOf = (part: Token[]): Token[] =>
      part.flatMap((token) => {
        if (!isQuery(token.inner)) return [token, ...ownOf(token.inner ?? [])];
        subqueries.set(token, readQuery(token.inner!, named));
        return [];
      });
    return split(tokens.slice(body), (token) => is(token, 'union', 'intersect', 'except', ';')).flatMap((side) => {
      const part = side.slice(is(side[0], 'all', 'distinct') ? 1 : 0);
      if (part[0]?.inner) return readQuery(part[0].inner, named);
      const [own, clauses] = [ownOf(part), clausesOf(part)];
      all.push({own, clauses, tables: readTables(clauses.get('from') ?? [], named)});
      return all.at(-1)!;
    });
  };
  readQuery(statement, new Map());
  return all;
}

/** readsDataset reports whether a table's rows come from a dataset, through however many subqueries. */
export function readsDataset(table: Table, dataset: string): boolean {
  const reached = new Set([table]);
  for (const {selects} of reached) selects.flatMap((select) => select.tables).forEach((inner) => reached.add(inner));
  return [...reached].some((inner) => inner.dataset === dataset);
}

/** conjunctsOf splits a condition into those that it joins by AND. */
export function conjunctsOf(tokens: Token[] = []): Token[][] {
  let [cases, betweens, hasOr] = [0, 0, false];
  const parts = split(tokens, (token) => {
    cases += Number(is(token, 'case')) - Number(is(token, 'end'));
    if (cases > 0) return false;
    hasOr ||= is(token, 'or');
    if (is(token, 'between')) betweens++;
    if (!is(token, 'and')) return false;
    if (betweens === 0) return true;
    betweens--;
    return false;
  });
  if (hasOr) return [tokens];
  return parts.flatMap((part) => (part.length === 1 && part[0].inner && !isQuery(part) ? conjunctsOf(part[0].inner) : [part]));
}
