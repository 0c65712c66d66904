# MRK2: Events that were only in a request's last slices counted twice

- Status: fixed
- Kind: wrong answer
- Found by: a model's reading of [MRK1](mrk1-slices-and-the-whole-have-other-marks.md)'s fix
- Test: `TestAnIndexThatIsOnlyInTheLastSliceCountsOnceOnALargerNode` in internal/gateway/elastic
- Cost: up to twice as many marks in the lookup for a large request

**How it showed.** A small node saved a large `_bulk` in slices, and a larger one got it again after the key window. An index that had events only in the last slice got them twice.

**Cause.** The larger node looks for the marks of as many slices as the request can have. It counted as if each slice had 2 MiB, but that is the most that one has.

**Fix.** A slice and the item after it have over 2 MiB together, so twice that count is a bound (`mostSlices`).
