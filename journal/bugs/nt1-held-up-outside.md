# NT1: A try that is held up outside the cluster looks new

- Status: open
- Kind: wrong answer
- Test: expected to fail: `TestATryHeldUpOutsideTheClusterCountsOnce` in internal/ingest
- Cost: none
- Known issue: A try that a balancer, the network or a frozen sender holds for longer than the key window counts again, and one without a key takes effect whenever it arrives. Use UUIDv7 keys, as the Go client and the commands do.

## How it showed

By reasoning, as a limit of the fix of S2, and then in the test.

## Cause

A node can date a request only from when it can have reached its own machine.

## What was tried

In one history a try under key `k` is sent at once, and waits for two hours in a balancer, a frozen sender or the network. In the other a sender uses `k` again after two hours for a new batch with the same bytes, as the API allows and as OTLP exporters do.
The cluster gets the same bytes at the same time in both, and must count the first once and the second twice. The same holds inside a machine that is frozen so that none of its clocks shows it.

Only the sender can tell them apart. A UUIDv7 key does, on batches, deletes and now all other calls. A balancer can send `Shardlog-Waited`, as `up` does.
