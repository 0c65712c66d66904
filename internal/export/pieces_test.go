package export

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

func saveBatch(t *testing.T, f *fixture, rows []block.Row) {
	data, upload, err := encodeRows(rows)
	f.must(err)
	_, err = f.writer.Save(t.Context(), f.id, f.exporter.Layout.Home(f.id), writer.Block{Bytes: data, Upload: upload, Batches: []shard.Batch{{Key: shard.KeyOf("batch")}},
		Fields: []shard.Field{{Name: "n", Types: shard.Number}, {Name: "payload", Types: shard.String}}})
	f.must(err)
}

// CNX9.
func TestABlockThatIsLargerThanMemoryIsExported(t *testing.T) {
	type event struct {
		N       int64  `parquet:"n,optional"`
		Payload string `parquet:"payload,optional"`
	}
	f := newFixture(t)
	var events []event
	var rows []block.Row
	for n := range int64(6000) {
		var payload []byte
		for i := range 16 {
			payload = fmt.Appendf(payload, "%x", sha256.Sum256(fmt.Append(nil, n, i%4)))
		}
		rows = append(rows, block.Row{Time: 1 + n, Fields: map[string]any{"n": n, "payload": string(payload)}})
		if n%1000 != 7 {
			events = append(events, event{n, string(payload)})
		}
	}
	saveBatch(t, f, rows)
	_, err := dataset.New(f.writer).Delete(t.Context(), f.id, dataset.Deletion{Where: "n % 1000 = 7"})
	f.must(err)

	tenant := query.Tenant{ID: f.id.Tenant}
	tenant.Limits[quota.QueryMemoryBytes] = 6 << 20
	f.exporter.Queries = f.node
	for where, want := range map[string][]event{"": events, "n = 5999": events[len(events)-1:]} {
		e, err := f.exporter.Start(t.Context(), tenant, f.id.Name, where)
		f.must(err)
		var file bytes.Buffer
		err = e.Write(t.Context(), &file)
		e.Close()
		f.must(err)
		got, err := parquet.Read[event](bytes.NewReader(file.Bytes()), int64(file.Len()))
		f.must(err)
		if !slices.Equal(got, want) || e.Rows != int64(len(want)) {
			t.Errorf("%q announced %d events and gave %d, which are not the %d that match", where, e.Rows, len(got), len(want))
		}
	}
}

// BRK5. Each row group's longest strings stay in memory for the footer.
func TestAnExportOfLongEventsIsRefusedOrWritten(t *testing.T) {
	t.Run("all long", func(t *testing.T) { testLongEvents(t, 1) })
	t.Run("some long", func(t *testing.T) { testLongEvents(t, 10) })
}

func testLongEvents(t *testing.T, every int64) {
	f := newFixture(t)
	random, payload := rand.NewChaCha8([32]byte{}), make([]byte, 32<<10)
	var rows []block.Row
	for n := range 55 * every {
		payload := payload
		if n%every != 0 {
			payload = payload[:8]
		}
		_, _ = random.Read(payload) // It cannot fail.
		rows = append(rows, block.Row{Time: 1 + n, Fields: map[string]any{"n": n, "payload": fmt.Sprintf("%x", payload)}})
	}
	saveBatch(t, f, rows)
	f.exporter.Queries = f.node
	var refused, written int
	for limit := int64(5 << 20); limit <= 9<<20; limit += 1 << 19 {
		tenant := query.Tenant{ID: f.id.Tenant}
		tenant.Limits[quota.QueryMemoryBytes] = limit
		e, err := f.exporter.Start(t.Context(), tenant, f.id.Name, "")
		if err != nil && strings.Contains(err.Error(), "in parts") {
			refused++
			continue
		}
		f.must(err)
		if err := e.Write(t.Context(), io.Discard); err != nil {
			t.Errorf("with %d bytes it began, and then: %v", limit, err)
		} else {
			written++
		}
		e.Close()
	}
	t.Logf("%d were refused, and %d written", refused, written)
	if refused == 0 || written == 0 {
		t.Error("the limits don't span both")
	}
}
