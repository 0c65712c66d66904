// Choosing a panel's unit, decimals and comparison.
import {useState} from 'preact/hooks';
import {Dialog, Input, Labelled, Select} from '../components/controls';
import {withDisplay, type Panel} from '../dashboard';
import {knownUnits, type Display} from '../display';
import {breachOf} from '../keys';

/** checkedDisplay has every key, so that one which was emptied is removed. */
export function checkedDisplay(typed: Display): Display {
  const display = {unit: typed.unit?.trim() || undefined, decimals: typed.decimals, compare: typed.compare?.trim() || undefined};
  for (const [key, value] of Object.entries(display)) {
    const breach = value !== undefined && breachOf(`panel.${key}`, value);
    if (breach) throw new Error(`“${key}” must be ${breach}.`);
  }
  return display;
}

export function DisplayFields({display, onChange}: {display: Display; onChange(display: Display): void}) {
  const suggested = (key: 'unit' | 'compare', text: string, values: string[]) => (
    <Labelled text={text}>
      <Input
        name={key}
        list={`${key}-values`}
        value={display[key] ?? ''}
        onInput={(typed) => onChange({...display, [key]: typed})}
      />
      <datalist id={`${key}-values`}>
        {values.map((value) => (
          <option value={value} />
        ))}
      </datalist>
    </Labelled>
  );
  return (
    <div class="row">
      {suggested('unit', 'Unit of the values', knownUnits)}
      <Labelled text="Decimals">
        <Select
          name="decimals"
          value={String(display.decimals ?? '')}
          options={[['', 'auto'], ...'0123456']}
          onChange={(text) => onChange({...display, decimals: text ? Number(text) : undefined})}
        />
      </Labelled>
      {suggested('compare', 'Compare with this much earlier', ['1h', '1d', '7d', '28d'])}
    </div>
  );
}

export function DisplayDialog({panel, onChange, onClose}: {panel: Panel; onChange(panel: Panel): void; onClose(): void}) {
  const [display, setDisplay] = useState<Display>(panel);
  const apply = async () => onChange(withDisplay(panel, checkedDisplay(display)));
  return (
    <Dialog title={`Figures of “${panel.title}”`} action="Apply" onSubmit={apply} onClose={onClose}>
      <DisplayFields display={display} onChange={setDisplay} />
    </Dialog>
  );
}
