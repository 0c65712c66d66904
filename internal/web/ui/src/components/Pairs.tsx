import {label, type Value} from '../values';

export function Pairs({pairs}: {pairs?: Record<string, Value>}) {
  return Object.entries(pairs ?? {}).map(([key, value]) => (
    <span class="pair mono">
      <i>{key}</i> {label(value)}
    </span>
  ));
}
