# RA1: A Loki request with other lines could pass as a resend

- Status: fixed
- Kind: lost data
- Test: `TestChosenStreamsDoNotPassAsARepeat` and `TestStoredKeysOfStreams` in internal/api/loki
- Cost: a Loki request in protobuf is hashed twice, and takes two more reads of the log and 8 bytes for each stream

**How it showed.** By reading, for [S9](s9-other-content-passes-as-a-repeat.md). Lattice reduction then took a second to find two requests of about 480 short lines, with no line in common and the same key. The second was acknowledged and not saved.
It does not happen by chance, nor to another tenant.

**Cause.** So that the order of streams would make no difference, the key was made from the sum of their hashes. A sum is linear, however good the hashes are.

**Fix.** The streams are sorted, and then hashed together. The key that earlier builds would have made is looked up first, so that a resend across the upgrade counts once, but nothing is saved under it any more.
That lookup can go once no supported upgrade or restore starts from such a build.
