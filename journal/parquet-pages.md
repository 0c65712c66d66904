# Reading Parquet page by page

## The problem

At c1638c7, `send` refused valid files: any with an empty row group, row groups with different codecs, or the older LZ4. It printed parquet-go's warnings for fastparquet's text, and saved an INTERVAL as hex digits.

Apache's parquet-testing files and generated ones showed more: a V2 page of nulls with nothing compressed, a chunk whose size leaves out a header, a footer with a key that has no value, and fastparquet's INT96. Two damaged files were read without an error, one of them with values that were never in it.

Most have one cause. parquet-go's file reader takes a column's first chunk as the pattern for all, and trusts what it need not read. There were already two workarounds around it ([PQT1](bugs/pqt1-wide-deltas-in-parquet.md), [PRQ3](bugs/prq3-a-later-groups-codec.md)).

## Options

| Option | Outcome |
| --- | --- |
| Open each row group under a forged footer | Mends empty groups and mixed codecs. Not LZ4, whose codecs can't be replaced, nor padding |
| Give pages to parquet-go's `DecodeDataPageV1` | Its header types can't be built from outside |
| Arrow's Go reader | Not tried. Every value would have had to be shown to read as before ([PRQ1](bugs/prq1-a-misread-file-looks-new.md)) |
| **Walk the pages here, with parquet-go's Thrift, codecs and encodings** | Chosen. It replaces both workarounds |

## Checks

Each file was read by the old build, the new one and pyarrow 25. They were parquet-testing's, and about 40 from pyarrow, DuckDB 1.5 and fastparquet 2025.12, with every encoding, codec and page version that those write.

- The new reader's events equal the old one's byte for byte wherever both read the file, so no file counts twice. The exception is Spark's INT96 for the year 290000, which was read as the year -294554.
- The values equal pyarrow's, but for two files with empty pages, in which pyarrow 25 finds no rows, and a map without values, which is a list of objects here, as before.
- 2,400 files with one byte changed gave no crash, no hang and no use of over 4 GB.
- A million rows of six columns took 3.7 to 4.0 s of CPU, against 3.3 to 3.4 s before, in three alternating runs on a busy machine. That includes the check of each event.

## Wrong guesses

- parquet-go's decoder of RLE booleans was suspected of rounding runs to whole bytes, and was replaced. It is right, and is used again.
- The first version refused fastparquet's larger categorical columns. That writer leaves out the end of the last bit-packed group, and parquet-go had got by on the spare capacity of a pooled buffer. Only the comparison with the old build showed it.

## Bytes

Reading an INTERVAL as a number would have made a file that was sent before look new, and months have no fixed length. So it is refused by name, as Arrow's is. So are VARIANT, and Arrow's extension types over binary, such as DuckDB's HUGEINT. Bytes of no stated type are saved as before, with a warning.
