// All that the page shows is in the fragment of its address, which no server sees.
// Each change is an entry in the browser's history.
import {readSearch, type Search} from './search';
import {iso, parseDuration, parseTime, type Range} from './time';
import {toJSON, tryParseJSON} from './values';

export type Link = URLSearchParams;

/** Changes sets a link's parameters. An empty value removes one. */
export type Changes = Record<string, string | string[] | undefined>;

export const currentLink = (): Link => new URLSearchParams(location.hash.slice(1));

export function linkWith(changes: Changes, base?: Link): Link {
  const link = new URLSearchParams(base);
  for (const [key, values] of Object.entries(changes)) {
    link.delete(key);
    for (const value of [values ?? []].flat()) {
      if (value !== '') link.append(key, value);
    }
  }
  return link;
}

export const href = (changes: Changes, base?: Link) => `#${linkWith(changes, base)}`;

export function go(changes: Changes) {
  location.hash = href(changes);
}

export function change(changes: Changes) {
  location.hash = href(changes, currentLink());
}

export function rangeOf(link: Link): Range {
  if (link.has('from') || link.has('to')) {
    const range = {from: parseTime(link.get('from') ?? ''), to: parseTime(link.get('to') ?? '')};
    if (!(range.from < range.to)) throw new Error('The link needs a time in “from”, and a later one in “to”.');
    return range;
  }
  const last = link.get('last') ?? '15m';
  if (Number.isNaN(parseDuration(last))) throw new Error('The link’s “last” must be a length such as 15m.');
  return {last};
}

export function rangeChanges(range: Range): Changes {
  return 'last' in range ? {last: range.last, from: '', to: ''} : {last: '', from: iso(range.from), to: iso(range.to)};
}

export function setRange(range: Range) {
  change({...rangeChanges(range), selection: ''});
}

export function searchOf(link: Link): Search {
  return readSearch({
    ...Object.fromEntries(link),
    filters: link.getAll('filter').map(tryParseJSON),
    columns: link.getAll('column'),
    also: link.getAll('also').map((text) => ({measure: text.split(':')[0], of: text.replace(/^[^:]*:?/, '')})),
    then_by: link.getAll('then_by'),
  });
}

export function searchChanges({filters, columns, measure, also, then_by, fields: _, ...texts}: Search): Changes {
  return {
    ...texts,
    measure: measure === 'count' ? '' : measure,
    filter: filters.map((f) => toJSON(f)),
    column: columns,
    then_by,
    also: also?.map(({measure, of}) => `${measure}:${of}`),
  };
}
