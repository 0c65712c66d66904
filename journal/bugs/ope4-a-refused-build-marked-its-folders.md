# OPE4: A host that was tried on a build too new for its cluster could not go back

- Status: fixed
- Kind: outage, in no release
- Found by: a model's outside test
- Test: `TestAVersionIsNotTakenFromTheStateOfAClusterThatThisBuildCannotJoin` in internal/control
- Cost: none

One host of a c1638c7 cluster was started on this build. Every handshake was refused, but some of its nodes wrote version 4 into their folders, and c1638c7 then refused to start.

**The cause.** A node that can't reach the control log borrows another's state, and the view then reported the build's oldest version as active.

**The fix.** A version that the state does not have itself is reported only once the control log has answered.
