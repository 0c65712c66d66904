# NP10: A repeated PUT of a rule can be refused although its first try succeeded

- Status: open
- Kind: docs
- Test: `TestARepeatedPutOfARuleSucceedsAsItsFirstTryDid` in test/contract
- Cost: none
- Known issue: If a rule's dataset is dropped between two tries of its `PUT` under one key, the second is 404 although the rule was saved. `GET` the rule to be sure.

## How it showed

A rule was put under a key, its dataset was dropped, and the same `PUT` was 404. [Time](../docs/time.md#calls-that-are-repeated) says that a repeat succeeds as the first try did. The repeat changes nothing.

## The cause

Seen only from outside. The rule's query is run before the key is looked up.

## What was tried

No fix yet.
