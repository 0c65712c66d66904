# FNC4: Claims that the store refused went unreported

- Status: fixed
- Kind: silent loss of a safeguard
- Found by: a model's outside test
- Test: `TestOnlyOneClusterOwnsAStore` ("a store that takes no claims") in internal/control
- Cost: none
- Upgrade: a bucket policy that names prefixes must allow `claims/`

**How it showed.** S3 answered 403 to each claim, so there was no fence, and `status` said nothing.

**Cause.** The fence dropped the error and tried again.

**Fix.** After 15 failures in a row, a retention node's status warns with the store's error. Nodes stay ready, or a load balancer would turn batches away that can be stored.
