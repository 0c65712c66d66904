# CNX5: stray quotes still swallowed a few rows

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): in a file with real quotes too, a few rows can be swallowed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestStrayQuotesSwallowNoRows` in internal/eventfile. `TestFilesThatSendCannotTellApart/CNX5` in test/contract is expected to fail
- Cost: a CSV needs `--quotes csv` if a later line of a cell has as many cells as a row, with numbers and words in the same places. So do most with one column and cells of several lines

## How it showed

2 of 7 rows of a TSV were saved, and 2 of 1,007 with one column. The other way round, a valid CSV with indented JSON in a cell was refused.

## Cause

[The first fix](inp5-stray-quotes-swallow-rows.md) dropped its doubt once any cell had needed quotes, even a `""` among the swallowed rows. It went only by the number of separators.

## Fix

Lines that have their numbers and words where the row's first line has are refused, whatever other cells show. A cell that is valid JSON is one cell.

In a file that has true quotes as well as stray ones, a few rows can still be swallowed if each differs from the first in which of its cells are numbers. That is just how a valid CSV's comment of two lines looks.
Such a file is byte for byte what a correct writer of CSV makes of that comment, and its other cells show that its writer does quote. So no reader can tell the two apart, and to refuse it would refuse valid files.
