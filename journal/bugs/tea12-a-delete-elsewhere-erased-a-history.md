# TEA12: A delete elsewhere erased an edited rule's history

- Status: fixed
- Kind: lost data
- Found by: a model's outside test
- Test: `TestErasureTakesJustWhatADeleteCovered` in test/alerts
- Cost: an erasure runs the rule's query once for each firing whose label no field has

## How it showed

A rule with a computed label had its period changed. A delete in a dataset that it never read then erased its history.

## Cause

Once a change predated the definition, every dataset's deletes counted. And a computed label is in no field, so any delete that counted took it.

## Fix

Only the datasets that the rule reads or once read count, and all of those are searched. A label that no field has is kept if the rule's query, run as of the firing, still gives it. One that an earlier query computed or renamed can't be shown to remain, and is still erased by a delete in the rule's datasets.
