package judge

import (
	"math/bits"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
	"github.com/lanternwatch/shardlog/test/check/model"
)

// PRB2. The batch is first sent at 200 s, and again at 230 s.
func TestExpiryExcusesOnlyWhatTheShortRetentionTookAndTheLongOneKeeps(t *testing.T) {
	second := func(n int) history.Time { return history.Time(1e18).Add(time.Duration(n) * time.Second) }
	put := func(retention time.Duration) func(at, status int) *history.Op {
		return func(at, status int) *history.Op {
			return &history.Op{Kind: history.Configure, Sent: second(at), Returned: second(at + 1), Status: status, Settings: &history.Settings{Retention: retention.String()}}
		}
	}
	short, long := put(model.ShortRetention), put(model.LongRetention)
	type puts = []*history.Op
	for name, test := range map[string]struct {
		puts
		firstFault, from, to int
	}{
		"never short":                  {puts{long(0, 200), long(210, 200)}, 999, 0, 0},
		"never long":                   {puts{short(0, 200), long(210, 429)}, 999, 0, 0},
		"lengthened before":            {puts{short(0, 200), long(100, 200), long(210, 200)}, 999, 0, 0},
		"lengthened after":             {puts{short(0, 200), long(240, 200)}, 999, 0, 0},
		"shortened again":              {puts{short(0, 200), long(210, 200), short(220, 200)}, 999, 0, 0},
		"long in doubt, long ago":      {puts{long(0, 503), short(100, 200)}, 999, 0, 0},
		"lengthened":                   {puts{short(0, 200), long(210, 200)}, 999, 183, 193},
		"perhaps lengthened":           {puts{short(0, 200), long(210, 503)}, 999, 183, 212},
		"short may have landed late":   {puts{short(150, 503), long(160, 200)}, 999, 183, 212},
		"lengthened, stamps may trail": {puts{short(0, 200), long(210, 200)}, 100, -999, 193},
	} {
		for id := range 100 {
			d := dataset{Dataset: &model.Dataset{Expires: true}, settings: test.puts}
			op := &history.Op{ID: id, Sent: second(230), Returned: second(230), Batch: &history.Batch{Rows: 30, End: second(200).Milli()}}
			want := model.Select(model.Events(id, op.Batch), func(e model.Event) bool {
				return second(test.from).Milli() <= e.Time && e.Time < second(test.to).Milli()
			})
			if got := d.mayHaveExpired(&history.Op{Sent: second(200)}, op, second(test.firstFault)); got != bits.OnesCount64(uint64(want)) {
				t.Fatalf("%s: %d events of batch %d are excused, want those in %#x", name, got, id, want)
			}
		}
	}
}
