package alert

import (
	"context"
	"encoding/json"
	"maps"
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A label outlives the derived field that gave it, too. The dataset's audit trail has the earlier expressions.

// derivations are a dataset's derived fields, and what they have been since it was created.
type derivations struct {
	present map[string]string
	former  []formerField
	// configured has the times of the trail's changes of settings.
	configured []logtypes.Time
}

// formerField is a derived field as it was until it was changed or removed.
type formerField struct {
	name, expression string
	until            logtypes.Time
}

func (f formerField) column(dataset string) column {
	return column{dataset: dataset, sql: "(" + f.expression + "\n)", isComputed: true} // it may end in a comment
}

func derivedFields(d shard.Definitions) (expressions map[string]string) {
	_ = json.Unmarshal([]byte(d.Derived), &expressions) // it is an object of strings, or empty
	return expressions
}

// readDerivations adds to l.derived all the tenant's datasets that have the same home as one.
func (l *labelSearch) readDerivations(ctx context.Context, dataset string) error {
	cfg := l.evaluator.cfg
	home := cfg.Layout.Home(shard.DatasetID{Tenant: l.tenant.ID, Name: dataset})
	if slices.Contains(l.homesRead, home) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	trails := shard.AskAudit{Tenant: l.tenant.ID, Limit: math.MaxInt32}
	if _, err := shard.Ask(ctx, cfg.Log, home, &trails); err != nil {
		return err
	}
	l.homesRead = append(l.homesRead, home)
	for _, e := range trails.Entries {
		switch e.Action {
		case shard.AuditDrop:
			delete(l.derived, e.Dataset.Name)
		case shard.AuditConfigure:
			lazymap.Put(&l.derived, e.Dataset.Name, l.derived[e.Dataset.Name].then(derivedFields(e.Settings.Definitions), e.Time))
		}
	}
	return nil
}

func (d derivations) then(next map[string]string, at logtypes.Time) derivations {
	for _, name := range slices.Sorted(maps.Keys(d.present)) {
		if next[name] != d.present[name] {
			d.former = append(d.former, formerField{name, d.present[name], at})
		}
	}
	return derivations{next, d.former, append(d.configured, at)}
}

// since leaves out what had ended before a time. The trail may not reach back so far.
func (d derivations) since(t logtypes.Time) (rest derivations, isWhole bool) {
	d.former = slices.DeleteFunc(slices.Clone(d.former), func(f formerField) bool { return f.until < t })
	return d, len(d.configured) < shard.MaxAuditedOthers || d.configured[0] < t
}

// haveChanged reports whether an expression may have meant something else. Derived fields form no cycle, but words in their literals may.
func (d derivations) haveChanged(expression string) bool {
	unused := maps.Clone(d.present)
	for texts := []string{expression}; len(texts) > 0; texts = texts[1:] {
		if slices.ContainsFunc(d.former, func(f formerField) bool { return hasWord(texts[0], f.name) }) {
			return true
		}
		for name, text := range unused {
			if hasWord(texts[0], name) {
				texts = append(texts, text)
				delete(unused, name)
			}
		}
	}
	return false
}
