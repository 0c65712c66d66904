# Q2: An answer was encoded whole, at six times its size, outside any budget

- Status: fixed
- Kind: crash
- Test: `TestALongAnswerIsNeverEncodedWhole` in internal/api
- Cost: an answer over 256 KiB has no Content-Length

## How it showed

44 MB of control characters became a reply of 251 MiB. The reproduction had come to get 422, since built strings are now charged more, but a somewhat smaller answer or stored strings did the same.

## Cause

The whole body was built in one slice, and the outbox counted only the rows.

## Fix

The JSON is sent in pieces of 256 KiB as it is made. If a write fails the reply is broken off, so that no client takes a part for the whole.
