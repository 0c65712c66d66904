# NP10: A repeated PUT of a rule can be refused although its first try succeeded

- Status: fixed
- Kind: docs
- Test: `TestARepeatedPutOfARuleSucceedsAsItsFirstTryDid` in test/contract
- Cost: none

## How it showed

A rule was put under a key, its dataset was dropped, and the same `PUT` was 404. [Time](../../docs/internals/time.md#calls-that-are-repeated) says that a repeat succeeds as the first try did. The repeat changes nothing.

## The cause

Seen only from outside. The rule's query is run before the key is looked up.

## The fix

When the query fails, the shard is asked whether an earlier try under the key has succeeded.
