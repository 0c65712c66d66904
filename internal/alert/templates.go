package alert

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/alert/template"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// checkTemplates refuses a label or an annotation that can't work.
func (d *Definition) checkTemplates() error {
	for kind, texts := range d.texts {
		budget := new(template.Budget)
		for _, name := range slices.Sorted(maps.Keys(texts)) {
			if err := template.Check(texts[name], budget); err != nil {
				return apierr.New(apierr.BadRequest, "the template of the %s %q can't work: %v", kind, name, err)
			}
		}
	}
	return nil
}

func (d *Definition) texts(yield func(kind string, texts map[string]string) bool) {
	_ = yield("label", d.Labels) && yield("annotation", d.Annotations)
}

func needsExpansion(annotations map[string]string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(annotations)), func(text string) bool { return !template.HasOnlyPlaceholders(text) })
}

// ruleLabels are a rule's own labels. The zero value has none.
type ruleLabels struct {
	fixed     map[string]string
	templates map[string]*template.Template
}

// newRuleLabels takes a label whose template can't work as text. Only a release in which labels were text can have accepted it.
func newRuleLabels(written map[string]string) (own ruleLabels) {
	own.fixed, own.templates = map[string]string{}, map[string]*template.Template{}
	for name, text := range written {
		if err := template.Check(text, new(template.Budget)); template.HasActions(text) && (err == nil || errors.Is(err, template.ErrExternalLabels)) {
			own.templates[name], _ = template.Parse(text)
		} else {
			own.fixed[name] = text
		}
	}
	return own
}

// addTo adds them to a row's labels, and they win. As in Prometheus, templates see only the row, and an empty result is no label.
func (own ruleLabels) addTo(labels map[string]string, values string, now logtypes.Time) (err error) {
	if len(own.templates) > 0 {
		data, budget := notify.TemplateData(encodeObject(labels), values, now), new(template.Budget)
		for _, name := range slices.Sorted(maps.Keys(own.templates)) {
			text, failure := own.templates[name].Expand(data, budget)
			if failure != nil && err == nil {
				// The reason is recorded, and erasure does not reach it, so it can't have the cause, which may quote a label.
				err = fmt.Errorf("the template of the label %q fails on a row of the answer: check that its functions suit every label and value", name)
			}
			labels[name] = text
			if text == "" {
				delete(labels, name)
			}
		}
	}
	maps.Copy(labels, own.fixed)
	return err
}

// urgentWords are severities, the most urgent first.
var urgentWords = []string{"emergency", "fatal", "critical", "page", "p0", "p1", "sev1", "high", "error", "major"}

// urgencyOf is lower for a text that is more urgent.
func urgencyOf(text string) int {
	return slices.Index(append(slices.Clip(urgentWords), strings.ToLower(text)), strings.ToLower(text))
}

// withoutRow returns the labels of a change that is about the rule itself, or nothing if there are none. A rule that is
// unknown may be hiding the worst of its alerts. So a label that chooses among texts takes the most urgent, or else the first.
func (own ruleLabels) withoutRow() string {
	labels := map[string]string{}
	_ = own.addTo(labels, "", 0) // one that fails is left out
	for name, t := range own.templates {
		if texts := t.Alternatives(); len(texts) > 0 {
			labels[name] = slices.MinFunc(texts, func(a, b string) int { return urgencyOf(a) - urgencyOf(b) })
		}
	}
	if len(labels) == 0 {
		return ""
	}
	return encodeObject(labels)
}
