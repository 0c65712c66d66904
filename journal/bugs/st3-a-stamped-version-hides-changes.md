# ST3: A patched build with a release's version shared that release's saved slices

- Status: fixed
- Kind: wrong answer
- Test: `TestSavedResultsKeepTheirMeaning` in internal/engine
- Cost: None now: slices are keyed by their meaning, and a patch that changes it fails that test

**How it showed.** In a model's review of [SN5](sn5-another-repositorys-revision.md)'s fix. A version that is set by the linker replaces the one that ends in `+dirty`, so a build with uncommitted patches had the name of the release that it was patched from.
`deploy/release` refuses such a tree, so it takes a build by hand. No wrong answer was produced with two real builds.

**Cause.** Uncommitted changes were told only by the version.

**Fix.** They are also told by what Go records as `vcs.modified`.
