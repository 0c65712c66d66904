# SV2: A try that was held up struck after its repeat got 429

- Status: fixed
- Kind: lost data
- Test: `TestNoTryOfADeleteStrikesAfterAnotherWasOverARate`, `TestNoTryStrikesAfterAnotherWasAnswered`, `TestA429VoidsTheCopiesForShardsThatHaveLeft` and `TestA429ThatCannotBeNotedIsAnUnknownOutcome` in internal/writer, `TestNoTryStrikesAfterAnotherWasOverTheRateOfDefinitions` in internal/ingest, `TestACallThatIsShedUnreadHasAnUnknownOutcome` in internal/api
- Cost: A 429 takes 2 s for a delete, and 4 s for a drop or a `PUT` of a dataset, and writes a record. For a delete without a key that was also made in the last 2 minutes, it writes one to each of the dataset's shards. These calls get 503 in place of 429 if the node is too busy to read them, if the record can't be written, and past 16,384 such records for a tenant through one node in a minute. Log nodes answer a new question (221)

**How it showed.** In a model's review, and then for a delete on fake logs. The first try was paused, the repeat was over `deletes_per_second`, a batch was acknowledged, and the first try woke and deleted it.
Drops and `PUT`s left no trace of a 429 either.

**Cause.** A 429 wrote nothing, so nothing overtook the first try.

**Fix.** No delete, drop or `PUT` of a dataset gets 429 until its earlier tries are void, as with [SV1's](sv1-try-struck-after-a-quota-refused-its-repeat.md) refusals.
To answer 503 throughout would be simpler, but the API promises 429 for rates and for a backlog of deletes.

- A delete is noted like any other that is refused, whichever limit it met. With a key, a try that got into the home first is then finished.
  Without one, the note also goes to every shard that such a try's copies can reach.
- A drop or a `PUT` is noted without its key, and then finishes whatever the dataset has under way (`Client.Shed`).
- `definition_changes_per_minute` can't [bound](np9-calls-that-change-nothing.md) these notes, since it is one of the rates. They share the allowance of [SL3](sl3-refusals-took-unbounded-keys.md), and each is kept for only a request's life.
  Because of the wait, a tenant needs hundreds of refused calls in progress at once to use that up, or a wide dataset.
- A node that sheds such a call before it has read it knows too little to note it, and answers 503.

**What no refusal can void.** A request whose body never arrived (408), or whose token is refused (401, 403), has not shown which call it is or that its sender may void anything.
As the API says, those speak only for that try, and the outcome of an earlier one stays unknown.
