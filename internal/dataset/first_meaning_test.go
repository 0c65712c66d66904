package dataset

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// RES3.
func TestARepeatByPositionsMeansTheSameWhicheverFieldsAreKnown(t *testing.T) {
	eachRollback(t, func(s *story, goBack func(cut)) {
		ctx, own := s.t.Context(), id.Name+"."
		save := func(key string, fields ...shard.Field) {
			batch := shard.Batch{Key: shard.KeyOf(key), Keyed: true}
			must(s.Save(ctx, id, must(s.Route(ctx, id, batch.Key)), writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: []shard.Batch{batch}, Fields: fields}))
		}
		save("nested", shard.Field{Name: own + "status", Types: shard.Number})
		save("first", shard.Field{Name: "name", Types: shard.String}, shard.Field{Name: "priority", Types: shard.Number})
		before := s.now()
		positions := must(s.Delete(ctx, id, Deletion{Where: "coalesce(priority, '10') < '2'", Force: true}))
		goBack(before)
		s.endReplays()
		save("later", shard.Field{Name: "priority", Types: shard.String})
		for where, dependsOnFields := range map[string]bool{
			"coalesce(priority, '10') < '2'": true, "coalesce(priority, '10'::numeric) < 2": false, "coalesce(priority, 10) < 2": false,
			"coalesce(name, 'none') = 'ann'": false, "CASE WHEN name = 'ann' THEN priority ELSE '10' END < '2'": true,
			own + "name = 'ann'": true, "name = 'ann'": false, `"` + own + `name" = 'ann'`: false, own + "status = 500": false,
		} {
			_, err := s.Delete(ctx, id, Deletion{Where: where, Force: true, Positions: positions})
			if dependsOnFields && !apierr.Is(err, apierr.Conflict) || !dependsOnFields && err != nil {
				s.t.Errorf("the repeat of %s got %v", where, err)
			}
		}
	})
}
