# BOR1: A view borrows panes from one that orders strings otherwise

- Status: fixed
- Kind: wrong answer
- Found by: `TestAFieldWithALookalikeIsOrderedByItsBytes` in internal/query, once long panels got their views at first sight
- Test: `TestAPlanThatOrdersByBytesBorrowsFromNoneThatOrdersByContent` in internal/engine

**How it shows.** A field holds times or arrays as strings, and then gets a value that only looks like one. A repeating `min` or `max` of it is planned again, to order by bytes, but can still give the extreme by content. No release has this.

**Cause.** The new plan's view borrowed the old one's panes. `engine.Derivable` compared expressions by its own list of their parts, which lacked the collation.

**Fix.** It compares them by `Expr.AppendIdentity`, as fingerprints do.
