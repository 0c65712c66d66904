package export

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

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
	data, upload, err := encodeRows(rows)
	f.must(err)
	_, err = f.writer.Save(t.Context(), f.id, f.exporter.Layout.Home(f.id), writer.Block{Bytes: data, Upload: upload, Batches: []shard.Batch{{Key: shard.KeyOf("batch")}},
		Fields: []shard.Field{{Name: "n", Types: shard.Number}, {Name: "payload", Types: shard.String}}})
	f.must(err)
	_, err = f.writer.Delete(t.Context(), f.id, writer.Deletion{Where: "n % 1000 = 7"})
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
