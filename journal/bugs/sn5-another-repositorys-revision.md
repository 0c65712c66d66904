# SN5: Builds from archives within another repository shared saved slices

- Status: fixed
- Kind: wrong answer
- Test: `TestSavedResultsKeepTheirMeaning` in internal/engine
- Cost: None now: slices are keyed by their meaning, and a patch that changes it fails that test

**How it showed.** In a model's review of [RK3](rk3-builds-without-a-revision-share-slices.md)'s fix. For source that is unpacked within another repository, as a package's often is, Go records that repository's revision and the version `(devel)`, with no `+dirty`.
Two builds of different source then had the same name, and would have read each other's results. That was shown with a small module; no wrong answer was produced with two real releases.

**Cause.** Any revision was taken to be this project's.

**Fix.** A build without a version is also told from others by a digest of its program.
