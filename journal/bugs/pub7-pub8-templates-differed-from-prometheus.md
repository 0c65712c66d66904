# PUB7, PUB8, EXT6: Templates were refused or rewritten where Prometheus runs them

- Status: fixed
- Kind: wrong answer
- Found by: a model's outside test
- Test: `TestTemplatesMeanWhatTheyDoInPrometheus` in internal/alert/template
- Cost: none

**How it showed.** `{{ $value | humanizePercentage }}!` and `{{ slice $labels.commit 0 7 }}` were 400 (PUB7). A placeholder inside a template's string came out rewritten (PUB8, which is EXT6).

**Cause.** The check took any `%!` in its result for a bad format, and sliced a made-up label of one byte. Placeholders were replaced by a pattern that knew no strings.

**Fix.** Only `printf` judges its own result, the trial's `slice` ignores its bounds, and the pattern passes over other actions whole. A series' NaN is now printed, as in Prometheus. The test compares with Prometheus's own expansion.
