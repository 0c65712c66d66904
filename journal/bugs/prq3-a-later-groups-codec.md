# PRQ3: A later row group's LZ4 went unchecked

- Status: fixed
- Kind: crash
- Found by: a model's outside test of [PQT1](pqt1-wide-deltas-in-parquet.md)'s fix, which caused it
- Test: `TestEachRowGroupIsReadByItself` in internal/tools/eventfile
- Cost: none

**How it showed.** One flipped bit in a footer made `send` take over 1.5 GB for a file of 67 kB.

**Cause.** OUT10's check went by the first row group's codec, as parquet-go does. A group with 32-bit deltas is now opened alone, and so by its own.

**Fix.** A chunk is checked if either codec is LZ4. That check has since given way to [a reader that goes by each chunk's own codec](../parquet-pages.md).
