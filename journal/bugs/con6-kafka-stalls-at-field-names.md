# CON6: A message that passed `field_names` stopped its partition for good

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestFeed/names` in test/kafka
- Cost: a dataset may pass `field_names` by seven

## How it showed

With ids in keys, the feeder stuck at 9,999 events.

## Cause

The event that stands for a refused message needs names of its own, and the dataset was just at its limit.

## Fix

In a block that has `kafka.offset`, those seven names need no room in any limit on fields.
