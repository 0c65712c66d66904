# ZL1: On crowded hosts, queries may not come back from a lost zone

- Status: partly fixed
- Kind: hang
- Test: `TestAPanelGivesUpOnStepsThatGetOnOnlyIfProcessorsAreIdle` in internal/query/views pins the change. No test reproduces the collapse
- Cost: On busy cores, cold alerts scan rows that their builds also read

[On real machines](../runs/zones-on-real-machines.md), runs 3 and 7 lost a zone that the others had no processors to replace. Queries timed out and rules went `unknown`, also after the zone had returned. Nothing was lost or wrong.

**Cause.** The survivors must build the lost nodes' views while they serve those nodes' queries cold. Waiting queries are let in until they time out, and work out their gaps again after each step.

**What is left.** f2c2583 took back changes that probably made it worse. Nothing refuses a query whose build can't end in time, and standbys are cold.
