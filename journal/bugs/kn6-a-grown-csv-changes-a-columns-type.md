# KN6: a CSV that grew changed a column's type between runs

- Status: fixed: pipes and flags have a page of their own
- Kind: wrong answer
- Found by: a model's reading of the manual
- Test: `TestSendNeitherSkipsNorDoublesAFileInSilence` in test/contract, case `retyped`
- Cost: such a file is not resumed until its rows are mended or `--text` is given
- Upgrade: `send` now fails for a CSV whose new rows change a column's type

**How it showed.** Earlier rows stayed numbers and later ones became text, with only a warning.

**Cause.** Each run types the file by all of its rows, and did not know how many the last run had seen.

**Fix.** The outline says how many that was. `send` types that many again, and fails if a column's type differs. A pipe still only warns, since it can't be sent again.
