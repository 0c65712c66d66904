# ZL1: On crowded hosts, queries may not come back from a lost zone

- Status: partly fixed
- Kind: hang
- Test: `TestAQueryIsWokenOnlyByWhatItWaitsFor` in internal/query/views, and `TestManyWhoseTimeIsUpScanAFewAtATime` and `TestAQueryWhoseBuildCannotEndInTimeIsRefusedAtOnce` in its `policy`. [A run of bench/standard](../waiting-for-views.md#runs) reproduces the collapse. `TestAStandbyTakesOverWithoutReadingTheWindow` in internal/query is expected to fail
- Cost: Some queries get 429 that would have been answered after 15 to 25 s. A node that pauses during a long query is passed over up to 2 s later

[On real machines](../runs/zones-on-real-machines.md), runs 3 and 7 lost a zone that the others had no processors to replace. Queries timed out and rules went `unknown`, also after the zone had returned. Nothing was lost or wrong.

**Cause.** The survivors must build the lost nodes' views while they serve those nodes' queries cold. All that waited gave up together and scanned, and so kept the steps from ending.

**Fix.** [Those scans queue for a few places](../waiting-for-views.md), waiting costs next to nothing, and a query whose build can't end in time is refused.

**What is left.** Standbys are cold, so the builds bound the way back, and the largest tenant's end last. Rules still go `unknown` where the load does not fit. [One run on real machines](../runs/zones-on-real-machines.md#the-third-visit) was back in 28 s, but its hosts were not crowded.

[CHK9](chk9-the-burst-broke-freshness.md)'s fix has since removed work that readers added when logs were slow. This run was not repeated, and warm standbys were not tried.
