package dataset

import (
	"errors"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/writer"
)

func TestTheNewDialectWaitsForItsClusterVersion(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		w, ctx := pair{state: "present", width: 2}.prepare(t), t.Context()
		batch := shard.Batch{Key: shard.KeyOf("fields"), Keyed: true}
		fields := []shard.Field{{Name: "error", Types: shard.String}, {Name: "error.code", Types: shard.Number}, {Name: "n", Types: shard.Number}}
		must(w.Save(ctx, id, must(w.Route(ctx, id, batch.Key)), writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: []shard.Batch{batch}, Fields: fields}))
		config := w.Config
		config.ClusterVersion = func() version.Cluster { return version.V3 }
		for where, want := range map[string]struct{ hasChanged, isGuarded bool }{
			"n = 7": {}, "greatest(n, n * 2) = 7": {}, "greatest(error, 'b') = 'a'": {hasChanged: true}, "n IS NULL": {}, "to_timestamp(n::numeric) < '2026-03-21'": {}, "time < to_timestamp(1799179200.5)": {},
			"error IS NULL": {hasChanged: true}, "to_timestamp(n) < '2026-03-21'": {hasChanged: true},
			"lower(error) IS NULL": {isGuarded: true},
		} {
			d := Deletion{Where: where}
			now := must(w.Check(ctx, id, d)).Meaning
			if now.Dialect != uint8(sql.DialectObjects) || want.isGuarded && !sql.Options(now.Resolved).Has(sql.BeyondDoubt) {
				t.Errorf("%s has the meaning %+v", where, now)
			}
			got, err := New(writer.New(config)).Check(ctx, id, d)
			if errors.Is(err, errNeedsDialect) != want.hasChanged || !want.hasChanged && (got.Meaning.Dialect != uint8(sql.DialectTyped) || got.Meaning.Resolved != nil) {
				t.Errorf("before version 4, %s gave %+v, %v", where, got.Meaning, err)
			}
		}
	})
}
