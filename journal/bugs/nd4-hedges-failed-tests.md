# ND4: Tests that must know which query node serves a shard failed when it was hedged

- Status: fixed
- Kind: test
- Test: `TestAStatementStartsAgainIfItsHolderDies`, `TestANextOwnerIsWarmWhenItTakesOver` and `TestAStandbyBuildsAllViewsOnceAQueryComesToIt` in internal/query
- Cost: none

## How it showed

The first failed once in 5,500 loaded runs, with a right answer and no restart. The other two had each failed once.

## Cause

If a node takes 100 ms to answer a ping, another is asked too. That one then holds the shard, so the death of the first no longer matters. A delay of 300 ms in accepting connections failed the first test in 3 runs of 3.
The other two told their nodes that they were busy, which stops hedging against a slow node but not against one that is silent for 250 ms. Random stalls of 450 ms failed the second.

## Fix

The product is right to hedge. These three tests now use `withoutHedging`, under which only a node that has failed is passed over. Their assertions are unchanged.
