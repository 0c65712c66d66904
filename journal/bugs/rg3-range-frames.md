# RG3: Frames of RANGE had the wrong rows at midnight, over strings and with long offsets

- Status: fixed
- Kind: wrong answer
- Test: `TestOnceWrong/RG3_frames` in test/reference
- Cost: three kinds of frame are refused; docs/sql.md lists them.

## How it showed

`ORDER BY time::time RANGE BETWEEN '2 hours' PRECEDING AND '2 hours' FOLLOWING` counted 0 near midnight. So did a frame ordered by a field of RFC 3339 strings. With `interval '1000 years' PRECEDING` the frame was only the row's peers.

## Cause

An edge is the row's key moved by the offset. A time of day wrapped round, a string became a time that no key compares with, and a time out of range became NULL.

## Fix

A time of day is moved as an interval. The other two are refused, and so is an offset in days over times of day, which PostgreSQL ignores.
