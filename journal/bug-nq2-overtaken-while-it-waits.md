# NQ2: A drop or a longer retention got 503 for as long as another caller kept sending PUTs

- Status: partly fixed
- Kind: hang
- Test: `TestACallWithAKeyIsNotOvertakenWhileItWaits` in internal/writer; expected to fail: `TestACallWithoutAKeyIsNotOvertakenWhileItWaits` there
- Cost: A call with a key that waits 2 s counts as arriving at the end of that wait, so calls overtake it only from 2 s later than before
- Known issue: A drop of a dataset or a tenant, or a `PUT` that lengthens or ends a retention, gets 503 if it has no `Idempotency-Key` and another `PUT` of the same thing arrives one to two seconds after it. If such `PUT`s come every second, it does so at every try. It has then changed nothing. Send a key, as the Go client and the commands do.

## How it showed

By reading the fix of [NT2](bug-nt2-prompt-repeat-without-a-key.md), and then in the test. One caller made sure twice a second that a dataset existed. In a healthy cluster, nobody could then lengthen its retention or drop it, even with a key.

## Cause

Those calls wait 2 s before they act, and any call that arrives over a second after them overtakes them, even one that changes nothing.

## Fix

A call with a key counts as arriving at the end of its wait. That is the same as a delay in the network, against which its key protects it.

## What is left

A call without a key can't do the same. Its repeat is remembered as arriving 2 s after it did, and must overtake it. A shard remembers one arrival for each dataset, so it can't tell that repeat from a harmless `PUT` which came 2 s later.
It would have to remember waiting calls apart from the others, which changes what shards and the control log store. That was not tried.
