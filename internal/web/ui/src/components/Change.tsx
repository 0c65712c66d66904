import {formatValue, isShare, type Display} from '../display';
import {changeOf} from '../earlier';
import type {Value} from '../values';

interface Props {
  present: Value;
  earlier: Value;
  /** The earlier period's name. */
  name: string;
  display?: Display;
}

/** Change sets an earlier figure beside the present one. A share has no percentage of change, which would be taken for points. */
export function Change({present, earlier, name, display = {}}: Props) {
  const change = !isShare(display) && changeOf(present, earlier);
  return (
    <span class="earlier">
      {change ? `${change} from ` : 'was '}
      {formatValue(earlier, display)}, {name}
    </span>
  );
}
