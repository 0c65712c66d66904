# KN12: A late `PUT` without a key undid another caller's change

- Status: fixed
- Kind: wrong answer
- Found by: the manual admitted it
- Test: `TestAChangeThatOverlappedARepeatIsNotUndone` in internal/writer and internal/control, `TestADefinitionThatOverlappedARepeatIsNotUndone` in internal/alert
- Cost: a call without a key gets 503 if an identical one came under a second before it, and another caller's change has overwritten that since. A change that has waited reads from the log once more

## How it showed

A's first try was held for under a second, and its repeat was answered. B's change, which was under way meanwhile, was then answered too. The first try woke, and set A's value again.

## Cause

[NT2's fix](nt2-prompt-repeat-without-a-key.md) has a change wait out the first tries of recent calls, but it looks only once, so that nobody can keep it waiting. A repeat that came after that look was not waited for.

## Fix

The log already notes the calls that a change has passed like that. A try that finds such a note from its own second now counts as held up, and so yields to its twin. So does one that finds nothing to change, since the change may land before its record does. No format changes.

A `PUT` that names no setting is left out. It only creates, as any batch would, and with it a caller that makes sure twice a second that a dataset exists was refused after a drop.
