# PRQ5: Valid Parquet files were refused

- Status: fixed
- Kind: refusal
- Found by: a model's outside test
- Test: `TestEachRowGroupIsReadByItself` and `TestPagesAsOtherWritersLayThemOut` in internal/tools/eventfile
- Cost: reading takes about an eighth more CPU

**How it showed.** An empty row group, row groups with different codecs and the older LZ4 each got an error of the library's. fastparquet's text made it print warnings.

**Cause.** parquet-go's reader takes a column's first chunk for the pattern of all.

**Fix.** [Pages are read one by one,](../parquet-pages.md) each by its own header and its chunk's codec.
