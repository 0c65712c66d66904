# Reading ordinary inputs

## The problem

Of 24 faults that users have reported against other stores, 17 or a close variation showed in ab18a17, most with a plain success. Events with a good time were dated 1970 or today. A CSV with semicolons became one text field.
`"1.10"` and `"1.1"` became one number. Spans posted to the logs' path were acknowledged and not saved. A proxy's 404 passed for a missing blob. Our fixtures had all been written by programs that knew our rules.

The rule now: read what has one meaning, and name what has two. A file is refused, since it can be sent again with an option. A shipper drops what is refused, so its events are mended where they can be. A pipe may be a live log, and gets a warning where only its times are in doubt.

## Times

One reader, `event/time.go`, serves every way in. A time from 2000 on beats an earlier one, whichever field it is in. That settles a duration called `time`, and Loki's and OTLP's times in the wrong unit.
Its price: a sender whose nanoseconds count from its own start can land on a later date, where it used to land in 1970. Only dates with the year first are read without a format, since 01/02/2027 has two meanings.

A doubtful `time` is settled at its event's end, which costs an ordinary event one test of a flag. `BenchmarkParse` in bench/writepath, 1,000 events, 100 runs of each build in turn on one core of a busy machine, in ns an event (least, median, most):

| Events | ab18a17 | 1f51b07 |
| --- | --- | --- |
| logs | 93, 149, 227 | 95, 138, 228 |
| narrow | 182, 257, 368 | 191, 248, 345 |
| standard | 322, 401, 590 | 325, 400, 617 |

An earlier set of 21 runs had the new medians 1 to 8% higher. So there is no difference that this noise would show.

## A CSV's types

| Option | Verdict |
| --- | --- |
| By cell, as in ab18a17 (removed in c77ed02) | One pass, but a column of versions or postcodes is half numbers, and loses digits |
| By the first rows | Not built for files: a late cell then stops the send halfway, or changes the type |
| By all rows | Chosen for files. It costs a pass |
| Spool a pipe to disk first | Not built: `tail -f` would never send. A pipe is typed in windows, with a warning if a type changes |

A column of numbers with one word in it is text, with a warning, and is not refused, since versions look just so. A file that grows can change a column's type in the same way, and what was sent before keeps the type that it had.

`send` of a million events of 8 fields at 1f51b07, before files were sources, in the command's user CPU-seconds. Three runs of each in turn, on three cores of a busy machine that the cluster shared:

| | ab18a17 | New | New, wall |
| --- | --- | --- | --- |
| NDJSON, 186 MB | 1.4 to 1.5 | 2.7 to 2.8 | 2.3 to 2.5 s |
| CSV, 103 MB | 4.4 to 4.9 | 4.3 to 4.7 | 3.8 to 4.3 s |
| Parquet, 90 MB | 3.1 to 3.3 | 3.9 to 4.0 | 3.2 to 3.5 s |
| Arrow, 104 MB | refused | 3.7 to 3.8 | 3.4 s |

NDJSON pays 1.3 µs an event to find its time and run the ingest parser, which is what gives errors their true lines. CSV does that and a second pass in the time that one pass took.
Arrow files now go as JSON, and so have no limit on size, and the same options as the rest.

## A header, or a row of text

Refusing every CSV of only text without `--header` would stop lookup tables that load in ab18a17. Guessing by the look of names (lower case, no spaces) takes `alice,paris` for a header.
So only proof keeps `send` quiet: a word above numbers, booleans or times, or a name that the user or we know. Proof of the opposite refuses, and the rest [gets a warning](bugs/fs2-a-row-of-text-taken-for-a-header.md).

## What failed

- `encoding/csv` does not say which cells had quotes, which tells padding from text, and `"\N"` from NULL. The splitter is ours, and `FuzzCSV` compares the two.
- The first strptime library that we tried read 31/02 as 3 March.
- A row of dashes below the header became an event, once a dash meant no value. Generated variants of a sample found it.
- We guessed that a retry across the upgrade needed nothing, since a shipper's key is the hash of its bytes. It does count once. But a bulk receipt says only that "the good items" were saved, and more are good now,
  so the retry would have been told 201 for items that ab18a17 had refused. New receipts have another tag, and old ones are judged by the old rules.
- minio-go invents `NoSuchKey` for any 404, and its chain of credentials ends in anonymous requests. Absence now takes the store's own XML, and the chain is ours. It has no setting for an endpoint's path, so that is refused.
