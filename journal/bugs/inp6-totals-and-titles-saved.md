# INP6: Rows of totals, and titles above a TSV, were saved

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestTotalsAndTitlesAreNoEvents` in internal/eventfile
- Cost: every number of a CSV is added up twice. In one run, two million rows took 8.7 s for 7.4 s
- Upgrade: `send` refuses more rows of totals. Give `--keep-totals` if such a row is an event.

## How it showed

A last row `Total` doubled a sum if it had a decimal comma or grouped thousands, or differed by rounding. A TSV below two titles became one column.

## Cause

Only plain numbers were added up, to within a millionth, and only for the last row. Separators were looked for in the first and last rows alone.

## Fix

Every column is added up under both decimal marks, with room for rounding. A labelled sum with no time is refused in any row, and a last row for two of a label, a sum and a gap. A title is known by any run of rows of one width below it, or by being the only name. Pipes get these checks too. A label in a language that the list lacks is not known.
