# INP3: `search` missed words in arrays and in spans' events

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestASearchFindsWhatAPersonSees` in internal/base/words; `TestNoIndexHidesAWordBehindAnEscape` in internal/block
- Cost: searches read all the text of blocks from earlier builds, until those expire or are rewritten. A new index is 1% larger, and each string is looked through once more
- Upgrade: `search` now finds words after JSON escapes and colour codes. It can't use the indexes of blocks that earlier builds wrote, so searches of that history are slower.

## How it showed

`search('"caused by"')` missed a stack trace within a span's events, and `search('München')` an array that Python had written. So did `search('error')` after a colour code.

## Cause

An array is stored as the JSON text that was sent, and `\nCaused` was the one word `ncaused`.

## Fix

`words.Seen` gives the text that a person sees, to the matcher and to the index. Only a string that is wholly JSON is unescaped, or `C:\table` would have the word `able`. An old index can't be asked: any `\uXXXX` may precede a word, and it holds only hashes. New pages are told apart by ten entries in fixed places, which earlier builds take for tokens, so the format is the same.
