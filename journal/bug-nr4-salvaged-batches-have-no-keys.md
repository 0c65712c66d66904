# NR4: A batch that a checkpoint brought back after an accepted loss counts twice if it is sent again

- Status: open
- Kind: wrong answer
- Test: `TestASalvagedBatchThatIsSentAgainCountsOnce` in internal/writer (expected to fail)
- Cost: none
- Known issue: if `recover --accept-loss` names a dataset as taken from a checkpoint, a batch that was acknowledged before the time that it shows counts twice when it is sent again, unless its key is a UUIDv7: don't resend those.

**How it shows.** It takes the loss of a majority of a log's disks, a survivor so far behind that its blocks were collected, and a resend that the command has said not to make. It is the price of [B12's fix](bug-b12-survivor-names-collected-blocks.md), without which that dataset is unreadable for good.

**Cause.** Only log replicas have keys. The checkpoint has the batch's events, merged with others, and nothing that is left has its key.

**What was tried.** A UUIDv7 key has a time, so an unknown one from before the checkpoint is refused. Refusing every unknown key for a key window would stop all new writes under other keys for an hour.
Leaving out the rows that came after the survivor can't be done, since a merged block does not say which those are. A fix needs checkpoints to carry the keys of a whole window, which is a new format, and a put of megabytes in each round.
