# KN28: A limited token saw the whole tenant's `query_cpu_seconds`, and titles that name other datasets

- Status: partly fixed: for a name in a visible dashboard's free text, no fix is possible
- Kind: security
- Found by: a model's reading of the manual
- Test: `TestWhatOutsidersLearnOfATenant` in test/contract. Expected to fail: `TestATitleThatNamesAHiddenDatasetHidesItsDashboard` in internal/alert
- Cost: none
- Upgrade: A token that is limited to datasets gets 0 for `query_cpu_seconds`. Read it with one that is not.

## How it showed

The figure rose with each query on a hidden dataset.

## Cause

Query nodes count time by tenant alone.

## Fix

A limited token is told of none.

## What cannot be done

A dashboard that reads a hidden dataset is hidden whole, title and all. One that reads only visible datasets is shown as its author wrote it. Its title "payroll" may mean the dataset or be just a word, and the document is the same.
To hide it only if there is such a dataset would leak more: a token with `edit` could put any title, and learn from the outcome whether a dataset has that name.
