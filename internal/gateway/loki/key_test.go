package loki

import (
	"bytes"
	"context"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/writer"
	"github.com/lanternwatch/shardlog/test/fixture"
)

// keyLog counts each key once.
type keyLog struct {
	intake.Ingester
	saved, recalled     []string
	onlyPresentReceipts bool
}

func (l *keyLog) Ingest(_ context.Context, _ ingest.Tenant, r ingest.Request) (ingest.Receipt, error) {
	duplicate := slices.Contains(l.saved, r.Key)
	if !duplicate {
		l.saved = append(l.saved, r.Key)
	}
	return ingest.Receipt{Position: 1, Duplicate: duplicate}, nil
}

func (l *keyLog) Recall(_ context.Context, _ ingest.Tenant, _, key string) (r ingest.Recalled, err error) {
	l.recalled = append(l.recalled, key)
	if slices.Contains(l.saved, key) {
		r.Receipt = ingest.Receipt{Position: 1, Duplicate: true}
	}
	return r, nil
}

func (l *keyLog) HasEarlierReceipts(context.Context, ingest.Tenant, string) (bool, error) {
	return !l.onlyPresentReceipts, nil
}

func (*keyLog) Confirm(context.Context, ingest.Tenant, ingest.Repeat) ([]writer.Fate, error) {
	return nil, nil
}

func (*keyLog) KeepsEqualRequests(context.Context, ingest.Tenant, string) (bool, error) {
	return false, nil
}

// push reports whether the request was taken for a duplicate.
func (l *keyLog) push(t *testing.T, streams ...[]byte) bool {
	t.Helper()
	w, r := httptest.NewRecorder(), httptest.NewRequest("POST", PushPath, bytes.NewReader(snappy.Encode(nil, slices.Concat(streams...))))
	reply, err := Push(intake.New(l, 1<<24, nil, nil), r, ingest.Tenant{ID: 1}, quota.Limits{})
	if err != nil {
		t.Fatal(err)
	}
	reply.ServeHTTP(w, r)
	return w.Header().Get("Shardlog-Duplicate") == "true"
}

func streamOf(line int) []byte {
	field := func(number protowire.Number, parts ...[]byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), slices.Concat(parts...))
	}
	entry := field(streamEntries, field(entryTime, []byte("\x08\x01")), field(entryLine, []byte(strconv.Itoa(line))))
	return field(requestStreams, field(streamLabels, []byte(`{a="b"}`)), entry)
}

// RA1. Lattice reduction found these counts in a second.
func TestChosenStreamsDoNotPassAsARepeat(t *testing.T) {
	var one, other []byte
	for line, count := range []int{
		-77, 33, -6, 43, -7, 32, -35, -14, 2, 4, -19, -20, -50, 41, 50, 6, 0, 10, 20, 14,
		-17, 41, -6, 18, 24, -30, 25, 1, 10, 15, -14, -50, -2, -40, 26, 24, -3, -14, -12, 24,
	} {
		one = append(one, bytes.Repeat(streamOf(line), max(count, 0))...)
		other = append(other, bytes.Repeat(streamOf(line), max(-count, 0))...)
	}
	if !bytes.Equal(sumStreams(slices.Collect(streamsIn(one))), sumStreams(slices.Collect(streamsIn(other)))) {
		t.Fatal("they do not collide")
	}
	if l := new(keyLog); l.push(t, one) || l.push(t, other) {
		t.Error("a request with none of the first one's lines is a duplicate")
	}
}

func TestStoredKeysOfStreams(t *testing.T) {
	l := new(keyLog)
	if l.push(t, streamOf(1), streamOf(2)) || !l.push(t, streamOf(2), streamOf(1)) {
		t.Error("the order of streams makes a difference")
	}
	earlier := l.recalled[:2]
	fixture.Lines(t, "keys.txt", earlier)
	fixture.Lines(t, "quick-key.txt", l.saved)

	for _, key := range earlier {
		upgraded := &keyLog{saved: []string{key}}
		if !upgraded.push(t, streamOf(2), streamOf(1)) || len(upgraded.saved) != 1 {
			t.Error("a request that an earlier build saved was saved again")
		}
	}
}

func TestTheEarlierKeyIsNotLookedUpOnceNoReceiptCanHaveIt(t *testing.T) {
	l := &keyLog{onlyPresentReceipts: true}
	if l.push(t, streamOf(1)) || !l.push(t, streamOf(1)) || len(l.recalled) > 0 {
		t.Errorf("saved %v, and looked up %v", l.saved, l.recalled)
	}
}
