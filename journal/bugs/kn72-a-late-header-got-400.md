# KN72: First tries that a paused `up` had held got 400, which senders don't retry

- Status: fixed
- Kind: false refusal
- Found by: a model's outside test
- Test: `TestAHeaderThatIsLateInMidLineGetsNo400` in internal/api
- Cost: none

## How it showed

31 tries got 400, and their bodies were not kept. To reproduce it, 77 requests were each cut at another byte, `up` was paused for 17 s, and the rest was sent meanwhile. 22 got a bare `400 Bad Request`. That the 31 were the same is likely, and can't be shown.

## Cause

The header's deadline had passed when `up` woke. If it had read half a line, net/http took that for the whole line, and found it malformed.

## Fix

A connection whose header is late is closed without a reply, as it already was between two lines.
