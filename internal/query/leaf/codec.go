package leaf

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
)

// Append encodes the request.
func (q *Request) Append(dst []byte) []byte {
	dst = append(dst, byte(q.Op), byte(q.Priority))
	dst = wire.AppendString(dst, dialect)
	dst = wire.AppendUvarint(dst, q.Dataset.Tenant)
	dst = wire.AppendString(dst, q.Dataset.Name)
	dst = AppendShards(dst, q.Shards)
	dst = wire.AppendVarint(dst, q.ReadTimeout)
	dst = wire.AppendBool(dst, q.Relay)
	dst = wire.AppendVarint(dst, q.Usual)
	dst = wire.AppendBool(dst, q.Hedge)
	dst = wire.AppendBool(dst, q.Root)
	dst = wire.AppendString(dst, q.RootAddr)
	dst = appendHold(dst, &q.Hold)
	dst = appendStatement(dst, q.SQL, q.Fragment)
	dst = wire.AppendUvarint(dst, len(q.Resolved))
	for written, field := range q.Resolved {
		dst = wire.AppendString(wire.AppendString(dst, written), field)
	}
	dst = wire.AppendVarint(dst, q.Now)
	dst = wire.AppendUvarint(dst, q.Round)
	dst = wire.AppendVarint(dst, q.MemoryBytes)
	dst = wire.AppendBool(dst, q.NoResultCache)
	dst = wire.AppendBool(dst, q.Finish)
	dst = wire.AppendBool(dst, q.IfWhole)
	dst = wire.AppendBool(dst, q.ListOnly)
	dst = wire.AppendBool(dst, q.WarmOnly)
	return appendValues(q.Ask.Append(dst), q.Params)
}

// appendStatement writes a fragment only in place of a text.
func appendStatement(dst []byte, text string, f parse.Fragment) []byte {
	dst = wire.AppendString(dst, text)
	if text != "" {
		return dst
	}
	dst = wire.AppendUvarint(wire.AppendString(dst, f.Code), len(f.Times))
	for _, time := range f.Times {
		dst = wire.AppendString(dst, time)
	}
	return dst
}

func readStatement(r *wire.Reader) (text string, f parse.Fragment) {
	text = r.Text()
	if text != "" {
		return text, f
	}
	f.Code = r.Text()
	for range r.Count(1) {
		f.Times = append(f.Times, r.Text())
	}
	return "", f
}

// DecodeRequest reads what Request.Append wrote.
func DecodeRequest(b []byte) (*Request, error) {
	r := wire.NewReader(b)
	q := &Request{
		Op:           Op(r.Byte()),
		Priority:     admit.Priority(r.Byte()),
		OtherDialect: r.Text() != dialect,
		Dataset:      shard.DatasetID{Tenant: shard.TenantID(r.Uvarint()), Name: r.Text()},
		Shards:       ReadShards(r),
		ReadTimeout:  time.Duration(r.Varint()),
		Relay:        r.Bool(),
		Usual:        time.Duration(r.Varint()),
		Hedge:        r.Bool(),
		Root:         r.Bool(),
		RootAddr:     r.Text(),
		Hold:         readHold(r),
	}
	q.SQL, q.Fragment = readStatement(r)
	q.Resolved, q.Now, q.Round, q.MemoryBytes = readNames(r), r.Varint(), r.Uvarint(), r.Varint()
	q.NoResultCache, q.Finish, q.IfWhole, q.ListOnly, q.WarmOnly = r.Bool(), r.Bool(), r.Bool(), r.Bool(), r.Bool()
	q.Ask, q.Params = engine.ReadAsk(r), readValues(r, 0)
	if q.Op > Mention || q.Priority < admit.New || q.Priority > admit.Alert {
		r.Fail()
	}
	return q, r.Done()
}

// Append encodes the reply. plan is nil unless the request was a Scan.
func (p *Reply) Append(dst []byte, plan *sql.Plan, ask engine.Ask) ([]byte, error) {
	dst = append(dst, fingerprint(plan)...)
	dst = wire.AppendUvarint(dst, len(p.Read))
	for _, s := range p.Read {
		dst = wire.AppendUvarint(dst, s.Shard)
		dst = wire.AppendUvarint(dst, s.Position)
		dst = wire.AppendUvarint(dst, s.Expiry.Position)
		dst = wire.AppendVarint(dst, s.Expiry.Before)
		dst = wire.AppendUvarint(wire.AppendUvarint(dst, s.Generations.First), s.Generations.Last+1) // no end wraps to zero
		dst = wire.AppendBool(dst, s.Holder != nil)
		if s.Holder != nil {
			dst = wire.AppendString(wire.AppendString(dst, s.Holder.Name), s.Holder.Addr)
		}
	}
	dst = AppendShards(dst, p.Failed)
	dst = wire.AppendBool(dst, p.Home != nil)
	if p.Home != nil {
		dst = wire.AppendUvarint(dst, p.Home.Position)
		dst = wire.AppendBool(dst, p.Home.Exists)
		dst = wire.AppendUvarint(dst, p.Home.Span)
		dst = wire.AppendUvarint(dst, p.Home.Width)
		dst = wire.AppendBool(dst, p.Home.Autoscale)
		dst = wire.AppendVarint(dst, p.Home.Retention)
		dst = wire.AppendVarint(dst, p.Home.EraseWithin)
		dst = wire.AppendBool(dst, p.Home.KeepsEqual)
		dst = wire.AppendString(wire.AppendString(dst, p.Home.Definitions.Derived), p.Home.Definitions.Weight)
	}
	for _, n := range []int64{p.Contents.Blocks, p.Contents.Bytes, p.Contents.Rows,
		p.Stats.RowsScanned, p.Stats.BlocksScanned, p.Stats.BlocksCached} {
		dst = wire.AppendVarint(dst, n)
	}
	dst = wire.AppendUvarint(dst, len(p.Contents.Fields))
	for name, types := range p.Contents.Fields {
		dst = append(wire.AppendString(dst, name), byte(types))
	}
	dst = wire.AppendUvarint(dst, len(p.Known))
	for _, known := range p.Known {
		dst = append(dst, byte(known))
	}
	dst = scan.AppendSnapshots(dst, p.Listed)
	dst = wire.AppendBool(dst, p.Result != nil)
	if p.Result != nil {
		return appendResult(dst, p.Result), nil
	}
	dst = wire.AppendBool(dst, p.Partial != nil)
	if p.Partial != nil {
		return p.Partial.Append(dst, ask)
	}
	return dst, nil
}

// DecodeReply reads what Reply.Append wrote. It leaves the partial result
// encoded, as that is work to be scheduled; partial is nil if there is none.
func DecodeReply(b []byte, plan *sql.Plan) (p *Reply, partial []byte, err error) {
	r, want := wire.NewReader(b), fingerprint(plan)
	if string(r.Raw(len(want))) != string(want) {
		return nil, nil, ErrOtherDialect
	}
	p = &Reply{Read: make([]Reading, r.Count(4))}
	for i := range p.Read {
		p.Read[i] = Reading{
			Shard: logtypes.Shard(r.Uvarint32()), Position: logtypes.Position(r.Uvarint()),
			Expiry:      shard.Expiry{Position: logtypes.Position(r.Uvarint()), Before: logtypes.Time(r.Varint())},
			Generations: shard.Generations{First: r.Uvarint(), Last: r.Uvarint() - 1},
		}
		if r.Bool() {
			p.Read[i].Holder = &place.Node{Name: r.Text(), Addr: r.Text()}
		}
	}
	p.Failed = ReadShards(r)
	if r.Bool() {
		p.Home = &Home{
			Position: logtypes.Position(r.Uvarint()), Exists: r.Bool(), Span: r.Uvarint32(),
			Width: shard.Width(r.Uvarint32()), Autoscale: r.Bool(), Retention: time.Duration(r.Varint()),
			EraseWithin: time.Duration(r.Varint()), KeepsEqual: r.Bool(), Definitions: shard.Definitions{Derived: r.Text(), Weight: r.Text()},
		}
	}
	p.Contents = Contents{Blocks: r.Varint(), Bytes: r.Varint(), Rows: r.Varint()}
	p.Stats = scan.Stats{RowsScanned: r.Varint(), BlocksScanned: r.Varint(), BlocksCached: r.Varint()}
	for range r.Count(2) {
		p.Contents.addField(r.Text(), shard.Types(r.Byte()))
	}
	for range r.Count(1) {
		p.Known = append(p.Known, shard.Types(r.Byte()))
	}
	p.Listed = scan.ReadSnapshots(r)
	if finished := r.Bool(); finished {
		p.Result = readResult(r)
	} else if r.Bool() {
		partial = r.Rest()
	}
	return p, partial, r.Done()
}

func appendResult(dst []byte, result *engine.Result) []byte {
	dst = wire.AppendUvarint(dst, len(result.Columns))
	for _, c := range result.Columns {
		dst = append(wire.AppendString(dst, c.Name), byte(c.Type))
	}
	dst = wire.AppendUvarint(wire.AppendUvarint(dst, result.Raised), len(result.Warnings))
	for _, w := range result.Warnings {
		dst = wire.AppendString(dst, w)
	}
	dst = wire.AppendUvarint(dst, len(result.Rows))
	for _, row := range result.Rows {
		dst = appendValues(dst, row)
	}
	return dst
}

// maxRows is more than any answer may have. Rows without columns take no bytes, so nothing else bounds them.
const maxRows = 1 << 22

func readResult(r *wire.Reader) *engine.Result {
	result := &engine.Result{}
	for range r.Count(2) {
		result.Columns = append(result.Columns, engine.ResultColumn{Name: r.Text(), Type: value.Type(r.Byte())})
	}
	result.Raised = sql.Warnings(r.Uvarint())
	for range r.Count(1) {
		result.Warnings = append(result.Warnings, r.Text())
	}
	rows, width := r.Uvarint(), len(result.Columns)
	values := readValues(r, int(min(rows, maxRows))*width)
	if rows > maxRows || int(rows)*width != len(values) {
		r.Fail()
		return nil
	}
	result.Rows = make([][]value.Value, rows)
	for i := range result.Rows {
		result.Rows[i] = values[i*width : (i+1)*width : (i+1)*width]
	}
	return result
}

func appendValues(dst []byte, values []value.Value) []byte {
	for _, v := range values {
		dst = value.AppendBinary(dst, v)
	}
	return dst
}

// readValues reads to the end.
func readValues(r *wire.Reader, expected int) (values []value.Value) {
	rest := r.Rest()
	for values = slices.Grow(values, min(expected, len(rest))); len(rest) > 0; {
		v, after, err := value.Decode(rest)
		if err != nil {
			r.Fail()
			break
		}
		values, rest = append(values, v), after
	}
	return values
}

// fingerprint lets a node refuse a partial result that means something else.
func fingerprint(plan *sql.Plan) []byte {
	if plan == nil {
		return nil
	}
	dst := append(make([]byte, 0, 32), plan.Fingerprint[:16]...)
	for _, call := range plan.Aggs {
		if call.Func == sql.AggState { // Even a finished result then has the format of partial ones.
			dst = append(dst, engine.FormatVersion)
		}
	}
	return wire.AppendUint64(wire.AppendUint64(dst, uint64(plan.Range.Min)), uint64(plan.Range.Max))
}

func appendHold(dst []byte, h *Hold) []byte {
	dst = wire.AppendBool(dst, h.IsSet())
	if !h.IsSet() {
		return dst
	}
	dst = wire.AppendUvarint(append(dst, h.ID[:]...), len(h.Datasets))
	for _, name := range h.Datasets {
		dst = wire.AppendString(dst, name)
	}
	return dst
}

func readHold(r *wire.Reader) (h Hold) {
	if !r.Bool() {
		return h
	}
	copy(h.ID[:], r.Raw(len(h.ID)))
	for range r.Count(1) {
		h.Datasets = append(h.Datasets, r.Text())
	}
	return h
}

// AppendShards encodes a list of shards.
func AppendShards(dst []byte, shards []logtypes.Shard) []byte {
	dst = wire.AppendUvarint(dst, len(shards))
	for _, s := range shards {
		dst = wire.AppendUvarint(dst, s)
	}
	return dst
}

// ReadShards reads what AppendShards wrote.
func ReadShards(r *wire.Reader) (shards []logtypes.Shard) {
	for range r.Count(1) {
		shards = append(shards, logtypes.Shard(r.Uvarint32()))
	}
	return shards
}

func readNames(r *wire.Reader) (names map[string]string) {
	for range r.Count(2) {
		if names == nil {
			names = map[string]string{}
		}
		written := r.Text()
		names[written] = r.Text()
	}
	return names
}
