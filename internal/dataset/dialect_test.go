package dataset

import (
	"context"
	"errors"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/writer"
)

func TestADeleteIsStoredInTheCurrentDialect(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		w, ctx := pair{state: "present", width: 2}.prepare(t), t.Context()
		batch := shard.Batch{Key: shard.KeyOf("fields"), Keyed: true}
		fields := []shard.Field{{Name: "error", Types: shard.String}, {Name: "error.code", Types: shard.Number}, {Name: "n", Types: shard.Number}}
		must(w.Save(ctx, id, must(w.Route(ctx, id, batch.Key)), writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: []shard.Batch{batch}, Fields: fields}))
		for where, isGuarded := range map[string]bool{"n = 7": false, "error IS NULL": false, "lower(error) IS NULL": true} {
			got := must(w.Check(ctx, id, Deletion{Where: where})).Meaning
			if got.Dialect != uint8(sql.DialectObjects) || isGuarded && !sql.Options(got.Resolved).Has(sql.BeyondDoubt) {
				t.Errorf("%s has the meaning %+v", where, got)
			}
		}
	})
}

// unfinalizedLog stores batches as cluster version 3 wrote them.
type unfinalizedLog struct{ log.Log }

func (l unfinalizedLog) Append(ctx context.Context, to logtypes.Shard, encoded []byte) (log.Appended, error) {
	record := must(shard.Decode(encoded))
	if r, isData := record.(*shard.Data); isData {
		r.Finalized = false
	}
	return l.Log.Append(ctx, to, shard.Encode(record))
}

// Before version 4, IS NOT NULL left the events whose field is an object. A repeat of such a delete must not take them.
func TestARepeatByPositionsIsNotReadInALaterDialect(t *testing.T) {
	for _, upgrade := range []string{"before the batch", "before the delete", "after the delete"} {
		eachRollback(t, func(s *story, goBack func(cut)) {
			active, ctx := version.V3, s.t.Context()
			if upgrade == "before the batch" {
				active = version.V4
			}
			s.ClusterVersion = func() version.Cluster { return active }
			if active == version.V3 {
				s.Log = unfinalizedLog{s.Log}
			}
			batch := shard.Batch{Key: shard.KeyOf("fields"), Keyed: true}
			fields := []shard.Field{{Name: "error", Types: shard.String}, {Name: "error.code", Types: shard.Number}, {Name: "n", Types: shard.Number}}
			must(s.Save(ctx, id, must(s.Route(ctx, id, batch.Key)), writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: []shard.Batch{batch}, Fields: fields}))
			if upgrade == "before the delete" {
				active = version.V4
				must(0, s.NoteFinalized(ctx, s.ClusterVersion()))
			}
			before := s.now()
			// This stands for the last release's delete, whose condition this build would refuse at version 3.
			positions := must(s.Delete(ctx, id, Deletion{Where: "n = 1"}))
			active = version.V4
			must(0, s.NoteFinalized(ctx, s.ClusterVersion()))
			goBack(before)
			must(0, s.NoteFinalized(ctx, s.ClusterVersion()))
			for where, hasChanged := range map[string]bool{
				"error IS NOT NULL": true, "typeof(error) <> 'number'": true, "to_timestamp(n) < '2026-03-21'": true,
				"n IS NOT NULL": false, "error::text IS NOT NULL": false, "error.code IS NOT NULL": false,
			} {
				_, err := s.Delete(ctx, id, Deletion{Where: where, Force: true, Positions: positions})
				if refused := hasChanged && upgrade == "after the delete"; refused && !errors.Is(err, errUnknownDialect) || !refused && err != nil {
					s.t.Errorf("the repeat of %s with an upgrade %s got %v", where, upgrade, err)
				}
			}
		})
	}
}
