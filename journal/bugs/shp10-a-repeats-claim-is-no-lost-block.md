# SHP10: a repeat's claim on forgotten ids passed for a lost block

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestResendsOfRepeatsSaveNothingOnceTheirIDsAreForgotten` in internal/api/elastic
- Cost: none

## How it showed

A request's documents for one index were all repeats. Once their ids were forgotten, its third try saved them again.

## Cause

The second try claimed the ids before its key stopped it. The third took a claim without a block for a loss. A request's own claims had since been excepted, but two such requests still misled each other.

## Fix

A claim whose key has a receipt shows no loss, whoever made it. Those documents get the 409 for forgotten ids, so the outside script now stops at "an item was refused".
