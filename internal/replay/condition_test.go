package replay

import (
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

func TestADeleteIsParsedOnceForEachMeaningOfItsText(t *testing.T) {
	criteria, first := NewCriteria(1<<20), map[string]*engine.Criterion{}
	for range 2 {
		for field, resolved := range map[string]map[string]string{"events.k": nil, "k": {"events.k": "k"}} {
			c, err := criteria.Of(1, shard.Predicate{Where: "events.k = 7", Meaning: shard.Meaning{Dialect: uint8(sql.CurrentDialect), Resolved: resolved}})
			if err != nil || !slices.Equal(c.Fields, []string{field}) {
				t.Fatalf("got %+v, want the field %s: %v", c, field, err)
			}
			if first[field] != nil && first[field] != c {
				t.Errorf("the delete by %s was parsed again", field)
			}
			first[field] = c
		}
	}
}
