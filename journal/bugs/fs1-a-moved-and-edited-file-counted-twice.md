# FS1: `send` saved a file again that was both moved and edited

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): a small excerpt amid new events, or one sent without the query scope, is saved again. **Since then,** the token's case counts as [an open bug](../open-bugs.md#limits-that-became-bugs-again)
- Kind: wrong answer
- Test: `TestSendNeitherSkipsNorDoublesAFileInSilence` and `TestSendRefusesASmallExcerptOfASavedFile` in test/contract, `TestAFilteredLogIsToldFromARotatedOne` in internal/filesource. `TestFilesThatSendCannotTellApart/FS1` is expected to fail
- Cost: a third source for each file, and one more call. A repetitive log takes another source. A new file that is at most half as long as a saved one takes a query, or up to eight if it is an excerpt. For events without a time that query scans the dataset. Any other file with times takes two queries for one instant each and one more reading, and so a run waits up to 10 s for a query node
- Format: sources `shardlog-send:SUM.N.opening`. They are opaque to nodes and unknown to older `send`s, so they are written at once

**How it showed.** Send 100 events, change one, save the file under another name and send that: 200 rows. There was a remark only if the first 16 events were the same. So too for `cat a b > c`, after both had been sent.

**Cause.** A file was found only by its first events or by its path, and an edit was noticed only by its path.

**Fix.** Each file leaves a sample of its events. What is about to be sent is compared with all samples of the dataset, and is refused if it has much in common with one. [The options](../file-identity.md).

## Filtered logs with few kinds of line

[Outlines](inp2-a-joined-or-cut-file-counts-twice.md) let such a log rotate, but then passed its filtered copy, which d33a325 had refused under the same path. There were two causes.
All of its kinds are first seen within 100 lines, so the sample took them for a banner. And a filter that thins the lines changes every count and every run, so that only the order is left.

Kinds that recur are now no banner. The log also leaves an opening: a byte for each of its first 160 events. A filtered copy begins with a long subsequence of that.
The chance that an unrelated log would is worked out from a Markov chain of the new file, so a banner or a fixed sequence of steps counts for nothing. The limit is 1 in 1,000 under the same path, and 1 in 10 million under another.
The test's 2,000 filtered logs of 3 to 20 kinds are all refused, and it allows one refusal in 400 new ones.

## Small excerpts

To know any one of n events takes some bits for each, and only the dataset has those. So `send` asks it. A store of hashes was not built: each new file would have to be looked up in all of them, which is the query that the dataset already answers.

It also asks for the first and the last eight unsent events, which finds `cat excerpt new` and `grep … >> saved`. Those must have times in eight different seconds, since programs that start or stop together write the same lines.

## What is left

- A token with only the ingest scope can't ask. A call that told it whether an event is saved would let it read by guessing.
- A few saved events amid new ones, or beside them without times of their own, are not asked about. One history pastes them from the saved file. In the other a second host logs the same line in the same second, as a timer that both have does. The files are the same, and the second is ordinary use.
- A log of k kinds that is thinned to under about 1/k of its lines has an order that a new log has too. So has one that is nearly all one line.
- A copy with every event rewritten has the bytes that a file of other events would have.
