package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/bench/workload"
)

// A logEvent is the fields of one event that the searches read.
type logEvent struct {
	service, id, message string
	bytes                int64
	// fineTime is set unless its time is known to be in whole milliseconds.
	fineTime bool
}

// logs is events of any shape, which have at least a time, a service and an id.
type logs struct {
	// batches are NDJSON, with nested objects flattened.
	batches [][]byte
	events  []logEvent
	// columns has ClickHouse's type for each field but time.
	columns map[string]string
	idField string
}

// makeLogs returns about so many events of the standard load's median tenant, perhaps with a message of about 200 bytes.
func makeLogs(events int, withMessages bool) [][]byte {
	history := workload.History{Seed: 1 + rand.Uint64N(1<<32), End: time.Now()}
	tenant := history.Tenant()
	history.Periods = max(1, int(float64(events)/tenant.Rate/workload.HistoryPeriod.Seconds()+0.5))
	decoder, _ := zstd.NewReader(nil) // only bad options fail
	defer decoder.Close()
	var encoder workload.Encoder
	var batches [][]byte
	for period := range history.Periods {
		for _, b := range history.Batches(tenant, period) {
			frame, _ := encoder.Encode(nil, &b)
			text, _ := decoder.DecodeAll(frame, nil) // it has just been made
			if withMessages {
				text = addMessages(text)
			}
			batches = append(batches, text)
		}
	}
	return batches
}

func addMessages(events []byte) (out []byte) {
	for line := range bytes.Lines(events) {
		var sentences []string
		for range 1 + rand.IntN(3) {
			sentences = append(sentences, strings.Trim(workload.Message.JSON(workload.Code(rand.Int64())), `"`))
		}
		out = fmt.Appendf(out, `{"message":"%s",%s`, strings.Join(sentences, ": "), line[1:])
	}
	return out
}

func (o *options) loadLogs() (*logs, error) {
	l := &logs{idField: workload.EventID.Name}
	if source := o.Logs.Source; source == "standard" || source == "messages" {
		l.batches = makeLogs(o.Events, source == "messages")
	} else {
		text, err := os.ReadFile(source)
		if err != nil {
			return nil, err
		}
		l.idField = o.Logs.ID
		for lines := range slices.Chunk(slices.Collect(bytes.Lines(text)), 5*batchSize) {
			l.batches = append(l.batches, bytes.Join(lines, nil))
		}
	}
	return l, l.parse()
}

// parse flattens the batches, and fills in the rest.
func (l *logs) parse() error {
	events, fields := make([][]logEvent, len(l.batches)), make([]map[string]*fieldSample, len(l.batches))
	var parsers errgroup.Group
	parsers.SetLimit(runtime.GOMAXPROCS(0))
	for i, batch := range l.batches {
		parsers.Go(func() error {
			var flat bytes.Buffer
			fields[i] = map[string]*fieldSample{}
			for in, out := json.NewDecoder(bytes.NewReader(batch)), json.NewEncoder(&flat); in.More(); {
				var event map[string]any
				if err := in.Decode(&event); err != nil {
					return err
				}
				flatten(event)
				for name, v := range event {
					fields[i][name] = fields[i][name].with(v)
				}
				text := func(name string) string { s, _ := event[name].(string); return s }
				size, _ := event["bytes"].(float64)
				at, unread := time.Parse(time.RFC3339, text("time"))
				events[i] = append(events[i], logEvent{text("service"), text(l.idField), text("message"), int64(size), unread != nil || at.Nanosecond()%1e6 != 0})
				if err := out.Encode(event); err != nil {
					return err
				}
			}
			l.batches[i] = flat.Bytes()
			return nil
		})
	}
	if err := parsers.Wait(); err != nil {
		return err
	}
	l.events, l.columns = slices.Concat(events...), map[string]string{}
	for _, samples := range fields {
		for name, s := range samples {
			l.columns[name] = clickhouseTypes[max(s.kind(), slices.Index(clickhouseTypes, l.columns[name]))]
		}
	}
	if l.columns["time"] == "" || l.columns["service"] == "" || l.columns[l.idField] == "" {
		return errors.New("the events need the fields time, service and " + l.idField)
	}
	delete(l.columns, "time")
	return nil
}

func flatten(event map[string]any) {
	for name, v := range maps.Clone(event) {
		if object, ok := v.(map[string]any); ok {
			delete(event, name)
			flatten(object)
			for member, v := range object {
				event[name+"."+member] = v
			}
		}
	}
}

// clickhouseTypes has each hold all that those before it do, if a field keeps to one JSON type.
var clickhouseTypes = []string{"Bool", "UInt16", "UInt32", "Float64", "LowCardinality(String)", "String"}

// A fieldSample is what one batch shows of a field.
type fieldSample struct {
	least   int // in clickhouseTypes
	strings map[string]bool
}

const fewStrings = 512

func (s *fieldSample) with(v any) *fieldSample {
	s = cmp.Or(s, &fieldSample{})
	switch v := v.(type) {
	case float64:
		least := 3
		if v == float64(uint16(v)) {
			least = 1
		} else if v == float64(uint32(v)) {
			least = 2
		}
		s.least = max(s.least, least)
	case string:
		if s.strings == nil {
			s.least, s.strings = 4, map[string]bool{}
		}
		if len(s.strings) <= fewStrings {
			s.strings[v] = true
		}
	}
	return s
}

func (s *fieldSample) kind() int {
	if len(s.strings) > fewStrings {
		return 5
	}
	return s.least
}

// schema has a column for each field. One that an event lacks takes its type's zero, which costs less than a NULL.
func (l *logs) schema(codec string) string {
	precision := 3
	if slices.ContainsFunc(l.events, func(e logEvent) bool { return e.fineTime }) {
		precision = 9
	}
	text := fmt.Sprintf("CREATE TABLE events (time DateTime64(%d, 'UTC') CODEC(Delta, %s)", precision, codec)
	for _, name := range slices.Sorted(maps.Keys(l.columns)) {
		text += fmt.Sprintf(", `%s` %s CODEC(%s)", name, l.columns[name], codec)
	}
	return text + ") ENGINE = MergeTree ORDER BY (service, time)"
}

// indexes are ClickHouse's filters for ids and words.
func (l *logs) indexes() []string {
	indexes := []string{fmt.Sprintf("by_id `%s` TYPE bloom_filter(0.001)", l.idField)}
	if l.columns["message"] != "" {
		indexes = append(indexes, "by_word lower(message) TYPE tokenbf_v1(32768, 5, 0)")
	}
	return indexes
}
