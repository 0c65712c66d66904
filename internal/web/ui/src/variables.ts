// A dashboard's variables. The viewer's choices are in the link, and are never saved.
import type {Changes, Link} from './link';
import type {Filter} from './search';
import {isValue, toJSON, tryParseJSON} from './values';

/** A Variable lets the viewer choose a field's value for all the panels over a dataset. */
export interface Variable {
  dataset: string;
  field: string;
}

/** Variables on one field of several datasets share a choice. */
export const parameterOf = (field: string) => `var.${field}`;

export function chosenFilters(variables: Variable[], link: Link): Filter[] {
  return variables.flatMap(({dataset, field}): Filter[] => {
    const text = link.get(parameterOf(field));
    if (text === null) return [];
    const value = tryParseJSON(text);
    return [{field, ...(isValue(value) ? {op: '=', value} : {op: ':', value: text}), variableOf: dataset}];
  });
}

/** choiceChanges is the reverse of chosenFilters. */
export function choiceChanges(chosen: Filter[]): Changes {
  return Object.fromEntries(chosen.map(({field, op, value}) => [parameterOf(field), op === ':' ? String(value) : toJSON(value)]));
}

/** follows reports whether a filter is the choice for one of some variables. */
export const follows = (filter: Filter, variables: Variable[]) =>
  variables.some(({dataset, field}) => dataset === filter.variableOf && field === filter.field);

/** ignoredFields names the choices that a panel is not filtered by. */
export function ignoredFields(chosen: Filter[], applied: Filter[]): string[] {
  return [...new Set(chosen.map((filter) => filter.field))].filter((field) => !applied.some((filter) => filter.field === field));
}
