# NU1: A first try struck after its repeat had been refused, or its dataset dropped

- Status: fixed
- Kind: lost data
- Test: `TestAFirstTryNeverStrikesAfterItsRepeatWasRefused` and `TestALateDeleteSparesTheNextDatasetOfItsName` in internal/writer
- Cost: A delete that is refused for a missing dataset or field, and a `PUT` with `"create": false` that finds nothing, now write one small record, and count against `definition_changes_per_minute`

## How it showed

A delete was sent to a paused node, and 3 s later to another, which answered 404, or 400 for an unknown field. Ten matching events were then written. The first node woke and deleted them all, with or without a key.
A `PUT` of a short retention with `"create": false` did the same. So did a delete that woke after its dataset had been dropped and filled anew, in all shards or in those that it had yet to reach.

## Cause

The fix of C2 remembers a call that succeeds, and a drop that finds nothing. These refusals left no trace, so nothing overtook the first try. And a drop's arrival was not compared with a delete's.

## Fix

The home shard notes such a refusal's arrival, and voids the tries from well before it. A delete's key is not used up by that, so that it may be sent again with `force`, or once the dataset exists.
Every shard also voids a delete that arrived well before a drop that the shard has taken.

Since the key stays free, a refused repeat of a delete is told only by its arrival, and so has the 2 s of NT2 even under a key.
