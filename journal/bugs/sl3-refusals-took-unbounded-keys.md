# SL3: Refused bulk items took keys and memory that no limit saw

- Status: fixed
- Kind: crash
- Test: `TestRefusalsCountAgainstTheKeysThatATenantMayHave` and `TestRequestsThatSaveNothingLeaveLittleInTheShards` in internal/api/elastic
- Cost: Past 16,384 indexes in a minute that quotas refuse whole and that get no receipt, a tenant's bulk requests with another get 503 from that node

**How it showed.** In a model's review of [CM3's fix](cm3-repeat-saves-refused-items.md), before its release, and then on fake logs. With `remembered_keys` at 1,000, fifty requests took 5,050 keys. No node was run out of memory.

**Cause.** A node checks a tenant's keys against its last survey and what it has added since, and did not add the receipts of Forgo records. One saved item can bring thousands of those.
A Forgo without a receipt is remembered for 2 minutes, and only `batches_per_second` bounded those, at 24 million.

**Fix.** Receipts are counted, so the next request is refused, and a full log node is noticed. Each node writes only so many of the others for a tenant in a minute.
