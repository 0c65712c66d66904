// Which values set the events of a selection apart from the search's other events.
import {inTurn, type Field} from '../api';
import {Answered} from '../components/Answered';
import {FilterButtons, type OnFilter} from '../components/controls';
import {useAnswers, type Ask, type Clock} from '../hooks';
import type {Filter, Search} from '../search';
import {filterSQL, name, rangeSQL, sourceSQL} from '../sql';
import {label, messageOf, percent, several, type Value} from '../values';

const maxFields = 60;
const valuesPerField = 4;
const fieldsShown = 12;
const leastExcess = 0.03;

/** A Difference has the shares of the selected and of the other events that match a filter. */
interface Difference {
  filter: Filter;
  inside: number;
  outside: number;
}

const excess = (d?: Difference) => (d ? d.inside - d.outside : 0);

/** standsOut leaves out what is small, and what chance would often give with so few events. */
function standsOut(d: Difference, inside: number, outside: number): boolean {
  const share = (d.inside * inside + d.outside * outside) / (inside + outside);
  const standardError = Math.sqrt(share * (1 - share) * (1 / inside + 1 / outside));
  return excess(d) >= Math.max(leastExcess, 3 * standardError);
}

async function compare(ask: Ask, source: string, selected: string, fields: Field[]) {
  const sides = [`(${selected})`, `(${selected}) IS NOT TRUE`];
  const counts = (condition = 'true') => sides.map((side) => `count(*) FILTER (WHERE ${side} AND ${condition})`);
  const numeric = fields.filter((field) => field.types.join() === 'number');
  const bounds = numeric.map((field) => `approx_percentile(${name(field.name)}, 0.9) FILTER (WHERE ${sides[1]})`);
  const overall = await ask(`SELECT ${[...counts(), ...bounds].join(', ')}\n${source}`);
  const [inside, outside, ...highValues] = overall.rows[0] as number[];
  const failures: string[] = [];
  if (inside === 0 || outside === 0) return {inside, outside, failures, ranked: []};

  const differenceOf = (filter: Filter, [a, b]: Value[]): Difference => ({
    filter,
    inside: Math.min(1, Number(a) / inside),
    outside: Math.min(1, Number(b) / outside),
  });
  const compareField = async (field: Field): Promise<Difference[]> => {
    const [a, b] = counts();
    const {rows} = await ask(
      `SELECT ${name(field.name)}, ${a}, ${b}\n${source}\nGROUP BY 1 ORDER BY ${a} / ${inside}.0 - ${b} / ${outside}.0 DESC LIMIT ${valuesPerField}`,
    );
    const found = rows.map(([value, ...amounts]) => differenceOf({field: field.name, op: '=', value}, amounts));
    // A measurement seldom repeats, so it is also compared by how often it is unusually high.
    const high = highValues[numeric.indexOf(field)];
    if (typeof high === 'number' && excess(found[0]) < 0.1) {
      const filter: Filter = {field: field.name, op: '>', value: Number(high.toPrecision(2))};
      const above = await ask(`SELECT ${counts(filterSQL(filter)).join(', ')}\n${source}`);
      found.push(differenceOf(filter, above.rows[0]));
    }
    return found.filter((d) => standsOut(d, inside, outside)).sort((x, y) => excess(y) - excess(x));
  };
  const compared = await inTurn(fields, (field) =>
    compareField(field).catch((error) => {
      failures.push(`${field.name} was not compared: ${messageOf(error)}`);
      return [];
    }),
  );
  const ranked = compared.filter((found) => found.length > 0).sort((x, y) => excess(y[0]) - excess(x[0]));
  return {inside, outside, failures, ranked};
}

interface Props {
  search: Search;
  clock: Clock;
  fields: Field[];
  /** The selection, as a condition in SQL. */
  selected: string;
  onFilter: OnFilter;
}

export function Compare({search, clock, fields, selected, onFilter}: Props) {
  const chosen = fields.slice(0, maxFields);
  const source = (period = clock.period) => sourceSQL(search, rangeSQL(period));
  const {dataset, words, fields: named, where, filters} = search;
  const loaded = useAnswers(
    [dataset, words, named, where, filters, selected, chosen],
    clock,
    (ask, period) => compare(ask, source(period), selected, chosen),
    search.unknown_fields,
  );
  return (
    <Answered loaded={loaded}>
      {({inside, outside, failures, ranked}) => (
        <>
          <p class="row summary">
            <span class="swatch inside" /> <b>{several(inside, 'selected event')}</b>
            <span class="swatch outside" /> {several(outside, 'other')} in this search
          </p>
          {fields.length > maxFields && (
            <p class="notice warn">Only the first {maxFields} fields are compared. Narrow the list of fields to choose.</p>
          )}
          {failures.map((failure) => (
            <p class="notice bad">{failure}</p>
          ))}
          {ranked.length === 0 && (
            <p class="empty">
              {inside && outside
                ? 'No value stands out by more than chance.'
                : 'There must be events both inside and outside the selection.'}
            </p>
          )}
          <div class="differences">
            {ranked.slice(0, fieldsShown).map((found) => (
              <FieldDifferences found={found} onFilter={onFilter} />
            ))}
          </div>
        </>
      )}
    </Answered>
  );
}

function FieldDifferences({found, onFilter}: {found: Difference[]; onFilter: OnFilter}) {
  return (
    <section class="difference">
      <h3 class="row">
        <span class="grow clip">{found[0].filter.field}</span>
        <span class="muted">+{Math.round(100 * excess(found[0]))} points</span>
      </h3>
      {found.map(({filter, inside, outside}) => (
        <div class="difference-value">
          <div class="row">
            <span class="grow clip mono" title={label(filter.value)}>
              {filter.op === '>' && '> '}
              {label(filter.value)}
            </span>
            <FilterButtons filter={filter} onFilter={onFilter} />
            <span>
              <b>{percent(inside)}</b> <span class="muted">vs {percent(outside)}</span>
            </span>
          </div>
          <div class="share inside" style={{width: `${100 * inside}%`}} />
          <div class="share outside" style={{width: `${100 * outside}%`}} />
        </div>
      ))}
    </section>
  );
}
