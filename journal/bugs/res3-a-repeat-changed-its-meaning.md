# RES3: a repeated delete changed its meaning

- Status: fixed
- Kind: loss
- Found by: a model's outside test of fe104f07
- Test: `TestARepeatByPositionsMeansTheSameWhicheverFieldsAreKnown` in internal/dataset

**How it showed.** `coalesce(priority, '10') < '2'` took 20 of 100 events. After a restore one event had `"priority": "7"`, and the repeat compared text and took 80.

**Cause.** The repeat worked its meaning out from today's fields. Those that the first try went by were lost with its record.

**Fix.** A repeat is 409 unless its condition means the same whichever fields were known. The condition is bound under each answer to its questions about types, and the results are compared. A name that begins with the dataset's is refused unless only one reading can touch a surviving event. The message says what to write.

The reply could have carried the meaning instead. But replies that operators have kept do not, so the refusal would still be needed.

**Cost.** A repeat of `requests.user_id = 'u7'` must now be sent as `user_id = 'u7'`.
