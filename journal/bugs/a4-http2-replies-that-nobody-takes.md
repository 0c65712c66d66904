# A4: A stranger killed any node with 2.5 MB of HTTP/2

- Status: fixed
- Kind: crash
- Test: `TestRepliesThatNobodyTakesAreBounded`, `TestABodyIsNotReadAheadWhileItsTokenIsChecked`, `TestNoMoreStreamsAreReadWhileTooManyWaitToBeRefused` and `TestHeaderLinesAreBoundedOverHTTP2` in internal/api
- Cost: one more frame for each reply over HTTP/2

## How it showed

Each connection announced a window of 0 and opened 100 streams. A thousand of them took a node past twice its budget, also after anonymous requests had come to be counted.

## Cause

net/http sends a short reply after the handler has returned, so the request had ended for the count while its goroutine and buffers waited for 15 s. A tenant's refusals (429, 403) were not counted at all, and a header could have a thousand fields.

## Fix

The reply is flushed inside the handler. Replies that no tenant's share covers have a bound, past which the connection of the oldest is closed. A body that was sent ahead is dropped when the reply begins, and 128 header lines is the limit over HTTP/2 too. Attacking that showed two more ways, both of which took a node past its budget: a megabyte of body on each connection while its token was checked, and streams opened faster than they could be refused. A connection is now not read on in either case until the handlers have caught up.
