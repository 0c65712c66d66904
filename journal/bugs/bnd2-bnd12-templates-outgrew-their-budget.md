# BND2, BND12: A short template took all memory, or a core for hours

- Status: fixed
- Kind: crash
- Found by: a model's outside test
- Test: `TestNoStepOfATemplateOutgrowsItsBudget` in internal/alert/template
- Cost: a template that passes large labels to functions many times may now be refused

**How it showed.** Ten nested `args` killed a node (BND2). A pattern with `(?i)` and wide ranges took up to a second for each call (BND12).

**Cause.** Only strings were charged, and only once they had been made. A pattern was parsed before it was charged.

**Fix.** Maps are charged by their contents, arguments before their function runs, and a pattern's classes by SQL's own measure before it is parsed. The budget is still for each alert, and labels are still expanded outside the tenant's share of the cores.
