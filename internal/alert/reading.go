package alert

import (
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/lazymap"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// reading is a shard's rules as a node last read them. A standby keeps one too, so that it knows whom
// to tell if the evaluator is lost together with the log.
type reading struct {
	through  logtypes.Position
	tenants  []shard.TenantID
	rules    map[rules.ID]*rules.Rule
	silences map[shard.TenantID]rules.Silences
}

// add takes in a page, and returns the rules that have gone.
func (r *reading) add(q *rules.AskRules, position logtypes.Position) (gone []rules.ID) {
	// A page from the start has all the silences, and perhaps all the rules. Any others are of a history that was lost.
	whole := map[rules.ID]bool{}
	isWhole := q.After == 0 && !q.More
	for i := 0; isWhole && i < len(q.Rules); i++ {
		whole[q.Rules[i].ID] = true
	}
	if q.After == 0 {
		r.silences = nil
	}
	if isWhole || len(q.Remaining) > 0 || !slices.Equal(q.Tenants, r.tenants) {
		r.tenants = q.Tenants
		maps.DeleteFunc(r.silences, func(id shard.TenantID, _ rules.Silences) bool { return !slices.Contains(q.Tenants, id) })
		for id := range r.rules {
			_, tenantRemains := slices.BinarySearch(q.Tenants, id.Tenant)
			names, listed := q.Remaining[id.Tenant]
			_, ruleRemains := slices.BinarySearch(names, id.Name)
			if !tenantRemains || listed && !ruleRemains || isWhole && !whole[id] {
				gone = append(gone, id)
				delete(r.rules, id)
			}
		}
	}
	for id, silences := range q.Silences {
		lazymap.Put(&r.silences, id, silences)
	}
	for _, rule := range q.Rules {
		lazymap.Put(&r.rules, rule.ID, &rule)
	}
	r.through = position
	if q.More {
		r.through = q.Rules[len(q.Rules)-1].Touched
	}
	return gone
}
