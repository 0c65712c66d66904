# PRL1: After a change of partitions, ids aged while their retry failed

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test of [HLD2](hld2-ids-aged-while-their-new-batch-failed.md)'s fix
- Test: `TestIDsDoNotAgeWhenAHandoverHasRenewedTheirReceipt` in internal/api/elastic
- Cost: none

**How it showed.** Full blob disks refused a retry in each half of the key window, and the dataset grew meanwhile. 6,000 documents became 6,100 events.

**Cause.** A failing retry keeps nothing while the receipt is young. A handover renews a receipt, but not the claim of its ids.

**Fix.** A claim's age goes by the era in its block's name, if that is earlier.
