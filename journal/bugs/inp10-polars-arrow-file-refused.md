# INP10: An Arrow file from Polars was refused as cut short

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestArrow` in internal/eventfile
- Cost: an Arrow file that is compressed or piped is first copied to a temporary file

## How it showed

A file from `write_ipc` got "invalid Arrow stream".

## Cause

What follows the magic was read as a stream, and Polars puts no frame around the schema there.

## Fix

A file is read by its footer, which has the schema and the places of dictionaries and batches.
