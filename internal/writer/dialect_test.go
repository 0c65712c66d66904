package writer

import (
	"errors"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/sql"
)

func TestTheNewDialectWaitsForItsClusterVersion(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		w := pair{state: "present", width: 2}.prepare(t)
		config := w.Config
		config.ClusterVersion = func() version.Cluster { return version.V3 - 1 }
		for where, hasChanged := range map[string]bool{
			"uid::uuid <> '6F9619FF8B86D011B42D00C04FC964FF'": true, "ended < '2026-03-21'": true,
			"uid::uuid <> '6F9619FF8B86D011B42D00C04FC964FF'::uuid": false, "ended::timestamptz < '2026-03-21'": false,
			"n = 7": false, "time < '2026-03-21'": false,
		} {
			d := Deletion{Where: where, Force: true}
			if got := must(w.Check(t.Context(), id, d)).Meaning.Dialect; got != uint8(sql.DialectTyped) {
				t.Errorf("%s has dialect %d", where, got)
			}
			got, err := New(config).Check(t.Context(), id, d)
			if errors.Is(err, errNeedsDialect) != hasChanged || !hasChanged && got.Meaning.Dialect != uint8(sql.DialectNumeric) {
				t.Errorf("before version 3, %s gave %+v, %v", where, got.Meaning, err)
			}
		}
	})
}
