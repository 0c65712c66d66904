// A search's measure over the whole range: as one number, or for the top values of a field.
import {Answered, Nothing} from '../components/Answered';
import {FilterButtons, type OnFilter} from '../components/controls';
import {useAnswers, type Clock} from '../hooks';
import {describeMeasure, groupingsOf, measuresOf, type Search} from '../search';
import {measureSQL, rangeSQL, sourceSQL, topSQL} from '../sql';
import {figure, isNumber, label, type Value} from '../values';

const format = (value: Value) => (isNumber(value) ? figure(value) : label(value));

export function Total({search, clock}: {search: Search; clock: Clock}) {
  const loaded = useAnswers(
    search,
    clock,
    (ask, period) => ask(`SELECT ${measuresOf(search).map(measureSQL).join(', ')}\n${sourceSQL(search, rangeSQL(period))}`),
    search.unknown_fields,
  );
  return (
    <Answered loaded={loaded}>
      {({rows: [values]}, {partial}) => (
        <p class="total">
          {values.map((value) => (partial && !value ? 'unknown' : format(value) + (partial ? '?' : ''))).join(' · ')}
        </p>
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
      return {rows, fields: groupingsOf(search), measures: measuresOf(search)};
    },
    search.unknown_fields,
  );
  return (
    <Answered loaded={loaded} quiet={quiet}>
      {({rows, fields, measures}, coverage) => (
        <ul class="top-values">
          {rows.length === 0 && <Nothing coverage={coverage} />}
          {rows.slice(0, maxValues).map((row) => (
            <li>
              <span class="bar" style={{width: `${(100 * Number(row[fields.length])) / Number(rows[0][fields.length]) || 0}%`}} />
              {fields.map((field, i) => (
                <>
                  <span class="grow clip" title={label(row[i])}>
                    {label(row[i])}
                  </span>
                  <FilterButtons filter={{field, op: '=', value: row[i]}} onFilter={onFilter} />
                </>
              ))}
              {measures.map((measure, i) => (
                <span class="muted" title={describeMeasure(measure)}>
                  {format(row[fields.length + i])}
                </span>
              ))}
            </li>
          ))}
          {rows.length > maxValues && <li class="muted">and more values</li>}
        </ul>
      )}
    </Answered>
  );
}
