# FNC7: The fence's claims looked like a backlog of the retention workers

- Status: fixed
- Kind: broken promise
- Found by: the outside script L4, which became unsure
- Test: `TestTheControlLogIsNoBacklogOfRetentionWorkers` in internal/log/core
- Cost: none
- Upgrade: `log_retained_records` leaves out the control log, which has `log_retained_control_records`

**How it showed.** The manual says to check the retention workers if `log_retained_records` keeps growing. With a claim about every 10 s, it grew for hours in an idle cluster, and L4 waited in vain for it to fall below 100.

**Cause.** It counted the control log, which keeps up to 4,096 records, and is trimmed by those who write it.

**Fix.** That log has its own gauge. It is as long as before.
