# INP7: A file's times gave way to the time of arrival in silence

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestNoTimeGivesWayToThatOfArrivalInSilence` in internal/eventfile
- Cost: none
- Upgrade: `send` refuses a file without `time` that has times in a nested `ts` or `date`, or in a field such as `time_local`. Give `--time-field FIELD`, or `--time-field none`.

## How it showed

Year-old events with nginx's `time_local`, `meta.ts`, `t.$date`, `timeMillis`, or `created_at` as `01/05/2026 09:00` landed in the last minute.

## Cause

The search for other times looked only at the top level, knew few names, and warned only of strings that it could parse.

## Fix

It descends into objects. A time under a name that says so is refused. Any other date or recent Unix time gets a warning, since a lookup table may well have one.
