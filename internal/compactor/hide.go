package compactor

import (
	"context"
	"fmt"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// hidden returns the rows of b that the snapshot's deletes and expiry hide.
func (t *task) hidden(ctx context.Context, b *shard.Block, header *block.Header, columns engine.Columns) (engine.RowSet, error) {
	var conditions []*sql.Condition
	if t.snap.ExpiredIn(b) {
		conditions = append(conditions, &sql.Condition{Range: sql.Range{Max: int64(t.snap.Expiry.Before) - 1}})
	}
	for _, d := range t.snap.DeletesFor(b) {
		if t.conditions[d.Position] == nil {
			parsed, err := sql.ParseCondition(d.Where)
			if err != nil {
				return nil, fmt.Errorf("the delete at %d: %w", d.Position, err)
			}
			t.conditions[d.Position] = parsed
		}
		conditions = append(conditions, t.conditions[d.Position])
	}
	return engine.Hide(ctx, engine.Block{Header: header, Columns: &once{from: columns}}, conditions...)
}

// once decodes each column once, however many deletes name it.
type once struct {
	from    engine.Columns
	decoded map[int]*block.Column
}

func (o *once) Column(i int) (column *block.Column, err error) {
	if column = o.decoded[i]; column == nil {
		if column, err = o.from.Column(i); o.decoded == nil {
			o.decoded = map[int]*block.Column{}
		}
		o.decoded[i] = column
	}
	return column, err
}
