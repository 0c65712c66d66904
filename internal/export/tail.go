package export

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const (
	// MaxTailEvents bounds a page's events. It also ends once it has tailPageBytes of them.
	MaxTailEvents, tailPageBytes = 50_000, 8 << 20
	// A call reads blocks up to tailBlockBytes, and at least one.
	tailBlockBytes = 8 << 20
)

// TailRequest asks for the events that were saved after a cursor.
type TailRequest struct {
	Dataset string
	// Cursor is that of the last page. Without one the page is empty, and its cursor is the present.
	Cursor        string
	Where         string
	UnknownFields query.UnknownFields
	Limit         int
}

// TailPage is a tail's next events. Close it.
type TailPage struct {
	// Events is JSON objects with commas between them.
	Events []byte
	Cursor string
	// More says that events are waiting beyond the cursor.
	More bool
	// Missed counts those that were saved too long ago to be read like this, whether or not they match.
	Missed   uint64
	Warnings []string
	Close    func()

	count int
}

// Tail keeps nothing of a reader between calls, so any node can go on from a cursor.
func (x *Exporter) Tail(ctx context.Context, tenant query.Tenant, req TailRequest) (_ *TailPage, err error) {
	if err := writer.CheckName(req.Dataset); err != nil {
		return nil, err
	}
	e := &Export{exporter: x, dataset: shard.DatasetID{Tenant: tenant.ID, Name: req.Dataset}}
	var from cursor
	if req.Cursor != "" {
		from, err = decodeCursor(req.Cursor, e.dataset, x.Layout.Shards)
		if err != nil {
			return nil, err
		}
	}
	tails, exists, err := e.findArrivals(ctx, from)
	if err != nil {
		return nil, err
	}
	if from == nil && !exists {
		return nil, apierr.New(apierr.NotFound, "there is no dataset named %q", req.Dataset)
	}
	page := new(TailPage)
	for _, t := range tails {
		page.Missed += t.passGap()
	}
	due := req.pick(tails)
	if req.Where != "" && (from == nil || slices.ContainsFunc(due, func(d *dueBlock) bool { return !d.isDeleted })) {
		if err := e.planTail(ctx, tenant, req); err != nil {
			return nil, err
		}
	}
	var cpu *sched.Job
	e.memory, cpu, page.Close = x.Queries.BeginLongWork(tenant)
	e.slot = cpu.Slot()
	defer func() {
		e.slot.Release()
		if err != nil {
			page.Close()
		}
	}()
	if err := e.fill(ctx, page, due, req.Limit); errors.Is(err, budget.ErrTooLarge) {
		return nil, apierr.New(apierr.QueryTooLarge, "the next batch needs more memory than a query may have: ask the admin to raise query_memory_bytes")
	} else if err != nil {
		return nil, refusal(err)
	}
	var next cursor
	for _, t := range tails {
		next, page.More = append(next, t.at), page.More || t.at.rows < t.end.rows
	}
	page.Cursor, page.Warnings = next.encode(e.dataset), e.Warnings
	if slices.ContainsFunc(tails, func(t *shardTail) bool { return t.wentBack }) {
		page.Warnings = append(page.Warnings, "the cluster has gone back to an earlier state: events that it has lost will come again if they are sent again, and a tail that is behind may leave out more than it counts")
	}
	return page, nil
}

// planTail checks the condition by a query that reads no event. Fields come and go while a tail runs, so only its first call refuses one.
func (e *Export) planTail(ctx context.Context, tenant query.Tenant, req TailRequest) error {
	if req.Cursor != "" {
		req.UnknownFields = query.AnyUnknownIsNull
	}
	never := "time < '1970-01-01' AND time > '1970-01-01' AND (" + req.Where + "\n)"
	check := query.Request{SQL: selectWhere("1", req.Dataset, never), UnknownFields: req.UnknownFields}
	err := e.planCondition(ctx, tenant, req.Where, check)
	if req.Cursor != "" && apierr.Is(err, apierr.NotFound) {
		return apierr.New(apierr.Unavailable, "the dataset is being dropped: try again")
	}
	return err
}

// A dueBlock is an arrival of which a page may get the rows from first on.
type dueBlock struct {
	arrival
	tail  *shardTail
	first int
	// block stays nil if it is wholly deleted, or has been collected.
	block     *block.Block
	isDeleted bool
}

// pick returns the oldest blocks, over all shards.
func (req TailRequest) pick(tails []*shardTail) (due []*dueBlock) {
	for _, t := range tails {
		for _, a := range t.arrivals {
			if done := t.at.rows - min(a.before, t.at.rows); done < uint64(a.Rows) {
				due = append(due, &dueBlock{arrival: a, tail: t, first: int(done), isDeleted: t.snapshot.WhollyHidden(a.Block)})
			}
		}
	}
	// A log's times never fall, so each shard's blocks stay in order.
	slices.SortStableFunc(due, func(a, b *dueBlock) int { return cmp.Compare(a.Added, b.Added) })
	rows, bytes := 0, 0
	for i, d := range due {
		bytes += int(d.Bytes)
		if i > 0 && (bytes > tailBlockBytes || req.Where == "" && rows >= req.Limit) {
			return due[:i]
		}
		rows += int(d.Rows) - d.first
	}
	return due
}

func (e *Export) fill(ctx context.Context, page *TailPage, due []*dueBlock, limit int) error {
	if err := e.fetchDue(ctx, due); err != nil {
		return err
	}
	for _, d := range due {
		row := int(d.Rows)
		switch {
		case page.count >= limit || len(page.Events) >= tailPageBytes:
			return nil
		case d.block != nil:
			var err error
			row, err = e.addEvents(ctx, page, d, limit)
			if err != nil {
				return unreadable(d.shard, err)
			}
		case !d.isDeleted:
			page.Missed += uint64(row - d.first)
		}
		d.tail.pass(d.arrival, row)
	}
	return nil
}

func (e *Export) fetchDue(ctx context.Context, due []*dueBlock) error {
	var bytes int64
	for _, d := range due {
		bytes += int64(d.Bytes)
	}
	if err := e.memory.Grow(bytes); err != nil {
		return err
	}
	limited, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	fetches, fetching := errgroup.WithContext(limited)
	fetches.SetLimit(concurrentFetches)
	for _, d := range due {
		fetches.Go(func() (err error) {
			if d.isDeleted {
				return nil
			}
			d.block, err = e.fetch(fetching, d.source)
			if err != nil && !errors.Is(err, blob.ErrNotFound) {
				return unreadable(d.shard, err)
			}
			return nil
		})
	}
	return fetches.Wait()
}

// addEvents returns the row at which the page was full, or the block's end.
func (e *Export) addEvents(ctx context.Context, page *TailPage, d *dueBlock, limit int) (int, error) {
	const rowsPerTurn = 256
	memory := e.memory.Part()
	defer memory.Close()
	if err := e.slot.Yield(ctx); err != nil {
		return 0, err
	}
	b := &openBlock{Block: d.block, first: d.first, end: d.block.Rows}
	if err := e.selectRows(e.slot.Polite(ctx), d.source, b, memory); err != nil || b.count == 0 {
		return b.end, err
	}
	columns, keys := make([]*block.Column, b.NumColumns()), make([][]byte, b.NumColumns())
	for i := range columns {
		var err error
		columns[i], _, err = decode(b.Block, i, memory)
		if err != nil {
			return 0, err
		}
		keys[i] = append(value.AppendJSON([]byte{','}, value.String(b.Info(i).Name)), ':')
	}
	keys[block.TimeColumn][0] = '{' // it comes first, and every row has it
	for row := range b.rows() {
		if page.count >= limit || len(page.Events) >= tailPageBytes {
			return row, nil
		}
		held := cap(page.Events)
		page.count++
		if page.count > 1 {
			page.Events = append(page.Events, ',')
		}
		for i, column := range columns {
			if at, present := column.Index(row); present {
				page.Events = value.AppendJSON(append(page.Events, keys[i]...), jsonValueAt(column, at))
			}
		}
		page.Events = append(page.Events, '}')
		var err error
		if grown := cap(page.Events) - held; grown > 0 {
			err = e.memory.Grow(int64(grown))
		}
		if err == nil && page.count%rowsPerTurn == 0 {
			err = e.slot.Yield(ctx)
		}
		if err != nil {
			return 0, err
		}
	}
	return b.end, nil
}

func jsonValueAt(c *block.Column, i int) value.Value {
	if c.Kind == block.Time {
		return value.Time(c.Int(i))
	}
	return valueAt(c, i)
}
