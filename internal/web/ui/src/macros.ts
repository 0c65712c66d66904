// $range, $from, $to, $step and $variables, in a statement that the user wrote.
import {flattened, readsDataset, selectsOf, tokenize, type Token} from './outline';
import type {Filter} from './search';
import {filterSQL, intervalSQL, rangeSQL} from './sql';
import {iso, type Period} from './time';

export interface Expansion {
  sql: string;
  followsRange: boolean;
  /** The variables that it is filtered by. */
  applied: Filter[];
}

/** expand replaces only whole tokens, since a value's quotes protect it only outside all quotes and comments. */
export function expand(sql: string, period: Period, variables: Filter[]): Expansion {
  const statement = tokenize(sql);
  const selects = selectsOf(statement);
  const applied: Filter[] = [];
  // A variable filters its own dataset, so each $variables stands for those of the tables that its SELECT reads.
  const variablesAt = (token: Token) => {
    const tables = selects.find((select) => select.own.includes(token))?.tables ?? [];
    const conditions = variables.flatMap((variable) => {
      const {variableOf: dataset} = variable;
      const aliases = dataset ? tables.filter((table) => readsDataset(table, dataset)).map((table) => table.alias) : [undefined];
      if (aliases.length === 0) return [];
      applied.push(variable);
      // Only the first, since a condition on the other side of an outer join would drop its unmatched rows.
      return filterSQL(variable, tables.length > 1 ? aliases[0] : undefined);
    });
    return `(${conditions.join(' AND ') || 'true'})`;
  };
  const ofRange = new Map([
    ['$range', `(${rangeSQL(period)})`],
    ['$from', `'${iso(period.from)}'::timestamptz`],
    ['$to', `'${iso(period.to)}'::timestamptz`],
  ]);
  const ofPeriod = new Map([...ofRange, ['$step', intervalSQL(period.step)]]);

  const tokens = flattened(statement);
  let [expanded, end] = ['', 0];
  for (const token of tokens) {
    const text = token.text === '$variables' ? variablesAt(token) : ofPeriod.get(token.text);
    if (text === undefined) continue;
    expanded += sql.slice(end, token.start) + text;
    end = token.start + token.text.length;
  }
  return {sql: expanded + sql.slice(end), followsRange: tokens.some((token) => ofRange.has(token.text)), applied};
}
