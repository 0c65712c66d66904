# KN6: A column's type changed between sends

- Status: fixed
- Kind: wrong answer
- Found by: the project's own records
- Test: `TestSendNeitherSkipsNorDoublesAFileInSilence/typed_by_a_flag` in test/contract; `TestALivePipeOfCSVFlows` in internal/eventfile
- Cost: one more source for a CSV that is sent with those flags
- Upgrade: A pipe of CSV stops at rows that would change a column's type, where it used to warn. Give `--text COLUMN`.
- Format: sources `shardlog-send:SUM.N.typing`. They are opaque to nodes and unknown to older `send`s, so they are written at once

## How it showed

A column was half numbers and half text.

## Cause

Rows that change a file's types were already refused. But a pipe only warned of them, and a file could be resumed without the `--text` that it had been sent with.

## Fix

A pipe stops at such rows. A file's `--text` and `--decimal` are kept with its source, up to 256 characters of them, and a later run needs them.
