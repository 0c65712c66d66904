package contract

import (
	"math"
	"net/http"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lanternwatch/shardlog/test/harness"
)

// Without --hurry, deleted rows stay in their blocks throughout.
func TestSamplesAfterASlip(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1", "--shards", "2")
	up := []prompb.TimeSeries{timeSeries(0, 1, "__name__", "up")}
	t.Run("USR6", func(t *testing.T) {
		me := newTenant(t, c, "stray")
		me.send("metrics", `{"n": 1}`+"\n"+`{"n": 2}`).ok()
		me.call("POST", "/v1/datasets/metrics/deletes", `{"where": "n = 1"}`).ok()
		me.remoteWrite(up).has(http.StatusBadRequest, "not samples")
		me.call("POST", "/v1/datasets/metrics/deletes", `{"where": "n = 2"}`).ok()
		me.remoteWrite(up).has(http.StatusNoContent, "")
		me.wantRows("SELECT __name__ FROM metrics", `[["up"]]`)
	})
	t.Run("BND13", func(t *testing.T) {
		me := newTenant(t, c, "absent")
		me.remoteWrite([]prompb.TimeSeries{timeSeries(0, 1, "pod", "a"), timeSeries(0, 2, "pod", "a"), timeSeries(0, 1, "pod", "b", "zone", "z")}).has(http.StatusNoContent, "")
		me.call("POST", "/v1/datasets/metrics/deletes", `{"where": "zone IS NULL"}`).ok()
		me.wantRows("SELECT pod FROM metrics", `[["b"]]`)
	})
	t.Run("USR5", func(t *testing.T) {
		from, to, file := newTenant(t, c, "from"), newTenant(t, c, "to"), filepath.Join(t.TempDir(), "metrics.parquet")
		series := []prompb.TimeSeries{timeSeries(0, 7, "__name__", "other", "k8s", "1", "json", `{"a":1}`)}
		for i, v := range []float64{math.NaN(), math.Inf(-1), 0, math.Copysign(0, -1), 1 << 60, 0.1, 1e300, math.Float64frombits(value.StaleNaN)} {
			series = append(series, timeSeries(int64(i), v, "__name__", "odd", "_value", "a", "k8s.pod", `"é"`, "time", "b", "value", "c"))
		}
		series[0].Samples[0].Timestamp += 123
		from.remoteWrite(series).has(http.StatusNoContent, "")
		from.shardlog(0, "", "export", "metrics", "--to", file)
		for range 2 {
			to.shardlog(0, "", "send", "metrics", file)
		}
		type answer struct{ Data any }
		const all = `{__name__=~".+"}[1m]`
		if want, got := from.promQL(all, 9), to.promQL(all, 9); !reflect.DeepEqual(decode[answer](got), decode[answer](want)) {
			t.Errorf("PromQL has %s, want %s", got.body, want.body)
		}
		to.wantRows("SELECT count(*), count(*) FILTER (WHERE special = 'stale') FROM metrics", "[[9,1]]")
		to.remoteWrite(up).has(http.StatusNoContent, "")
		to.shardlog(1, "", "send", "metrics", file, "--replace")

		to.call("POST", "/v1/datasets/metrics/deletes", `{"where": "__name__ = 'other'"}`).ok()
		to.shardlog(1, "", "send", "metrics", file)
		to.wantRows("SELECT count(*) FROM metrics", "[[9]]")
		to.shardlog(0, "", "send", "metrics", file, "--again")
		to.wantRows("SELECT count(*) FROM metrics", "[[10]]")
	})
}
