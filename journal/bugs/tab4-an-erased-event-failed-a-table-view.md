# TAB4: An erased event still failed a panel that a table view served

- Status: gone with its feature
- Kind: broken promise
- Found by: a model's outside test
- Test: none, since the path no longer exists
- Cost: a large tenant's new dashboards [open more slowly](../runs/reference-after-fe104f07.md)

**How it showed.** One event had a value for which a panel's expression was too large. The panel stayed 422 after that event had been deleted and erased, while a plain scan answered.

**Cause.** A table view kept the deleted row in its classes, and the panel's expression was evaluated over it.

**Fix.** [Table views](../table-views.md#removed) were removed in d60d1027. The same mistake over stored summaries is TAB1, which is open.
