# CNX1: a file with times counted twice once it was filtered

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestSendNeitherSkipsNorDoublesAFileInSilence` in test/contract, case `filtered`
- Cost: none

## How it showed

A CSV of four hosts in turn, less one host's rows, gave 10,080 events for 5,760. It came with [outlines](inp2-a-joined-or-cut-file-counts-twice.md), and was never released.

## Cause

Landmarks lay at multiples of a power of two, so all were one host's. An outline that had lost half of its dated landmarks overruled the sample and the digest, which did see the copy.

## Fix

The outline overrules them only for what can be boilerplate: the new file is a dated log with under 200 kinds of undated line, and no dated event is known to be in both. Landmarks are moved by a hash of the file so far, and digits within a hexadecimal word are no time.
