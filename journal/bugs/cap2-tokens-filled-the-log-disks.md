# CAP2: Tokens filled the log disks, and dropping their tenants freed nothing

- Status: fixed
- Kind: hang
- Found by: a model's outside test
- Test: `TestTheEstimateOfASnapshotCountsTokensGroupsAndTheirAuditEntries` in internal/control
- Cost: a token or group is encoded once more when it is made, loaded or ended

**How it showed.** Twelve tenants made about 2,800 tokens of 32 datasets each on log disks of 56 MiB, until they were refused. All were dropped, and another tenant's batches still got 503 three minutes later.

**Cause.** The control log's estimate counted 180 bytes for a token of 2.2 KB, 120 for its audit entry, which is as long, and nothing for a group. A rewrite found the true size, but the drops took off only the estimate. So dead state counted as live, and no rewrite seemed worth it.

**Fix.** The machine keeps the encoded size of all tokens and groups in memory, and the estimate adds the lengths of the 2,000 audit entries at most. A remembered call counts 140 bytes instead of 80. No format changes.

What JSON's escapes add to an audit entry is not counted.
