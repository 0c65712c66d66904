// A search's measure over the whole range: as one number, or for the top values of a field.
import {Answered, Nothing} from '../components/Answered';
import {Change} from '../components/Change';
import {FilterButtons, type OnFilter} from '../components/controls';
import {displayOf, formatValue, type Display} from '../display';
import {ifWhole} from '../earlier';
import {useAnswers, type Ask, type Clock} from '../hooks';
import {describeMeasure, groupingsOf, measuresOf, type Search} from '../search';
import {groupSQL, groupsOf, measureSQL, rangeSQL, sourceSQL, topSQL} from '../sql';
import type {Period} from '../time';
import {label, toJSON, type Value} from '../values';

interface Props {
  search: Search;
  clock: Clock;
  display?: Display;
}

export function Total({search, clock, display}: Props) {
  const measures = measuresOf(search);
  const load = async (ask: Ask, period: Period) => {
    const {rows} = await ask(`SELECT ${measures.map(measureSQL).join(', ')}\n${sourceSQL(search, rangeSQL(period))}`);
    return rows[0].map((value, i) => ({value, measure: measures[i]}));
  };
  const loaded = useAnswers(search, clock, load, search.unknown_fields, false, {compare: display?.compare, load});
  return (
    <Answered loaded={loaded}>
      {(figures, {partial}, compared) => {
        const [displays, earlier] = [figures.map(({measure}) => displayOf(measure, measures, display)), ifWhole(compared)];
        const textOf = (value: Value, i: number) =>
          partial && !value ? 'unknown' : formatValue(value, displays[i]) + (partial ? '?' : '');
        return (
          <>
            <p class="total" title={partial ? undefined : figures.map(({value}) => label(value)).join(' · ')}>
              {figures.map(({value}, i) => textOf(value, i)).join(' · ')}
            </p>
            {earlier?.data.map(({value, measure}, i) => (
              <p class="muted">
                {figures.length > 1 && `${describeMeasure(measure)}: `}
                <Change present={figures[i].value} earlier={value} name={earlier.name} display={displays[i]} />
              </p>
            ))}
          </>
        );
      }}
    </Answered>
  );
}

const maxValues = 8;

async function loadTop(ask: Ask, search: Search, period: Period) {
  const {rows} = await ask(topSQL(search, period, maxValues + 1));
  return {rows, fields: groupingsOf(search), measures: measuresOf(search)};
}

/** loadSame gives the first measure of each of some rows' groups, whatever their ranks in the period. */
async function loadSame(ask: Ask, search: Search, period: Period, rows: Value[][]): Promise<Value[]> {
  const groups = groupsOf(search, rows);
  const key = groups.length > 0 ? groupSQL(groups) : 'NULL::int';
  const answer = await ask(`SELECT ${key}, ${measureSQL(search)}\n${sourceSQL(search, rangeSQL(period))}\nGROUP BY 1`);
  const values = new Map(answer.rows.map(([index, value]) => [toJSON(index === null ? null : groups[Number(index)]), value]));
  const ofNoEvents = ['count', 'distinct'].includes(search.measure) ? 0 : null;
  return rows.map((row) => values.get(toJSON(groupsOf(search, [row])[0])) ?? ofNoEvents);
}

export function TopValues({search, clock, display, quiet, onFilter}: Props & {quiet?: boolean; onFilter?: OnFilter}) {
  const loaded = useAnswers(search, clock, (ask, period) => loadTop(ask, search, period), search.unknown_fields, false, {
    compare: display?.compare,
    load: (ask, period, {rows}) => loadSame(ask, search, period, rows.slice(0, maxValues)),
  });
  return (
    <Answered loaded={loaded} quiet={quiet}>
      {({rows, fields, measures}, coverage, compared) => {
        const [displays, earlier] = [measures.map((measure) => displayOf(measure, measures, display)), ifWhole(compared)];
        return (
          <ul class="top-values">
            {rows.length === 0 && <Nothing coverage={coverage} />}
            {rows.slice(0, maxValues).map((row, rank) => (
              <li>
                <span
                  class="bar"
                  style={{width: `${(100 * Number(row[fields.length])) / Number(rows[0][fields.length]) || 0}%`}}
                />
                {fields.map((field, i) => (
                  <>
                    <span class="grow clip" title={label(row[i])}>
                      {label(row[i])}
                    </span>
                    <FilterButtons filter={{field, op: '=', value: row[i]}} onFilter={onFilter} />
                  </>
                ))}
                {measures.map((measure, i) => (
                  <>
                    <span class="muted" title={describeMeasure(measure)}>
                      {formatValue(row[fields.length + i], displays[i])}
                    </span>
                    {earlier && i === 0 && <small class="earlier">({formatValue(earlier.data[rank], displays[0])})</small>}
                  </>
                ))}
              </li>
            ))}
            {rows.length > maxValues && <li class="muted">and more values</li>}
            {earlier && rows.length > 0 && <small>In brackets: {earlier.name}</small>}
          </ul>
        );
      }}
    </Answered>
  );
}
