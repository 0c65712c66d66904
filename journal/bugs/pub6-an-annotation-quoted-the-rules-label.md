# PUB6: An annotation quoted the rule's label in place of the series'

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestRulesInPromQL/hidden` in test/alerts
- Cost: from cluster version 5, an alert's values also hold each hidden label that an annotation names

**How it showed.** With the label `instance: App/{{ $labels.job }}`, the summary `{{ $labels.instance }} is down` named no instance.

**Cause.** Annotations are expanded from the recorded labels, in which the rule's had won.

**Fix.** The hidden label is recorded beside the metric's name, and erasure looks for it. An alert that goes on firing through another series keeps the values that it fired with, and so that label too.
