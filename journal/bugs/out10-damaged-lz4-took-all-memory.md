# OUT10: One flipped bit in an LZ4 Parquet file crashed `send`

- Status: fixed
- Kind: crash
- Found by: a model's outside test
- Test: `TestDamagedLZ4IsRefused` in internal/eventfile
- Cost: pages of LZ4 are unpacked twice more

## How it showed

A file of 186 bytes ran `send` out of memory.

## Cause

parquet-go takes every fault of LZ4 for a short buffer, and doubles that without end. Its codecs cannot be replaced.

## Fix

Each such page is first unpacked into its stated size. A row group that has another number of rows than it states is refused too.
