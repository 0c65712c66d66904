import {useState} from 'preact/hooks';
import {now} from '../api';
import type {Clock} from '../hooks';
import {change, href, rangeChanges, setRange, type Link} from '../link';
import {floorTo, formatInterval, formatTime, parseTime, second} from '../time';
import {Dialog, Input, Labelled, Select} from './controls';

const lengths = ['5m', '15m', '1h', '3h', '6h', '24h', '7d', '30d'];

export const isLive = (link: Link) => link.get('live') !== 'off';

export function RangePicker({link, clock, canBeLive = true}: {link: Link; clock: Clock; canBeLive?: boolean}) {
  const {range, period} = clock;
  const {paused} = clock.tick;
  const [editing, setEditing] = useState(false);
  const isRelative = 'last' in range;
  const length = period.to - period.from;
  const zoomOut = () => {
    const to = Math.max(period.to, Math.min(period.to + length / 2, now()));
    setRange({from: Math.max(0, floorTo(to - 2 * length, period.step)), to: Math.ceil(to / period.step) * period.step});
  };
  const options: [string, string][] = [
    ...(isRelative ? [] : [['fixed', `${formatInterval(range)} UTC`] as [string, string]]),
    ...lengths.map((last): [string, string] => [last, `Last ${last}`]),
    ['edit', 'From … to …'],
  ];
  return (
    <div class="row" id="range">
      <Select
        name="range"
        value={isRelative ? range.last : 'fixed'}
        options={options}
        onChange={(last) => (last === 'edit' ? setEditing(true) : setRange({last}))}
      />
      <button onClick={zoomOut}>Zoom out</button>
      {isRelative && canBeLive && (
        <button
          class={paused ? 'live paused' : 'live'}
          title={paused ? 'It goes on once no text is selected, and no event is open' : undefined}
          aria-pressed={isLive(link)}
          onClick={() => change({live: isLive(link) ? 'off' : ''})}
        >
          {paused ? 'Paused' : 'Live'}
        </button>
      )}
      <button onClick={clock.refresh}>Refresh</button>
      <CopyLink fragment={href(rangeChanges(period), link)} />
      {editing && <IntervalDialog clock={clock} onClose={() => setEditing(false)} />}
    </div>
  );
}

function CopyLink({fragment}: {fragment: string}) {
  const [copied, setCopied] = useState(false);
  const copy = async () => {
    const address = new URL(fragment, location.href).href;
    try {
      await navigator.clipboard.writeText(address);
      setCopied(true);
      setTimeout(() => setCopied(false), 1500);
    } catch {
      prompt('Copy this link:', address); // Without TLS there is no clipboard.
    }
  };
  return (
    <button onClick={copy} title="The link has these exact times, so it shows the same later">
      {copied ? 'Copied' : 'Copy link'}
    </button>
  );
}

function IntervalDialog({clock: {period}, onClose}: {clock: Clock; onClose(): void}) {
  const [from, setFrom] = useState(formatTime(period.from));
  const [to, setTo] = useState(formatTime(Math.ceil(period.to / second) * second));
  const apply = async () => {
    const wrong = [from, to].find((text) => Number.isNaN(parseTime(text)));
    if (wrong !== undefined) throw new Error(`There is no such time as “${wrong}”. Write one such as 2027-01-04 09:30.`);
    const interval = {from: parseTime(from), to: parseTime(to)};
    if (interval.from >= interval.to) throw new Error('Write the earlier time first.');
    setRange(interval);
  };
  return (
    <Dialog title="Range, in UTC" action="Apply" onSubmit={apply} onClose={onClose}>
      <Labelled text="From">
        <Input name="from" value={from} onInput={setFrom} />
      </Labelled>
      <Labelled text="To">
        <Input name="to" value={to} onInput={setTo} />
      </Labelled>
    </Dialog>
  );
}
