# INP2: a joined or cut file counted twice, if it was joined in place or its lines repeat

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestSendNeitherSkipsNorDoublesAFileInSilence` in test/contract; `TestAnOutlineFindsPiecesOfItsFile` and `TestAnOutlineLetsOtherLogsOfItsProgramPass` in internal/filesource
- Cost: one to eight more sources for each file, a longer listing, and one more reading of a file that has events to send
- Upgrade: `send` of d33a325 may have saved joined or cut files twice. Its files are still known and resumed, but get an outline only when `send` is given them once more. A file that grew by the events of another is now refused unless `--allow-overlap` is given
- Format: sources `shardlog-send:SUM.N.outline.I` with metadata `sample2:`, the metadata `withdrawn`, and `+N` in a path's note. They are opaque to nodes of any version, so `send` writes them at once. The `send` of d33a325 ignores outlines, and may refuse a file that has a withdrawn source

**How it showed.** `cat day.json >> week.json` gave 3,000 events for 2,000. Two logs with 60 kinds of line, joined, gave 15,000 for 10,000. The other way round, a rotated log was refused for its banner or its few kinds of line.

**Cause.** What a file had gained in place was compared with nothing. The rest was compared by a MinHash of 38 events and their counts, which knows nothing of order: all that tells repetitive logs apart, or a banner from an excerpt.

**Fix.** Each file leaves an outline: hashes of runs of its events, with their places, as rsync has for blocks. A rolling hash looks for every outline's runs at every place of the unsent events. Runs that are found at one distance from their places are a piece of that file.
A run is one event if that has a time, and otherwise as long as it takes to be varied and to reach back to a time, so that stack traces match nothing. A run that a file has over three times counts for nothing.
The sample stays for sorted files without times and for files of earlier releases. It is overruled where the outline shows other times, or where all that is shared is a banner.

**What is left of [FS1](fs1-a-moved-and-edited-file-counted-twice.md).** A piece that lies between two landmarks is missed, as is one of under 100 events without times among others, a log with only one pattern of lines, and a copy whose events were rewritten in more than their spaces.
The sample now finds most scattered eighths of a file, by three shared events where the new file has no other sampled ones.
To know every event takes a hash of each, and sources live in the log nodes' memory. That would need a store of its own, which was not tried.
[The dataset is now asked instead.](fs1-a-moved-and-edited-file-counted-twice.md#small-excerpts)
