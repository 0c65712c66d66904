package plan

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func headerWith(t *testing.T, prefix string, fields int, v any) *block.Header {
	row := block.Row{Time: 1, Fields: map[string]any{}}
	for i := range fields {
		row.Fields[fmt.Sprint(prefix, i)] = v
	}
	data, err := block.Build([]block.Row{row}, block.Fast)
	if err != nil {
		t.Fatal(err)
	}
	header, err := block.ReadHeader(data)
	if err != nil {
		t.Fatal(err)
	}
	return header
}

func TestRunsGoByDecodedTextAndByFields(t *testing.T) {
	policy := Policy{JobBytes: 8 << 20} // so a field may have 1 MiB
	text := strings.Repeat("x", 400<<10)
	for name, c := range map[string]struct {
		inputs []*block.Header
		ends   []int
	}{
		"one field":       {[]*block.Header{headerWith(t, "a", 1, text), headerWith(t, "a", 1, text), headerWith(t, "a", 1, text)}, []int{2, 3}},
		"a field in each": {[]*block.Header{headerWith(t, "a", 3, text), headerWith(t, "b", 3, text), headerWith(t, "c", 3, text)}, []int{2, 3}},
		"too many names":  {[]*block.Header{headerWith(t, "a", 9000, 1), headerWith(t, "a", 9000, 1), headerWith(t, "b", 9000, 1)}, []int{2, 3}},
		"ordinary":        {[]*block.Header{headerWith(t, "a", 300, "x"), headerWith(t, "b", 300, "x")}, []int{2}},
	} {
		var ends []int
		for _, run := range policy.Runs(c.inputs) {
			ends = append(ends, run.To)
			if run.Full != (run.To < len(c.inputs)) {
				t.Errorf("%s: %+v", name, run)
			}
		}
		if !reflect.DeepEqual(ends, c.ends) {
			t.Errorf("%s: the runs end at %v", name, ends)
		}
	}
}

func TestFullBlocksAreNotMergedAgain(t *testing.T) {
	job := Job{Kind: Merge, Inputs: []*shard.Block{{}}, level: levelOf(Main, 2)}.Part(Run{To: 1, Full: true})
	var d shard.Dataset
	for id := range shard.BlockID(16) {
		d.Blocks = append(d.Blocks, &shard.Block{ID: id, Upload: shard.Upload{Rows: 1, Level: uint8(job.LevelOf(nil, 0))}})
	}
	if jobs := Hurry.Jobs(&d, logtypes.Time(1e18), func(shard.BlockID) bool { return false }); len(jobs) > 0 {
		t.Errorf("there are jobs: %+v", jobs)
	}
	if again := Alone(d.Blocks[0]); again.LevelOf(nil, 0) != job.LevelOf(nil, 0) || Level(d.Blocks[0].Level).lane() != Main {
		t.Error("erasing from a full block changes its level")
	}
}
