# OUT5: Parquet's FLOAT16 was saved as hex text

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestParquetsOwnSchemaDecidesTypes` in internal/eventfile
- Cost: none

## How it showed

0.5 was saved as `"0038"`, and a timestamp of twelve bytes got a year such as 282720250.

## Cause

parquet-go drops the annotations that it lacks, and takes the others' physical types for granted.

## Fix

The footer's own schema gives the annotation, and a column whose physical type is another than was assumed is refused.
