# BRK5: An export of a large batch of very long events broke off with "unexpected EOF"

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test of CNX9's fix
- Test: `TestAnExportOfLongEventsIsRefusedOrWritten` in internal/export
- Cost: such an export that would only just have fitted is refused too. The survey decodes a piece's strings.

## How it showed

One batch of 55 events of 1 MB, on nodes of 512 MiB: the export was retried for 33 s, and only the node's log said why.

## Cause

The footer keeps two strings of each row group, so the room for a piece shrinks as the file grows. The survey tried each piece in all the room, and took a field's average length for its longest.

## Fix

The survey tries each piece beside the bounds of those before it, at their true lengths. That export is now refused at its start with `query_too_large`, and can be made in parts.

Leaving the bounds out would let it fit. But parquet-go's `SkipPageBounds` still enters the pages in the column index, with empty bounds, by which a reader could skip them.
