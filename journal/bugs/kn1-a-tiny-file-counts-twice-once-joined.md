# KN1: a file of up to four events counted twice once it was joined to another

- Status: fixed
- Kind: wrong answer
- Found by: a model's reading of the manual
- Test: `TestSendNeitherSkipsNorDoublesAFileInSilence` in test/contract, cases `joined_tiny` and `joined_csv`
- Cost: a log that holds all of a tiny earlier one needs `--allow-overlap`

**How it showed.** There was only a remark that the files share too few events.

**Cause.** Up to four shared events passed for a banner, even if they were all of a file.

**Fix.** All of a saved file within another is refused, by [its outline](inp2-a-joined-or-cut-file-counts-twice.md) or its sample.
