# PQT1: Some 32-bit integers in Parquet were read wrongly

- Status: fixed
- Kind: wrong answer
- Found by: a model, following a lead of an outside test
- Test: `TestDeltasOfInt32ThatNeed33Bits` in internal/eventfile
- Cost: none

## How it showed

DuckDB 1.5.3 wrote files with `PARQUET_VERSION V2`. An unsigned 32-bit column that began above 2^31 was refused. A signed one whose values lay far apart was read without an error, and -2147483647 came as 2147483637.

## Cause

DuckDB works out `DELTA_BINARY_PACKED` in 64 bits, so a delta can take 33. parquet-go unpacks those into 32 without a check, in v0.34.3 too. It lets no caller replace a decoder.

## Fix

A chunk of INT32 whose pages are all deltas is read as INT64, through a footer that says so, and the lower half is kept. That is right whichever width the writer used.

Twelve files by DuckDB, of 20,000 rows with 15 columns, in both versions and six codecs, then gave the same values as its own JSON.

Since [pages are read one by one](../parquet-pages.md), each page of deltas is read so, and no footer is forged.
