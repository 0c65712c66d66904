// What a chart measures, and what splits it.
import type {Field} from '../api';
import {Select, useDraft} from '../components/controls';
import {
  groupingsOf,
  isPercentile,
  maxGroupings,
  maxMeasures,
  measures,
  measuresOf,
  withParts,
  type Measure,
  type Search,
} from '../search';

interface Props {
  search: Search;
  fields: Field[];
  onChange(search: Search): void;
}

const controlName = (name: string, i: number) => (i === 0 ? name : `${name}-${i + 1}`);

export function Measures({search, fields, onChange}: Props) {
  const [all, groupings] = [measuresOf(search), groupingsOf(search)];
  const names = fields.map((field) => field.name);
  const isHeatMap = search.measure === 'heatmap';
  const setAll = (all: Measure[]) => onChange(withParts(search, all[0].measure === 'heatmap' ? [all[0]] : all, groupings));
  return (
    <div class="row">
      {all.map((measure, i) => (
        <>
          <OneMeasure {...{measure, fields, i}} onChange={(next) => setAll(all.with(i, next))} />
          {all.length > 1 && (
            <button class="quiet" title="Remove this measure" onClick={() => setAll(all.toSpliced(i, 1))}>
              ×
            </button>
          )}
        </>
      ))}
      {!isHeatMap && all.length < maxMeasures && (
        <button class="quiet" onClick={() => setAll([...all, {measure: 'count', of: ''}])}>
          + measure
        </button>
      )}
      {!isHeatMap &&
        [...groupings, ''].slice(0, maxGroupings).map((field, i) => (
          <>
            {i === 0 ? 'by' : 'and'}{' '}
            <Select
              name={controlName('by', i)}
              value={field}
              options={[['', 'nothing'], ...names]}
              onChange={(next) => onChange(withParts(search, all, groupings.toSpliced(i, 1, next)))}
            />
          </>
        ))}
    </div>
  );
}

function OneMeasure({
  measure: {measure, of},
  fields,
  i,
  onChange,
}: {
  measure: Measure;
  fields: Field[];
  i: number;
  onChange(next: Measure): void;
}) {
  const measurable = (measure: string) =>
    fields.filter((field) => measure === 'distinct' || field.types.includes('number')).map((field) => field.name);
  const setMeasure = (next: string) => {
    const choices = ['count', 'ratio'].includes(next) ? [''] : measurable(next);
    onChange({
      measure: next,
      of: choices.includes(of) ? of : (choices.find((choice) => /duration|latency/.test(choice)) ?? choices[0] ?? ''),
    });
  };
  return (
    <>
      <Select
        name={controlName('measure', i)}
        value={measure}
        options={measures.filter((m) => i === 0 || m !== 'heatmap')}
        onChange={setMeasure}
      />
      {isPercentile(measure) && (
        <Typed
          name={controlName('percentile', i)}
          size={4}
          value={measure.slice(1)}
          placeholder="99.9"
          accepts={(text) => isPercentile(`p${text}`)}
          onChange={(text) => onChange({measure: `p${text}`, of})}
        />
      )}
      {measure === 'ratio' && (
        <Typed
          name={controlName('condition', i)}
          size={24}
          value={of}
          placeholder="status >= 500"
          accepts={() => true}
          onChange={(of) => onChange({measure, of})}
        />
      )}
      {measure !== 'count' && measure !== 'ratio' && (
        <>
          of{' '}
          <Select
            name={controlName('of', i)}
            value={of}
            options={measurable(measure)}
            onChange={(of) => onChange({measure, of})}
          />
        </>
      )}
    </>
  );
}

interface TypedProps {
  name: string;
  size: number;
  value: string;
  placeholder: string;
  accepts(text: string): boolean;
  onChange(text: string): void;
}

/** Typed takes its text on Enter or when it is left. If that is not accepted it goes back, so it never disagrees with the chart. */
function Typed({value, accepts, onChange, ...rest}: TypedProps) {
  const [draft, setDraft] = useDraft(value);
  return (
    <input
      type="text"
      class="sized"
      aria-label={rest.name}
      autocomplete="off"
      spellcheck={false}
      value={draft}
      {...rest}
      onInput={(e) => setDraft(e.currentTarget.value)}
      onChange={({currentTarget}) =>
        accepts(currentTarget.value.trim()) ? onChange(currentTarget.value.trim()) : setDraft(value)
      }
    />
  );
}
