package query

import (
	"maps"
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A statement is first planned as if its fields had no objects and no lookalikes, since few do. Each reply says what the
// scanned snapshots know of those fields. If the plan lacks an option that they call for, the statement starts again with it.

// replan ends a try whose plan lacks some options.
type replan struct {
	// hinted are options that follow from the fields' types. Setting one needlessly changes no answer.
	hinted []string
	// byBytes are the fields of the dataset that have shown a lookalike.
	byBytes []string
	dataset string
}

func (*replan) Error() string { return "the statement must be planned again" }

// addTo returns some options with those that were missing.
func (r *replan) addTo(options sql.Options) sql.Options {
	return options.With(append(sql.Map(r.byBytes, sql.BytesOption), r.hinted...)...)
}

// optionsOf returns the options with which a request is first planned.
func optionsOf(req *Request) sql.Options {
	switch {
	case req.checked != nil:
		return sql.Checking(req.checked.dialect())
	case req.Session != nil:
		return microsecondTimes
	}
	return nil
}

var microsecondTimes = sql.Options{}.With(sql.MicrosecondTimes)

// fieldHints has the types of those of a dataset's fields that have called for an option. It is immutable.
// With it, only a node's first statement on such a field is scanned twice.
type fieldHints map[string]shard.Types

// missingOptions returns a replan if the fields' types call for options that are not set, and otherwise nil.
func missingOptions(plan *sql.Plan, options sql.Options, types fieldHints) error {
	if len(types) == 0 {
		return nil
	}
	var missing []string
	for _, name := range plan.Named[:len(plan.Named)-len(plan.GroupedAliases)] {
		if types[name]&leaf.HasMembers != 0 && !options.Has(sql.ObjectOption(name)) {
			missing = append(missing, sql.ObjectOption(name))
		}
	}
	for _, name := range plan.Ordering.Unseen {
		if types[name]&mayBeString != 0 && !options.Has(sql.StringOption(name)) {
			missing = append(missing, sql.StringOption(name))
		}
	}
	if missing == nil {
		return nil
	}
	return &replan{hinted: missing}
}

const mayBeString = shard.String | shard.Unlisted

// checkOptions is missingOptions by the snapshots that a scan has read. It keeps what it learns as hints.
func (e *execution) checkOptions(reply *leaf.Reply) error {
	var found fieldHints
	for i, types := range reply.Known[:min(len(e.plan.Named), len(reply.Known))] {
		name := e.plan.Named[i]
		if types&leaf.HasMembers != 0 || types&mayBeString != 0 && slices.Contains(e.plan.Ordering.Unseen, name) {
			if found == nil {
				found = fieldHints{}
			}
			found[name] = types
		}
	}
	err := missingOptions(e.plan, e.req.Resolved, found)
	if err != nil {
		earlier, _ := e.node.fieldHints.Get(e.req.Dataset)
		hints := fieldHints{}
		if len(earlier) < maxFieldHints {
			maps.Copy(hints, earlier)
		}
		maps.Copy(hints, found)
		e.node.fieldHints.Put(e.req.Dataset, hints, len(hints))
	}
	return err
}

// maxFieldHints bounds the hints of one dataset.
const maxFieldHints = 256

// contents is what a composite statement's scans have shown so far. It may order any of their columns, also as one with another.
type contents struct {
	mu sync.Mutex
	// lookalike is the replan for some column that had one, and hasContent is set once any has had a time or an array.
	lookalike  *replan
	hasContent bool
}

// add returns a replan once both have been seen.
func (c *contents) add(dataset string, fields []string, hasLookalike, hasContent bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if hasLookalike {
		c.lookalike = &replan{byBytes: fields, dataset: dataset}
	}
	c.hasContent = c.hasContent || hasContent
	if c.lookalike == nil || !c.hasContent {
		return nil
	}
	return c.lookalike
}

// checkOrder returns a replan if the result was ordered by content though a field has lookalikes, or if the
// composite statement that it is within, if any, might be.
func checkOrder(plan *sql.Plan, result *engine.Result, within *composite) error {
	var acrossColumns error
	fields, tieBreakers := plan.Ordering.RaisedBy(sql.LookalikeProbe, result.Raised), plan.Ordering.RaisedBy(sql.TieProbe, result.Raised)
	for _, c := range plan.Ordering.Columns {
		at := c.Index
		if at < 0 {
			at = slices.IndexFunc(result.Columns, func(column engine.ResultColumn) bool { return column.Name == c.Fields[0] })
		}
		isOrdered := c.IsSortKey || within != nil
		if at < 0 || !isOrdered && !c.BreaksTies {
			continue
		}
		hasLookalike, hasContent := sql.ContentsOf(result.Rows, at)
		if isOrdered && hasLookalike && hasContent {
			fields = append(fields, c.Fields...)
		} else if c.BreaksTies && (hasLookalike || hasContent) {
			tieBreakers = append(tieBreakers, c.Fields...)
		}
		if within != nil {
			acrossColumns = within.contents.add(plan.Dataset, c.Fields, hasLookalike, hasContent)
		}
	}
	if fields == nil && tieBreakers == nil {
		return acrossColumns
	}
	hinted := append(sql.Map(tieBreakers, sql.TieOption), sql.Map(tieBreakers, sql.StringOption)...)
	return &replan{hinted: hinted, byBytes: fields, dataset: plan.Dataset}
}
