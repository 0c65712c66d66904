# SC3: A first try without a key could undo a later call that had found its job done

- Status: fixed
- Kind: wrong answer
- Test: `TestACallThatFindsItsJobDoneIsNotUndone` in internal/writer and internal/control, `TestADefinitionThatIsFoundInPlaceIsNotUndone` in internal/alert
- Cost: A call on a dataset, a rule or a dashboard that changes nothing reads from the log twice more. It waits for up to 2 s if two callers have just raced on the same thing, one without a key. A new section in `NoteCall`

**How it showed.** By reasoning about the last part of [NT2](nt2-prompt-repeat-without-a-key.md)'s fix, and then on fake logs. One caller's change to 8 partitions is under way while another's repeat, for 2, is answered.
The change lands. A later call asks for 8, finds nothing to do, and is acknowledged at once. Then the first try wakes, and sets 2.

**Cause.** A change waits only for the calls that were recorded before it looked, or others could keep it waiting for ever. That is sound for the change itself, since it overlaps the later ones. But a call that changed nothing did not wait at all, and so relied on that change.

**Fix.** The log remembers the calls without a key that a change has passed. A call that finds its job done waits for those, looks again, and then counts as a change, so that their first tries yield to it.
Its record is void if the thing has been changed since it looked, and then it looks once more.
