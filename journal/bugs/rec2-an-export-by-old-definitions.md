# REC2: An export selected by definitions older than its positions

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestAnExportSelectsByTheDefinitionsAtItsPositions` in internal/export
- Cost: an export that names a derived field counts twice if the derived fields change while it begins

## How it showed

A derived field was redefined while an export counted. The file had the later positions, and the old expression's rows.

## Cause

`conditionStands` compared only fields.

## Fix

It compares the home snapshot's definitions too, and counts again if they differ. It answers 503 only if they have changed once more by then. A first version refused at once, which starved exports beside frequent changes.
