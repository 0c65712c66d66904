// The events behind a rule. They are read from its SQL each time, so they can't fall behind it.
import {now} from './api';
import {rangeChanges, searchChanges, searchOf, type Changes} from './link';
import {
  conjunctsOf,
  flattened,
  is,
  itemsOf,
  nameOf,
  selectsOf,
  split,
  tokenize,
  written,
  type Select,
  type Token,
} from './outline';
import type {Labels, Rule} from './rules';
import {maxGroupings, measures, readSearch, withFilters, type Filter, type Search} from './search';
import {isNameable, measureSQL, name, quoted} from './sql';
import {floorTo, minute, second} from './time';
import {isValue, tryParseJSON} from './values';

/** An Origin says which events a rule reads, and how its alerts' labels come from them. */
export interface Origin {
  search: Search;
  /** What the rule measures, if that is the share which those events have among others. */
  ratio?: Search;
  /** The expression behind each label that is known. An alert lacks a key's label only if it is NULL. */
  labels: Map<string, {expression: Token[]; isKey: boolean}>;
  /** What narrows the rule's events, and can't be put in a search. */
  leftOut: string[];
}

/** pathOf leads from the outermost SELECT to the first that reads a dataset. */
function pathOf(sql: string): {path: Select[]; readers: number} {
  const selects = selectsOf(tokenize(sql));
  const isReader = (select: Select) => select.tables.some((table) => table.dataset);
  const paths = new Map<Select, Select[]>();
  for (const select of selects) {
    const inner = select.tables.flatMap((table) => table.selects).find((other) => paths.has(other));
    if (isReader(select) || inner) paths.set(select, [select, ...(isReader(select) ? [] : paths.get(inner!)!)]);
  }
  return {path: [...paths.values()].at(-1) ?? [], readers: selects.filter(isReader).length};
}

const tableOf = (select?: Select) => select?.tables.find((table) => table.dataset);

const annotated = (rule: Rule) =>
  rule.annotations.explore ? searchOf(new URLSearchParams(rule.annotations.explore)) : undefined;

export const datasetOf = (rule: Rule) => annotated(rule)?.dataset ?? tableOf(pathOf(rule.sql ?? '').path.at(-1))?.dataset;

const fieldOf = (tokens: Token[]) =>
  tokens.length === 1 && !is(tokens[0], 'true', 'false', 'null') ? nameOf(tokens[0]) : undefined;

/** shapeOf is the same for expressions that differ only in spaces, case and needless quotes. */
const shapeOf = (tokens: Token[]): string =>
  tokens.map((t) => (t.inner ? `(${shapeOf(t.inner)})` : (nameOf(t) ?? t.text))).join(' ');

interface Column {
  name?: string;
  expression: Token[];
  isKey: boolean;
}

const operatorWords = 'and or not is in like ilike between case when then else distinct from at zone interval'.split(' ');
const closingWords = ['end', 'null', 'true', 'false'];

/** defaultName is the name that PostgreSQL gives a column without AS: its field's or its function's. */
function defaultName(expression: Token[]): string | undefined {
  const cast = expression.findIndex((token) => is(token, '::'));
  const tokens = expression.slice(is(expression[1], '.') ? 2 : 0, cast < 0 ? undefined : cast);
  const isNamed = tokens.length === 1 || is(tokens[0], 'case') || (tokens.length === 2 && tokens[1].inner);
  return (isNamed && nameOf(tokens[0])) || '?column?';
}

function columnsOf({clauses}: Select): Column[] {
  const list = clauses.get('select') ?? [];
  const isDistinctOn = is(list[0], 'distinct') && is(list[1], 'on');
  const isDistinct = is(list[0], 'distinct') && !isDistinctOn;
  const keys = [...itemsOf(clauses.get('group')), ...itemsOf(isDistinctOn ? list[2]?.inner : [])].map(shapeOf);
  return itemsOf(list.slice(isDistinctOn ? 3 : Number(isDistinct))).map((item, i) => {
    const [before, last] = [item.at(-2), item.at(-1)];
    const endsOperand = before && /[\w"')\]]$/.test(before.text) && !is(before, ...operatorWords);
    const alias = endsOperand && !is(last, ...closingWords) ? nameOf(last) : undefined;
    const expression = alias === undefined ? item : item.slice(0, is(before, 'as') ? -2 : -1);
    const isKey =
      isDistinct ||
      [String(i + 1), alias, shapeOf(expression), shapeOf(expression).replace(/ :: \w+$/, '')].some(
        (way) => way && keys.includes(way),
      );
    return {name: alias ?? defaultName(expression), expression, isKey};
  });
}

/** filterOf gives the filter that means just what a condition does, if there is one. */
function filterOf(tokens: Token[]): Filter | undefined {
  const rest = shapeOf(tokens.slice(1));
  if (tokens[0].inner?.length && rest === 'is not true') {
    const filter = filterOf(tokens[0].inner);
    return filter && {...filter, not: !filter.not || undefined};
  }
  const field = fieldOf(tokens.slice(0, 1));
  if (field === undefined) return undefined;
  if (/^is (not )?null$/.test(rest)) return {field, op: '=', value: null, not: rest.includes('not') || undefined};
  const op = (['=', '>', '>=', '<', '<='] as const).find((sign) => is(tokens[1], sign));
  const operand = written(tokens.slice(2));
  const [, text, cast] = /^'((?:[^']|'')*)'(::text)?$/.exec(operand) ?? [];
  if (op && text !== undefined && (cast || op === '=')) return {field, op: cast ? op : ':', value: text.replaceAll("''", "'")};
  const value = tryParseJSON(operand);
  return op && isValue(value) && value !== null && typeof value !== 'string' ? {field, op, value} : undefined;
}

const allOf = (conditions: string[]) =>
  conditions.map((sql) => (conditions.length > 1 && tokenize(sql).some((t) => is(t, 'or')) ? `(${sql})` : sql)).join(' AND ');

function narrowed(search: Search, conditions: Token[][]): Search {
  const others = [search.where, ...conditions.filter((condition) => !filterOf(condition)).map(written)].filter(Boolean);
  return withFilters(
    {...search, where: allOf(others)},
    conditions.flatMap((condition) => filterOf(condition) ?? []),
  );
}

/** measureOf finds the first aggregate that a chart can draw, and its FILTER. For a count it finds nothing. */
function measureOf(tokens: Token[], isOwn: (field: Token[]) => boolean): Partial<Search> & {filter?: Token[]} {
  for (const [i, token] of tokens.entries()) {
    if (!tokens[i + 1]?.inner) continue;
    const hasOrder = is(tokens[i + 2], 'within');
    const call = tokens.slice(i, i + (hasOrder ? 5 : 2));
    const of = call.at(-1)!.inner?.map(nameOf).findLast(Boolean) ?? '';
    const shape = shapeOf(call).replace(/^approx_percentile \((.+) , (.+)\)$/, 'percentile_disc ($2) within group (order by $1)');
    const isShape = (sql: string) => [sql, sql.replace('0)', ')')].some((way) => shapeOf(tokenize(way)) === shape);
    if (is(token, 'count') && !isNameable(of)) return {};
    const [, whole, fraction] = /^percentile_disc \(0?\.(\d\d?)(\d{0,6})\)/.exec(shape) ?? [];
    const percentile = whole ? [`p${Number(`${whole.padEnd(2, '0')}.${fraction}`)}`] : [];
    const measure = [...percentile, ...measures].find(
      (measure) => measure !== 'ratio' && isNameable(of) && isShape(measureSQL({measure, of})),
    );
    if (measure && of !== 'time' && isOwn(tokenize(name(of)))) {
      const [keyword, brackets] = tokens.slice(i + call.length);
      return {measure, of, filter: is(keyword, 'filter') ? [brackets] : []};
    }
  }
  return {};
}

/** pickOf gives the condition in the brackets of FILTER (WHERE …) or sum(CASE WHEN … THEN 1 END). */
function pickOf(inner: Token[] = []): Token[] {
  if (is(inner[0], 'where')) return inner.slice(1);
  const then = inner.findIndex((token) => is(token, 'then'));
  return is(inner[1], 'when') && /^then 1(\.0)? (else 0(\.0)? )?end$/.test(shapeOf(inner.slice(then)))
    ? inner.slice(2, then)
    : [];
}

/** expanded writes columns' expressions for their names. In brackets, a field's name stays, as an aggregate's argument. */
function expanded(tokens: Token[], columns: Column[], fields: string[]): Token[] {
  const inBrackets = columns.filter((column) => !fields.includes(column.name!));
  return tokens.flatMap((token, i) => {
    if (token.inner) return {...token, inner: expanded(token.inner, inBrackets, [])};
    return (!tokens[i + 1]?.inner && columns.find((column) => column.name === nameOf(token))?.expression) || token;
  });
}

/** testsOf gives the conditions that choose among the innermost SELECT's groups, in terms of its aggregates. */
function testsOf(path: Select[], fields: string[]): Token[][] {
  const computedBy = (select: Select) => columnsOf(select).filter((column) => !column.isKey);
  const tests = path.reduce<Token[][]>((outer, select) => {
    const [columns, isReader] = [computedBy(select), select === path.at(-1)];
    const own = isReader ? columns.filter((column) => column.expression.some((token) => token.inner)) : columns;
    return [
      ...conjunctsOf(select.clauses.get('having') ?? []).map((test) => (isReader ? expanded(test, own, fields) : test)),
      ...outer.map((test) => expanded(test, own, [])).filter((test, i) => !isReader || shapeOf(test) !== shapeOf(outer[i])),
      ...conjunctsOf((!isReader && select.clauses.get('where')) || []),
    ];
  }, []);
  return tests.filter((test) => test.some((token) => token.inner));
}

/** needs reports whether each way in which a condition can hold has a term that passes a check. */
function needs(condition: Token[], check: (term: Token[]) => boolean): boolean {
  const [ways, terms] = [split(condition, (token) => is(token, 'or')), conjunctsOf(condition)];
  if (ways.length > 1) return ways.every((way) => needs(way, check));
  if (terms.length > 1) return terms.some((term) => needs(term, check));
  return condition.length === 1 && condition[0].inner ? needs(condition[0].inner, check) : check(condition);
}

/** originOf needs the fields of datasetOf(rule). */
export function originOf(rule: Rule, fields: string[]): Origin | undefined {
  const {path, readers} = pathOf(rule.sql ?? '');
  const [reader, chosen] = [path.at(-1), annotated(rule)];
  const table = tableOf(reader);
  const asField = (field: string) => ({expression: tokenize(name(field)), isKey: false});
  if (!reader || !table || (chosen && chosen.dataset !== table.dataset)) {
    return chosen && {search: chosen, labels: new Map(fields.filter(isNameable).map((f) => [f, asField(f)])), leftOut: []};
  }

  const unqualified = (tokens: Token[]): Token[] =>
    tokens.flatMap((token, i) => {
      const isQualifier = (at: number) =>
        nameOf(tokens[at]) === table.alias && is(tokens[at + 1], '.') && !is(tokens[at - 1], '.');
      if (isQualifier(i) || isQualifier(i - 1)) return [];
      return {
        ...token,
        isSpaced: tokens[isQualifier(i - 2) ? i - 2 : i].isSpaced,
        inner: token.inner && unqualified(token.inner),
      };
    });
  // In a join, a name that is not surely this dataset's may be another table's.
  const isOwn = (tokens: Token[]): boolean =>
    reader.tables.length === 1 ||
    tokens.every((token, i) => {
      if (token.inner) return isOwn(token.inner);
      const isSyntax = is(token, ...operatorWords, ...closingWords) || tokens[i + 1]?.inner || is(tokens[i - 1], '::');
      return nameOf(token) === undefined ? !is(token, '.') : isSyntax || fields.includes(nameOf(token)!);
    });

  // A label is followed inwards for as long as each SELECT only passes it on.
  const trace = (label: string | undefined, [select, ...inner]: Select[]): Omit<Column, 'name'> | undefined => {
    const columns = columnsOf(select);
    const hasStar = columns.some(({expression}) => is(expression.at(-1), '*'));
    const column = columns.find((c) => c.name === label) ?? (label && hasStar ? asField(label) : undefined);
    if (!column) return undefined;
    if (inner.length === 0) return {...column, expression: unqualified(column.expression)};
    const source = trace(fieldOf(column.expression.slice(is(column.expression[1], '.') ? 2 : 0)), inner);
    return source && {...source, isKey: source.isKey || (column.isKey && !reader.clauses.has('group'))};
  };
  const labels: Origin['labels'] = new Map();
  for (const label of new Set(
    [...[...path.flatMap(columnsOf)].map((column) => column.name ?? ''), ...fields].filter(isNameable),
  )) {
    const source = trace(label, path);
    // Any other column is an aggregate, or may be one.
    if (source && (source.isKey || fieldOf(source.expression)) && isOwn(source.expression)) labels.set(label, source);
  }
  if (chosen) return {search: chosen, labels, leftOut: []};

  // The range takes the place of the rule's window.
  const isWindow = (condition: Token[]) => flattened(condition).some((t) => is(t, 'now', 'current_timestamp', 'current_date'));
  const isOnlyWindow = (condition: Token[]) =>
    isWindow(condition) && flattened(condition).every((t) => is(t, 'time', 'interval') || !fields.includes(nameOf(t) ?? '\0'));
  const conditionsOf = (tokens?: Token[]) => conjunctsOf(unqualified(tokens ?? [])).filter((c) => !isOnlyWindow(c));

  // A rate of errors picks them out in an aggregate, and it is they that rise in an incident.
  // But only a pick that decides narrows the events, and only an aggregate of just those events is drawn.
  const selected = unqualified(reader.clauses.get('select') ?? []);
  const tests = testsOf(path, fields).map(unqualified);
  const deciding = tests.length > 0 ? tests.flat() : selected;
  const computed = [...unqualified(reader.clauses.get('having') ?? []), ...selected];
  const picksIn = (tokens: Token[]) =>
    flattened(tokens)
      .map((token) => conditionsOf(pickOf(token.inner)))
      .filter((pick) => pick.length > 0);
  const [first = [], ...others] = picksIn(measureOf(deciding, isOwn).filter ?? deciding);
  const isFirst = (pick: Token[][]) => shapeOf(pick.flat()) === shapeOf(first.flat());
  const hasFirst = (tokens: Token[]) => picksIn(tokens).some(isFirst);
  const isOnePick =
    others.every(isFirst) && hasFirst(computed) && (tests.length === 0 || tests.some((test) => needs(test, hasFirst)));
  const pick = isOnePick ? first : [];
  const {filter = [], ...drawn} = measureOf([...deciding, ...selected], isOwn);
  const measure = shapeOf(picksIn(filter).flat(2)) === shapeOf(pick.flat()) ? drawn : {};
  const conditions = [...conditionsOf(reader.clauses.get('where')), ...pick];
  const usable = conditions.filter((condition) => isOwn(condition) && !isWindow(condition));

  // Above a GROUP BY, a condition chooses among alerts, as HAVING does. Below one it chooses events.
  const grouping = path.findLastIndex((select) => select.clauses.has('group'));
  const outer = path.slice(Math.max(grouping, 0), -1).flatMap((select) => conditionsOf(select.clauses.get('where')));
  const leftOut = [...conditions.filter((condition) => !usable.includes(condition)), ...outer].map(written);
  if (readers > 1 || path.some((select) => select.tables.length > 1)) leftOut.push('its other tables and subqueries');

  const [by, ...then_by] = [...labels.values()]
    .map(({expression, isKey}) => isKey && fieldOf(expression))
    .filter(Boolean)
    .slice(0, maxGroupings);
  const search = readSearch({
    dataset: table.dataset,
    by,
    then_by,
    unknown_fields: rule.unknown_fields,
    ...measure,
  });
  const isRatio = isOnePick && /count \(\*\) filter \(where .*\) \/ nullif \(count \(\*\) , 0\)/.test(shapeOf(computed));
  const ratio = isRatio
    ? {
        ...narrowed(
          search,
          usable.filter((c) => !pick.includes(c)),
        ),
        measure: 'ratio',
        of: allOf(pick.map(written)),
      }
    : undefined;
  return {search: narrowed(search, usable), ratio, labels, leftOut};
}

/** investigation is the link to an alert's events around a time. */
export function investigation(rule: Rule, origin: Origin, labels: Labels, time: number): Changes {
  // The rule's own labels describe the rule, and not its events.
  const isOfEvents = (label: string) => !Object.hasOwn(rule.labels, label);
  const conditions = [...origin.labels].flatMap(([label, {expression, isKey}]) => {
    const isPresent = Object.hasOwn(labels, label);
    if (!isOfEvents(label) || !(isPresent || isKey)) return [];
    const operand = expression.length > 2 ? `(${written(expression)})` : written(expression);
    return [tokenize(isPresent ? `${operand} = ${quoted(labels[label])}` : `${operand} IS NULL`)];
  });
  const unplaced = Object.keys(labels).filter((label) => isOfEvents(label) && !origin.labels.has(label));
  const range = {from: floorTo(time - 12 * minute, minute), to: floorTo(Math.min(time + 3 * minute, now() + second), second)};
  return {
    ...searchChanges(narrowed(origin.search, conditions)),
    ...rangeChanges(range),
    without: [...origin.leftOut, ...unplaced.map((label) => `the label ${label}`)],
  };
}
