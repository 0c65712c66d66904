// Listing, making and ending silences.
import {useState} from 'preact/hooks';
import {call, now, pathOf} from '../api';
import {Failure} from '../components/Answered';
import {Dialog, Input, Labelled, Table} from '../components/controls';
import {Pairs} from '../components/Pairs';
import {useAction} from '../hooks';
import {useMayEdit} from '../rights';
import {namesOf, type Labels, type Rule} from '../rules';
import {deleteSeen, revisionOfContent} from '../saved';
import {formatStamp, iso, parseDuration} from '../time';

export interface Silence {
  name: string;
  match: Labels;
  until: string;
  comment?: string;
}

export const loadSilences = async (signal: AbortSignal) => (await call<{silences: Silence[]}>('silences', {signal})).silences;

/** isSilenced is about one of a rule's alerts, or without labels about all that it may have. */
export function isSilenced(silences: Silence[], rule: Rule, labels?: Labels): boolean {
  const all = new Map(Object.entries({...labels, ...rule.labels}));
  const matches = ([label, value]: [string, string]) =>
    label === 'alertname' ? namesOf(rule).includes(value) : (all.get(label) ?? (labels && '')) === value;
  return silences.some(({match, until}) => Date.parse(until) > now() && Object.entries(match).every(matches));
}

function endSilence(silence: Silence) {
  const {name} = silence;
  const path = pathOf('silences', name);
  return deleteSeen({noun: 'silence', name, path, read: () => call(path)}, revisionOfContent(silence));
}

/** Silences lists all of them, or those that can apply to one rule. */
export function Silences({silences, rule, onChange}: {silences: Silence[]; rule?: Rule; onChange(): void}) {
  const {error, run} = useAction();
  const mayEdit = useMayEdit();
  const shown = silences.filter(({match}) => !rule || namesOf(rule).includes(match.alertname ?? rule.name));
  if (shown.length === 0) return null;
  return (
    <section class="card" id="silences">
      <h2>Silences</h2>
      <Failure error={error} />
      <Table heads={['Matches', 'Until (UTC)', 'Comment', '']}>
        {shown.map((silence) => (
          <tr key={silence.name}>
            <td title={silence.name}>
              <Pairs pairs={silence.match} />
            </td>
            <td class="muted">{formatStamp(silence.until)}</td>
            <td>{silence.comment}</td>
            <td>{mayEdit && <button onClick={() => run(() => endSilence(silence).then(onChange))}>End</button>}</td>
          </tr>
        ))}
      </Table>
    </section>
  );
}

const usualLength = '2h';

export function NewSilence({rule, labels, onSaved, onClose}: {rule: string; labels: Labels; onSaved(): void; onClose(): void}) {
  const [length, setLength] = useState('');
  const [comment, setComment] = useState('');
  // A second try after a lost reply replaces the first.
  const [name] = useState(() => `${rule.slice(0, 100)}-${crypto.getRandomValues(new Uint32Array(1))[0].toString(36)}`);
  const match = {...labels, alertname: rule};
  const save = async () => {
    const lengthMs = parseDuration(length.replaceAll(' ', '') || usualLength);
    if (Number.isNaN(lengthMs)) throw new Error(`“${length}” is not a length of time. Write one such as 45m, 1h30m or 3d.`);
    await call(pathOf('silences', name), {method: 'PUT', body: {match, comment, until: iso(Math.floor(now()) + lengthMs)}});
    onSaved();
  };
  return (
    <Dialog title="Silence" action="Silence" onSubmit={save} onClose={onClose}>
      <p>
        <Pairs pairs={match} />
      </p>
      {Object.keys(labels).length === 0 && <p>That is every alert of this rule.</p>}
      <p class="muted">New alerts that match are recorded, and not sent. Whoever was told of one still hears of its end.</p>
      <Labelled text="For">
        <Input name="length" list="silence-lengths" placeholder={usualLength} value={length} onInput={setLength} />
      </Labelled>
      <datalist id="silence-lengths">
        {['30m', '1h', '2h', '12h', '1d', '7d'].map((length) => (
          <option value={length} />
        ))}
      </datalist>
      <Input name="comment" placeholder="Why" value={comment} onInput={setComment} />
    </Dialog>
  );
}
