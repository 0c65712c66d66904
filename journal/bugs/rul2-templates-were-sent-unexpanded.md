# RUL2: Templates were accepted, and sent with their braces

- Status: fixed, from cluster version 4
- Kind: wrong answer
- Found by: a model's trial as a user
- Test: those in internal/alert/template, `TestLabelsAreTemplatesFromVersion4` in internal/alert, and `TestNoRuleMisleadsInSilence` in test/alerts
- Upgrade: a `PUT` with a template that can't work, or with `${NAME}` in a target, is 400. At `finalize`, a stored rule whose label is a template resolves its alerts, and fires them under the expanded label
- Format: recorded annotations that are to be expanded in full begin with a member whose name is empty and whose value is null

## How it showed

`{{ $value | humanizePercentage }}` in an annotation, any template in a label, and `routing_key: "${PD_KEY}"` reached receivers as they were written.

## Cause

A regular expression replaced three placeholders, and left all else alone.

## Fix

[Prometheus's own package expands them](../alert-templates.md), and a `PUT` runs every branch once. `alert apply` reads `${NAME}` from its environment.
