# PGR7: A UNION ordered mixed text by its contents

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestALookalikeOrdersAllScansByBytes` in internal/query
- Cost: a composite statement runs once more for each column with a lookalike, if any other column of its scans has a time or an array in a string, even if the two never meet. Not measured

**How it showed.** One side of a `UNION ALL` had times with offsets, and the other a line that begins with a date. `ORDER BY` went by instants, where a single `SELECT` goes by bytes. `coalesce` of two such columns above a subquery did the same.

**Cause.** A statement started again by bytes only if one column of one scan had both kinds.

**Fix.** A composite statement keeps what all the columns of all its scans have shown. Once it has seen both kinds, it starts again with the lookalike's field ordered by bytes. That order passes to whatever the field is united with, and other fields keep theirs.
