# W8: Events with `@timestamp` got their time of arrival

- Status: fixed
- Kind: wrong answer
- Test: `TestTimestampFieldsStandInForTime` and `TestArrowTimestampFieldsStandInForTime` in internal/event
- Cost: none

## How it showed

Shippers' events were filed under the time when they came.

## Cause

Only `time` was read.

## Fix

Mended in version 0.1.0, and checked again: `@timestamp`, or else `timestamp`, stands in for a missing `time`.
