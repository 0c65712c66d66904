# PRQ4: Parquet and Arrow types were saved as raw bytes

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestNoParquetTypeIsSavedAsBytesUnannounced` and `TestNoArrowTypeIsSavedAsBytesUnannounced` in internal/tools/eventfile
- Cost: none
- Upgrade: Delete the events of such a file, cast the column, and send it again.

**How it showed.** DuckDB's INTERVAL of 1.5 seconds was saved as "0000000000000000dc050000". So were its HUGEINT in Arrow, and a VARIANT's parts.

**Cause.** A type that the reader did not know was taken for its storage.

**Fix.** A stated type that events lack is refused by name, and [bytes of no stated type get a warning](../parquet-pages.md#bytes).
