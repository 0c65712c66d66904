// Package remotesearch lets a compactor have query nodes search blocks for deleted rows.
//
// One shard's blocks have one compactor, which would take minutes to read weeks of them.
// Query nodes are beside the blocks' copies, and already share their processors fairly between
// tenants. A query node is sent the blocks and the deletes, reads no log and keeps nothing.
// What it returns depends only on those, so the compactor saves it just as it would its own
// result, and searches for itself whatever does not come back.
package remotesearch

import (
	"errors"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Method is the name under which query nodes take a Request.
const Method = "query.search.1"

// A Request asks for the next deletion vector of each of some blocks.
type Request struct {
	ID    shard.DatasetID
	Shard logtypes.Shard
	// Excerpt has the blocks, their deletes, and the announced delete if there is one.
	Excerpt shard.Dataset
}

func appendDataset(dst []byte, id shard.DatasetID) []byte {
	return wire.AppendBytes(wire.AppendUvarint(dst, id.Tenant), []byte(id.Name))
}

func readDataset(in *wire.Reader) shard.DatasetID {
	return shard.DatasetID{Tenant: shard.TenantID(in.Uvarint()), Name: string(in.Bytes())}
}

func (r *Request) append(dst []byte) []byte {
	dst = appendDataset(dst, r.ID)
	return wire.AppendBytes(wire.AppendUvarint(dst, r.Shard), r.Excerpt.AppendExcerpt(nil))
}

// DecodeRequest reads what a Client sent.
func DecodeRequest(b []byte) (*Request, error) {
	in, r := wire.NewReader(b), new(Request)
	r.ID = readDataset(in)
	r.Shard = logtypes.Shard(in.Uvarint32())
	var err error
	r.Excerpt, err = shard.DecodeExcerpt(in.Bytes())
	return r, errors.Join(err, in.Done())
}

// AppendReply encodes a result for each of a request's blocks, in their order.
func AppendReply(dst []byte, results []replay.SearchResult) []byte {
	for _, r := range results {
		dst = wire.AppendUvarint(wire.AppendUvarint(dst, r.Rows), r.Latest)
		dst = wire.AppendBytes(dst, r.Vector)
	}
	return dst
}

func decodeReply(b []byte, blocks int) ([]replay.SearchResult, error) {
	in, results := wire.NewReader(b), make([]replay.SearchResult, blocks)
	for i := range results {
		results[i] = replay.SearchResult{Rows: in.Uvarint32(), Latest: logtypes.Position(in.Uvarint()), Vector: in.Bytes()}
	}
	return results, in.Done()
}
