# TG3: Stamped builds within another repository shared saved slices

- Status: fixed
- Kind: wrong answer
- Test: `TestSavedResultsKeepTheirMeaning` in internal/engine
- Cost: None now: slices are keyed by their meaning, and a patch that changes it fails that test

**How it showed.** In an attack on [ST3](st3-a-stamped-version-hides-changes.md)'s fix, with a small module. Its source lay in a folder that another repository ignores, as a package's build folder often does, and the linker set its version.
Two builds of different source had the same version and revision, and neither counted as modified. No wrong answer was produced with two real builds.

**Cause.** [SN5](sn5-another-repositorys-revision.md)'s fix knows such a build by the version `(devel)`, which the linker's replaces. And changes to ignored files do not set `vcs.modified`.

**Fix.** A build counts as modified if the version that Go itself recorded is `(devel)`.
