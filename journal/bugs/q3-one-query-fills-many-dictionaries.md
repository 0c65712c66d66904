# Q3: One count(DISTINCT) over many fields filled a dictionary for each

- Status: fixed
- Kind: crash
- Test: `TestDictionariesThatFillTogetherKeepToTheBudget` in internal/query/scan
- Cost: none

## How it showed

80 fields of 45,000 strings took a node with a budget of 256 MiB to 1,143 MiB.

## Cause

Each dictionary could take a third of the allowance, and they were added up only when another was asked for.

## Fix

All of a node's dictionaries raise one counter as they grow, and one that would grow past it closes. The query then keeps the other values itself, and is charged for them. The reproduction gets the right counts, with a peak of 238 MiB.
