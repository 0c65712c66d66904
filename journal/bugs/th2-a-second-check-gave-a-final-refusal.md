# TH2: A delete's copies struck after its repeat's second check was refused

- Status: fixed
- Kind: lost data
- Test: `TestASecondCheckGivesNoRefusalThatCopiesOutlive` in internal/writer
- Cost: Such a delete gets 503 in place of 429 or 400

**How it showed.** In an attack on the fixes for [SV2](sv2-try-strikes-after-a-429.md) and [TG1](tg1-new-fields-refuse-a-deletes-repeat.md), on fake logs. A delete without a key was paused once its home shard had it, and its repeat failed its rehearsal.
The repeat was then checked again, and got 429 because too many deletes were waiting to be checked, or 400 because a field had just gained a type. The first try woke and struck in the other shard.

**Cause.** When another try has begun, `noteRefusal` checks again, and returned any refusal of that check but a quota's. The two fixes looked only at the first refusal.

**Fix.** If the second check is refused for load or for the condition's meaning, the outcome is unknown.
