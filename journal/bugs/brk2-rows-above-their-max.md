# BRK2: `a > (SELECT max(a) ...)` returned rows

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test of KN11's fix
- Test: `TestAgainstPostgreSQL/orders_agree` in test/reference, `TestAFieldWithALookalikeIsOrderedByItsBytes` and `TestALaterSortKeySeesLookalikesBeyondTheLimit` in internal/query
- Cost: such a comparison parses each value, and skips no blocks

## How it showed

With `[1,9]` and `[1,10]` it gave the first, and `BETWEEN` the `min` and the `max` gave neither. Times did the same, with a warning.

## Cause

A subquery's value was written into the scan as `text`, and so compared by bytes.

## Fix

A field's time or array is written with `COLLATE "default"`, which marks the constant `OfField`. Beside a field, two times or two arrays then compare by content. Above a scan they are two fields, and are refused if misordered.

A time beside other text must compare by bytes, or BRK1 returns. No order agrees with both: `2026-03-21T05:00` is before `2026-03-21 06:00` by instants, that is before `2026-03-21 07 h` by bytes, and that is before the first. Sorting all by text again was not chosen: it misorders every field of times whose fractions differ in length.

Two attempts at the rest failed:

- Comparing a mixed pair as it sorts gave 1 row where PostgreSQL has 3, in `orders_agree`. Refusing where the two orders differ would refuse that query, which is answered rightly now.
- Sorting a mixed pair by bytes failed `TestTimesAndArraysHaveOneOrderAmongText`. It makes the cycle above, for which there are no sort keys.

## The rest

No order can agree with both, so the field's values decide which one holds. A statement that orders a field and meets a lookalike in it starts again, with that field ordered by bytes everywhere. See [planning again](../planning-again.md).
