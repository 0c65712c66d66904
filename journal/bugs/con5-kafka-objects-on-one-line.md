# CON5: `kafka` saved several objects on one line as one error

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestMessagesBecomeEvents` in internal/kafka; `TestJSON` in internal/eventfile
- Cost: none

## How it showed

`{"n":1}{"n":2}` became a `shardlog.error` event.

## Cause

Any message with a leading brace and no line end was taken for one object.

## Fix

`event.Members` says if more follows the object, and such a message goes to the decoder. Its silence had also let `send --time-field` drop the second object of a line.
