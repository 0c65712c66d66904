# NQ2: A drop or a longer retention got 503 for as long as another caller kept sending PUTs

- Status: fixed
- Kind: hang
- Test: `TestACallWithAKeyIsNotOvertakenWhileItWaits`, `TestACallWithoutAKeyIsNotOvertakenWhileItWaits`, `TestAWaitingDropYieldsToItsRepeat` and `TestAWaitDoesNotHideARepeatThatCameBeforeIt` in internal/writer, `TestADropOfATenantIsNotOvertakenWhileItWaits` in internal/control
- Cost: A call that waits 2 s counts as arriving at the end of that wait, so calls other than its repeat overtake it only from 2 s later than before

## How it showed

By reading the fix of [NT2](nt2-prompt-repeat-without-a-key.md), and then in the test. One caller made sure twice a second that a dataset existed. In a healthy cluster, nobody could then lengthen its retention or drop it, even with a key.

## Cause

Those calls wait 2 s before they act, and any call that arrives over a second after them overtakes them, even one that changes nothing.

## Fix

A call that waits counts as arriving at the end of its wait. That is the same as a delay in the network, against which a key protects it.

A call without a key must still be overtaken by its repeat. So the log remembers calls by their content too, also those with keys. If one with the same content may have arrived after the waiting call, that is judged by its true arrival, as before.
It may then get 503 once, when it comes within a second of the same call. A refused call is not remembered, so the next try gets through.
