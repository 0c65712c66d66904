# OPE3: OTLP points got other labels from `finalize` on

- Status: fixed, but for maps
- Kind: double count, in no release
- Found by: a model's test of the fix
- Test: `TestASeriesGoesToOneStreamInAnyOrder` and `TestAMapGivesOneLabelAcrossVersions`, which is expected to fail, in internal/event/otel

**How it showed.** A point with its own `job`, or with a map whose keys were not sorted, began a new series at `finalize`. Its sum was doubled for five minutes, and a retry across `finalize` was saved twice.

**Cause.** The fixes for [PUB2](pub2-points-own-job.md) and [EXT3](ext3-map-order-splits-series.md) changed labels from cluster version 5 on.

**Fix.** `job` and `instance` are again as fe104f07 has them. It stays open for maps. fe104f07 stores one map under two labels, so any rule that gives it one must differ from fe104f07 for some order. Refusing unsorted maps would lose their points for good. A switch by the point's own time, with stale markers for the old series, was not tried.

**Cost.** None.
