import {describeFilter, withFilters, type Search} from '../search';
import {clip} from '../values';

/** Chips shows a search's filters, each of which can be inverted or removed. */
export function Chips({search, onChange}: {search: Search; onChange(search: Search): void}) {
  return search.filters.map((filter) => (
    <span class={filter.not ? 'chip not' : 'chip'}>
      <button
        title="Invert"
        onClick={() => onChange(withFilters(search, [{...filter, not: !filter.not || undefined, variableOf: undefined}]))}
      >
        {filter.variableOf && <i>variable </i>}
        {clip(describeFilter(filter), 80)}
      </button>
      <button title="Remove" onClick={() => onChange({...search, filters: search.filters.filter((other) => other !== filter)})}>
        ×
      </button>
    </span>
  ));
}
