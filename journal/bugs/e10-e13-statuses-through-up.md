# E10, E13: Through `up`, a passing failure reached shippers as one that they do not retry

- Status: fixed
- Kind: lost data
- Test: `TestABrokenBodyGetsAStatusThatShippersRetry` and `TestARefusalIsPassedOnWholeOrAsOneThatIsRetried` in internal/proxy
- Cost: none

## How it showed

A stalled OTLP body got 408 (E10). A refusal that came before the body was read ended as gRPC's `INTERNAL`, or as a broken connection (E13).

## Cause

The proxy wrote all of its errors in the native form, and passed a reply's header on while its transport was still sending the request.

## Fix

Version 0.1.0 answers in each protocol's own form, and reads a gRPC reply whole. The proxy now reads every refusal of a write whole, on plain HTTP too, and says 503 if that fails.
