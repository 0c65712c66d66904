# BND13: a delete by an absent label was refused as a delete by value

- Status: fixed
- Kind: other broken promise
- Found by: a model's outside test of fe104f07
- Test: `TestSamplesAfterASlip` in test/contract

**How it showed.** `zone IS NULL` got 400 if a matching sample had been sent with two values.

**Cause.** `IS NULL` also reads whether the field is an object, through a slot that the text does not name. Every such slot was taken to read the value.

**Fix.** Only a slot that reads any field, as a search does, may be the value.

**Cost.** None.
