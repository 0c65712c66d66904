# T9: Strangers' idle bodies held up honest writes

- Status: fixed
- Kind: hang
- Test: `TestRequestsWithoutATokenHoldNothing` in internal/api
- Cost: none

## How it showed

400 POSTs a second that announced a body and sent none made four of six writes time out.

## Cause

They held connections, and at the limit it was the newcomer who was refused.

## Fix

Mended by later work: only a request with a valid token is sure to keep its connection ([metering.md](../metering.md)). HTTP/2 still had holes, which are [A4](a4-http2-replies-that-nobody-takes.md).
