import type {ComponentChildren} from 'preact';
import {useEffect, useLayoutEffect, useRef, useState} from 'preact/hooks';
import type {Column} from '../api';
import {useAction} from '../hooks';
import type {Filter} from '../search';
import {isNameable} from '../sql';
import {agreesToLose} from '../unsaved';
import {clip, figure, label, type Value} from '../values';
import {Failure} from './Answered';

interface SelectProps {
  name: string;
  value: string;
  /** Values, each alone or with its text. */
  options: readonly (string | [string, string])[];
  onChange(value: string): void;
}

/** Select keeps a value that came from a link, even if it is not among the options. */
export function Select({name, value, options, onChange}: SelectProps) {
  const pairs = options.map((option) => (typeof option === 'string' ? [option, option] : option));
  if (!pairs.some(([option]) => option === value)) pairs.unshift([value, value]);
  return (
    <select name={name} aria-label={name} value={value} onChange={(e) => onChange(e.currentTarget.value)}>
      {pairs.map(([option, text]) => (
        <option value={option}>{clip(text, 100)}</option>
      ))}
    </select>
  );
}

interface InputProps {
  name: string;
  value: string;
  onInput(value: string): void;
  placeholder?: string;
  required?: boolean;
  list?: string;
}

export function Input({onInput, ...rest}: InputProps) {
  return (
    <input
      type="text"
      aria-label={rest.name}
      autocomplete="off"
      spellcheck={false}
      onInput={(e) => onInput(e.currentTarget.value)}
      {...rest}
    />
  );
}

export function Labelled({text, children}: {text: string; children: ComponentChildren}) {
  return (
    <label class="labelled">
      <span>{text}</span>
      {children}
    </label>
  );
}

/** useDraft holds what is being typed, and starts again when the saved value changes, as on going back. */
export function useDraft(saved: string) {
  const [draft, setDraft] = useState(saved);
  useLayoutEffect(() => setDraft(saved), [saved]);
  return [draft, setDraft] as const;
}

export function submitting(action: () => void) {
  return (event: Event) => {
    event.preventDefault();
    action();
  };
}

interface DialogProps {
  title: string;
  action: string;
  /** It holds work that would be lost, so Escape asks first. */
  isChanged?: boolean;
  onSubmit(): Promise<unknown>;
  onClose(): void;
  children: ComponentChildren;
}

/** Dialog is a modal form. It stays open, with the error, if onSubmit fails. */
export function Dialog({title, action, isChanged, onSubmit, onClose, children}: DialogProps) {
  const element = useRef<HTMLDialogElement>(null);
  const {busy, error, run} = useAction();
  useEffect(() => element.current?.showModal(), []);
  // A browser may close a dialog on Escape whatever its "cancel" handler does, so it is opened again.
  const onEscaped = () => (isChanged && !agreesToLose() ? element.current?.showModal() : onClose());
  return (
    <dialog ref={element} onClose={onEscaped} data-pauses-refresh>
      <form class="stack" onSubmit={submitting(() => run(() => onSubmit().then(onClose)))}>
        <h2>{title}</h2>
        {children}
        <Failure error={error} />
        <div class="row end">
          <button type="button" onClick={onClose}>
            Cancel
          </button>
          <button class="primary" disabled={busy}>
            {action}
          </button>
        </div>
      </form>
    </dialog>
  );
}

export function Tabs({tabs, value, onChange}: {tabs: [string, string][]; value: string; onChange(tab: string): void}) {
  return (
    <div class="tabs" role="tablist">
      {tabs.map(([tab, text]) => (
        <button role="tab" aria-selected={tab === value} onClick={() => onChange(tab)}>
          {text}
        </button>
      ))}
    </div>
  );
}

export type OnFilter = (filter: Filter) => void;

export function FilterButtons({filter, onFilter}: {filter: Filter; onFilter?: OnFilter}) {
  if (!onFilter || !isNameable(filter.field)) return null;
  return (
    <span class="filter-buttons">
      <button class="include" title="Only these events" onClick={() => onFilter(filter)}>
        +
      </button>
      <button class="exclude" title="Leave these events out" onClick={() => onFilter({...filter, not: true})}>
        −
      </button>
    </span>
  );
}

export function Table({heads, children}: {heads: string[]; children: ComponentChildren}) {
  return (
    <div class="scroll">
      <table>
        <thead>
          <tr>
            {heads.map((head) => (
              <th>{head}</th>
            ))}
          </tr>
        </thead>
        <tbody>{children}</tbody>
      </table>
    </div>
  );
}

/** Cell shows all of a long value once it is clicked. */
function Cell({value}: {value: Value}) {
  const [open, setOpen] = useState(false);
  if (value === null) return <td class="mono muted">NULL</td>;
  if (!/.{60}|\n/.test(String(value))) return <td class="mono">{label(value)}</td>;
  const toggle = () => setOpen(getSelection()?.toString() ? open : !open);
  return (
    <td class="mono long" tabIndex={0} aria-expanded={open} onClick={toggle} onKeyDown={(e) => e.key === 'Enter' && toggle()}>
      {open ? String(value) : label(value)}
    </td>
  );
}

const maxRows = 500;

export function RowsTable({columns, rows}: {columns: Column[]; rows: Value[][]}) {
  return (
    <>
      <Table heads={columns.map((column) => column.name)}>
        {rows.slice(0, maxRows).map((row) => (
          <tr>
            {row.map((value) => (
              <Cell value={value} />
            ))}
          </tr>
        ))}
      </Table>
      {rows.length > maxRows && (
        <p class="notice">
          These are the first {maxRows} of {figure(rows.length)} rows.
        </p>
      )}
    </>
  );
}
