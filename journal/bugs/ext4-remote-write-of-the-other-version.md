# EXT4: remote write of the other version got 204

- Status: fixed
- Kind: loss
- Found by: a model's outside test of fe104f07
- Test: `TestABodyOfTheOtherVersionIsRefused` in internal/event/samples

**How it showed.** A body of version 2 under the type of version 1, or the reverse, got 204 and saved nothing.

**Cause.** The parser passed over unknown fields, and a request without samples is a success.

**Fix.** A body without series is 400 if it has the other version's, or no field of its own version. Metadata alone and symbols alone are still taken.

**Cost.** None.
