# BND1: a remote write of 2 MiB took 2 GiB

- Status: fixed
- Kind: crash
- Found by: a model's outside test of fe104f07
- Test: `TestTextIsReservedBeforeItIsCopied` in internal/event/samples

**How it showed.** One series had 1,000 labels that named one symbol of 2 MiB. The node reached 2,067 MiB before it gave 413.

**Cause.** Each label's dictionary copied the text, and only then was memory reserved.

**Fix.** The builder's size includes the values that it has been given and has yet to copy, and the parser reserves that before it adds a series. The script's node now peaks at 105 MiB.

**Cost.** None that was measured.
