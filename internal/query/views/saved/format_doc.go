package saved

// # Slices of views
//
// A slice is a blob that holds some views' results for one shard and one range of time. A SaveSlice record names it,
// and the shard's state (package shard) keeps what that says:
//
//	blob | position | from, to | block ids | width | for each result: key, length | until | added
//
// A result is a plan's, over the rows that the listed blocks have from `from` up to `to`, less those that the deletes
// up to `position` hide. The results lie end to end in the blob:
//
//	version, now 1 (1) | the plan's fingerprint (32) | position, from, to, width | count | buckets | XXH3-64 of all that (8)
//
// Integers are varints, and those after the fingerprint are signed. A bucket is its number, counted in widths after
// `from`, and then a partial result (package engine) behind its length. Buckets without rows are left out. The partial
// uses no dictionary.
//
// A key is the XXH3-64 of `engine.Meaning()` and the fingerprint, seeded with the resolution. The meaning names a
// version of its own, that of partial results and that of Unicode. The fingerprint covers the SQL dialect, and the
// database of time zones if the plan consults it. Builds that agree in all of these share slices; any other saves its
// own, which take their place. A reader that can't fetch or verify a result scans the blocks instead, so this layout
// has no fixture.
//
// A change to what any function or aggregate gives must raise `meaningVersion`. `internal/engine/testdata/meaning` has
// saved results of every function, and `TestSavedResultsKeepTheirMeaning` fails if one no longer adds up with a new
// scan. It can't see a change for other inputs than its own, so add the case that you mend.
