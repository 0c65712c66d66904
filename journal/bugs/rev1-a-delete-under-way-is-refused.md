# REV1: after a restore, the repeat of a delete that was under way can get 409

- Status: open
- Kind: broken promise
- Found by: a model's review of changed tests
- Test: none yet
- Cost: none

Row 118 promises that a repeat under its key finishes such a delete. Since the fix of KN18, one under a UUIDv7 gets 409 once later batches match, and asks for the time of a first answer that it may never have had.
Before, it took those later events, so the fix stays. The time at which it was first sent serves as `acknowledged`.
