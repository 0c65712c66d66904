# PAG18: Old figures and states passed for present ones

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestThePageShowsTheRightFigures`/old, /unknown, /hung and /retry in test/browser
- Cost: an open dashboard reads its definition every 5 seconds

**How it showed.** While queries hung, the figure of the range before stayed "complete", and Refresh removed "not current". When silences could not be read, a silenced rule looked unsilenced.

**Cause.** Each screen had to check for itself whether a loaded value was old.

**Fix.** A load gives only the value of its present inputs, and [one component marks what is late](../only-what-was-shown.md#old-figures).
