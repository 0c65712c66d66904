# KN9: A join of two weighted datasets multiplied the weights

- Status: fixed
- Kind: wrong answer
- Found by: the project's own manual
- Test: `TestWeightsAgainstPostgreSQL` in test/reference
- Cost: such statements must be rewritten
- Upgrade: A count or sum over a join of two weighted sides is now refused: for the old result, turn weights off and write `sum(a.rate * b.rate)`. So is `array_agg` beside a weighted count after a join.

## How it showed

Spans that were sampled together, one trace in 100, counted 10,000 times in a join. `array_agg` after a join repeated events.

## Cause

Operators take a weight for repeats of a row.

## Fix

Nothing tells whether two sides were sampled together, so an aggregate that would count by a product is refused. Aggregates that repeats don't change take no weights, so a list has each event once. A list beside a count is refused where no scan computes both.
