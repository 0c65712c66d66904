// A search's measure over the whole range: as one number, or for the top values of a field.
import {Answered, Nothing} from '../components/Answered';
import {FilterButtons, type OnFilter} from '../components/controls';
import {useAnswers, type Clock} from '../hooks';
import type {Search} from '../search';
import {measureSQL, rangeSQL, sourceSQL, topSQL} from '../sql';
import {figure, isNumber, label, type Value} from '../values';

const format = (value: Value) => (isNumber(value) ? figure(value) : label(value));

export function Total({search, clock}: {search: Search; clock: Clock}) {
  const loaded = useAnswers(
    search,
    clock,
    (ask, period) => ask(`SELECT ${measureSQL(search)}\n${sourceSQL(search, rangeSQL(period))}`),
    search.unknown_fields,
  );
  return (
    <Answered loaded={loaded}>
      {({rows: [[value]]}, {partial}) => (
        <p class="total">{partial && !value ? 'unknown' : format(value) + (partial ? '?' : '')}</p>
      )}
    </Answered>
  );
}

const maxValues = 8;

export function TopValues({
  search,
  clock,
  quiet,
  onFilter,
}: {
  search: Search;
  clock: Clock;
  quiet?: boolean;
  onFilter?: OnFilter;
}) {
  const loaded = useAnswers(
    search,
    clock,
    async (ask, period) => {
      const {rows} = await ask(topSQL(search, period, maxValues + 1));
      return {rows, field: search.by};
    },
    search.unknown_fields,
  );
  return (
    <Answered loaded={loaded} quiet={quiet}>
      {({rows, field}, coverage) => (
        <ul class="top-values">
          {rows.length === 0 && <Nothing coverage={coverage} />}
          {rows.slice(0, maxValues).map(([value, amount]) => (
            <li>
              <span class="bar" style={{width: `${(100 * Number(amount)) / Number(rows[0][1]) || 0}%`}} />
              <span class="grow clip" title={label(value)}>
                {label(value)}
              </span>
              <FilterButtons filter={{field, op: '=', value}} onFilter={onFilter} />
              <span class="muted">{format(amount)}</span>
            </li>
          ))}
          {rows.length > maxValues && <li class="muted">and more values</li>}
        </ul>
      )}
    </Answered>
  );
}
