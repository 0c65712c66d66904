# COR6: A stalled node's refusal stopped the sender of a source that had begun again

- Status: fixed
- Kind: availability
- Found by: a model's outside test
- Test: `TestASourceWriterGoesOnPastAStalledNodesRefusals`, `TestASourceWriterWithoutMetadataTellsItsSourceByItsStart` and `TestABatchThatWasRefusedWithoutOffsetsGoesAgainOnlyToItsOwnSource` in client
- Cost: a 409 without offsets costs the Go client a quarter of a second and a read

## How it showed

Under pauses and kills, batches of a current source got 409 with 0 for both offsets. On that, `SourceWriter` stopped, and `send` said that the dataset had been dropped.
By their code, `send` also took it for another sender's note of the path, and wrote none. And `kafka` took it for a partition's source that existed, and so would report a gap that was none.

## Cause

A node that stalls must date a request from before its stall. If the last source of that name ended since, [STR1's fix](str1-late-try-extends-a-restarted-source.md) refuses the try, as it must. The senders took that for proof that their source was gone.

## Fix

The Go client reads the source, and sends the batch again if it is a first one, or if the source's offset and metadata are its own. Offsets keep it from being saved twice. `send` and `kafka` no longer take this refusal for a source that exists.

A `SourceWriter` without metadata reads once when its source started, and goes by that.

A 503 in its place would have every client repeat the try, also one that was meant for the earlier source.
