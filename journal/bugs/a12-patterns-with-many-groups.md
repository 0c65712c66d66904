# A12: One match of a pattern with many groups took 500 MB and could not be stopped

- Status: fixed
- Kind: crash
- Test: `TestPatternsAreBoundedInGroupsAndClasses` in internal/sql
- Cost: a pattern whose steps times used groups pass 262,144, or with over 512 large classes, is refused

## How it showed

`substring(a FROM '(a*)(a*)…')` with 4,000 groups. The reproduction had come to pass only because its value of 20 KB met the limit on work: one of 4 KB did the same harm as before.

## Cause

Go's matcher copies all groups for each step, and parsing a class that ignores case visits each of its characters. Neither was counted.

## Fix

Steps times groups are bounded, and groups count as work. The classes' cost is worked out from the text before it is parsed, is bounded, and is charged to the meter, also for patterns that come from events. Deletes that are already stored are never refused, and keep their meaning.
