// A dashboard's variables. The viewer's choices are in the link, and are never saved.
import type {Changes, Link} from './link';
import {valuesOf, type Filter} from './search';
import {isValue, toJSON, tryParseJSON, type Value} from './values';

/** A Variable lets the viewer choose a field's values for all the panels over a dataset. */
export interface Variable {
  dataset: string;
  field: string;
}

/** Variables on one field of several datasets share a choice. */
export const parameterOf = (field: string) => `var.${field}`;

/** chosenValue reads a value in a link, which is JSON or else bare text. */
export function chosenValue(text: string): Value {
  const value = tryParseJSON(text);
  return isValue(value) ? value : text;
}

/** chosenFilters takes a parameter that is given several times for a choice of any of those values. */
export function chosenFilters(variables: Variable[], link: Link): Filter[] {
  return variables.flatMap(({dataset, field}): Filter[] => {
    const texts = link.getAll(parameterOf(field));
    if (texts.length === 0) return [];
    const values = texts.map(chosenValue);
    const op = values.every((value, i) => value === texts[i]) ? ':' : '=';
    return [{field, op, value: values.length > 1 ? values : values[0], variableOf: dataset}];
  });
}

/** choiceChanges is the reverse of chosenFilters. */
export function choiceChanges(chosen: Filter[]): Changes {
  const textsOf = (filter: Filter) => valuesOf(filter).map((value) => (filter.op === ':' ? String(value) : toJSON(value)));
  return Object.fromEntries(chosen.map((filter) => [parameterOf(filter.field), textsOf(filter)]));
}

/** follows reports whether a filter is the choice for one of some variables. */
export const follows = (filter: Filter, variables: Variable[]) =>
  variables.some(({dataset, field}) => dataset === filter.variableOf && field === filter.field);

/** ignoredFields names the choices that a panel is not filtered by. */
export function ignoredFields(chosen: Filter[], applied: Filter[]): string[] {
  return [...new Set(chosen.map((filter) => filter.field))].filter((field) => !applied.some((filter) => filter.field === field));
}
