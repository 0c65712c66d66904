# NA3: A tenant's PostgreSQL sessions held memory that nothing counted

- Status: fixed
- Kind: crash
- Test: `TestWhatASessionHoldsIsCounted` and `TestIdleSessionsKeepNoLongMessages` in internal/api/pgwire, `TestASmallAnswerKeepsNothingElseAlive` in internal/query
- Cost: small answers are copied once; over the PostgreSQL port one row may take no more than the tenant's held bytes, a sixteenth of the budget up to 64 MiB

## How it showed

On a budget of 512 MiB, each of these killed a node or took it past its budget: 250 idle sessions that had each sent a few messages of 2 MB; cursors over `GROUP BY … LIMIT 1`; cursors declared in a script of 1 MB; `COPY` with a long `NULL` text over 1,600 columns; and one row of 80 columns that share a string.

## Cause

The protocol's decoder keeps its buffer and the last message of each type. A string in an answer, a cursor's text and a setting could each be a slice of something far larger, which stayed alive while only the slice was counted. Columns of cursors and portals, and the buffer of a row, were not counted.

## Fix

The decoder is replaced after a long message. An answer that is small beside what its query held is copied, which also covers HTTP clients that read nothing. Cursors and settings copy their strings. Columns and long rows count against the tenant's held bytes.
