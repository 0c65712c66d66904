package export

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"fmt"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A cursor is all the state of a tail. It has a place for each of the dataset's shards, from its home on.
type cursor []place

type place struct {
	// rows counts the events that the tail is past, as shard.Dataset.RowsIngested does.
	rows uint64
	// position is one up to which the log has no others.
	position logtypes.Position
}

// cursorTag leads a cursor. It changes with the layout, and catches the cursor of another dataset.
func cursorTag(id shard.DatasetID) uint64 {
	key := shard.KeyOf(fmt.Sprint("cursor 1 ", id.Tenant, " ", id.Name))
	return uint64(binary.LittleEndian.Uint32(key[:]))
}

func (c cursor) encode(id shard.DatasetID) string {
	packed := binary.AppendUvarint(nil, cursorTag(id))
	for _, p := range c {
		packed = binary.AppendUvarint(binary.AppendUvarint(packed, p.rows), uint64(p.position))
	}
	return base64.RawURLEncoding.EncodeToString(packed)
}

func decodeCursor(text string, id shard.DatasetID, shards uint32) (c cursor, err error) {
	packed, err := base64.RawURLEncoding.DecodeString(text)
	in := bytes.NewReader(packed)
	next := func() uint64 {
		n, bad := binary.ReadUvarint(in)
		err = cmp.Or(err, bad)
		return n
	}
	tag := next()
	for err == nil && in.Len() > 0 && len(c) < int(shards) {
		c = append(c, place{next(), logtypes.Position(next())})
	}
	if err != nil || tag != cursorTag(id) || in.Len() > 0 || len(c) == 0 {
		return nil, apierr.New(apierr.BadRequest, "the cursor is none that a tail of this dataset has given")
	}
	return c, nil
}
