package summary

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/sql"
)

func TestTheLargestTableGivesWayToTheMemoryBound(t *testing.T) {
	by := func(field string) Spec { return Spec{Keys: Keys{{Field: field, Detail: engine.Values}}} }
	events := randomBlock(rand.New(rand.NewPCG(1, 0)), 3000, 0)
	for memory, kept := range map[int]bool{0: true, 128 << 10: false} {
		b := NewBuilder(Set{by("user_id"), by("status")}, testHour, 3000, true)
		b.MostMemory = memory
		check(t, b.AddBlock(t.Context(), events, testHour))
		data, _, err := b.Finish()
		check(t, err)
		if tables := must(ReadDirectory(data)).Tables; tables[0].Classes > 0 != kept || tables[1].Classes == 0 {
			t.Errorf("within %d bytes, the tables have %d and %d classes", memory, tables[0].Classes, tables[1].Classes)
		}
	}
}

func TestAKeyKeepsItsStringsThoughTheFirstClassesAllDiffer(t *testing.T) {
	for _, names := range []int{3, 300} {
		rows := make([]block.Row, 2*names)
		for i := range rows {
			rows[i] = block.Row{Time: testHour.Min + int64(i), Fields: map[string]any{"name": fmt.Sprint("n", i%names), "round": i / names}}
		}
		b := NewBuilder(Set{{Keys: Keys{{Field: "name", Detail: engine.Values}, {Field: "round", Detail: engine.Values}}}}, testHour, 3000, true)
		check(t, b.AddBlock(t.Context(), blockOf(rows), testHour))
		data, _, err := b.Finish()
		check(t, err)
		table := &must(ReadDirectory(data)).Tables[0]
		classes := must(table.ReadRows(data[table.Keys.Offset:][:table.Keys.Length]))
		column, _ := classes.header.Find("name")
		for i, row := range rows {
			if got := classes.columns[column].Value(i); got != row.Fields["name"] {
				t.Fatalf("class %d has %v, want %v", i, got, row.Fields["name"])
			}
		}
	}
}

func TestAChartByTheHourGetsItsCellsInAThinShard(t *testing.T) {
	const events = 2 << 20
	day := sql.Range{Max: value.Day - 1}
	by := func(classes, width int64) Set {
		return Set{{Keys: Keys{{Field: "k", Detail: engine.Values}}, Width: width, size: size{1 << 19, 1 << 19, classes, 0, 4 * classes}}}
	}
	if plain := by(10, 0); plain.Serves(by(10, value.Hour).InShard(false)) || !plain.Serves(by(10, value.Hour).InShard(true)) {
		t.Error("only summaries of hours give a table cells that nobody has wished for")
	}
	for classes, want := range map[int64]int64{100: 5 * value.Minute, 2000: value.Hour, 12_000: value.Hour, 100_000: value.Day, 450_000: 0} {
		if got := by(classes, 5*value.Minute).InShard(false)[0].widthIn(day, events, 1, false); got != want {
			t.Errorf("%d classes get cells of %v, want %v", classes, time.Duration(got), time.Duration(want))
		}
	}
}
