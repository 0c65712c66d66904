package judge

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

func TestAHalfAliveHostExcusesOnlyTheFirstSeconds(t *testing.T) {
	at := func(seconds int) history.Time { return history.Time(time.Duration(100+seconds) * time.Second) }
	failure := func(node string, sent int) *history.Op {
		return &history.Op{Kind: history.Read, Node: node, Status: 503, Sent: at(sent), Returned: at(sent)}
	}
	signal := func(saved, heard int) *history.Op {
		return &history.Op{Kind: history.Signal, Sent: at(saved), Returned: at(heard)}
	}
	for name, test := range map[string]struct {
		op       *history.Op
		harmless bool
		want     history.Promise
	}{
		"an early failure":             {op: failure("well", 9)},
		"a late failure":               {op: failure("well", 11), want: history.Available},
		"a failure on a shunned route": {op: failure("sick", 11)},
		"a failure during a join":      {op: failure("well", 1), harmless: true, want: history.Available},
		"an alert that waited":         {op: signal(-1, 11)},
		"an alert that waited longer":  {op: signal(-1, 12), want: history.Timely},
		"a late alert later on":        {op: signal(8, 15), want: history.Timely},
		"a late alert during a join":   {op: signal(0, 7), harmless: true, want: history.Timely},
	} {
		minority := &history.Minority{Harmless: test.harmless, Shunned: []history.Route{{Node: "sick"}}}
		fault := &history.Op{Kind: history.Fault, Sent: at(0), Returned: at(20), Fault: &history.FaultInfo{Minority: minority, Repaired: at(21)}}
		v := &Verdict{doom: never, ops: []*history.Op{fault, test.op, signal(15, 16)}}
		for range LeastPerDataset {
			v.ops = append(v.ops, &history.Op{Kind: history.Read, Node: "well", Status: 200, Sent: at(15)})
		}
		v.checkMinorities()
		var got history.Promise
		for _, violation := range v.Violations {
			got += violation.Promise
		}
		if got != test.want {
			t.Errorf("%s violates %q, and not %q", name, got, test.want)
		}
	}
}

func TestOnlyALongCutExcusesTheEndOfANoticeThatNeverCame(t *testing.T) {
	at := func(seconds int) history.Time { return history.Time(time.Duration(100+seconds) * time.Second) }
	for name, test := range map[string]struct {
		cutsOff       bool
		healed, ended int
		excused       bool
	}{
		"after a long cut":              {cutsOff: true, healed: 80, ended: 96, excused: true},
		"during it":                     {cutsOff: true, healed: 80, ended: 79},
		"long after it":                 {cutsOff: true, healed: 80, ended: 111},
		"after a cut within the grace":  {cutsOff: true, healed: 18, ended: 34},
		"after another fault of a host": {healed: 80, ended: 96},
	} {
		info := &history.FaultInfo{Minority: &history.Minority{CutsOff: test.cutsOff}}
		v := &Verdict{ops: []*history.Op{{Kind: history.Fault, Sent: at(0), Returned: at(test.healed), Fault: info}}}
		if got := v.noticeMayBeLost(&history.Op{Sent: at(test.ended)}); got != test.excused {
			t.Errorf("an end %s is excused: %v", name, got)
		}
	}
}
