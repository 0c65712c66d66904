package kafka

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/zeebo/xxh3"
)

// An offset says nothing of which stream it is in: Kafka may have been restored from a copy, or have lost
// its latest messages, and taken others since. So reading begins with the last message that is saved, and
// goes on only if that is still the same. It begins so again whenever a broker may have restarted.

// fingerprint is stored, and so must not change. It is never zero.
func fingerprint(r *kgo.Record) uint64 {
	var parts []byte
	for _, part := range []uint64{uint64(r.Timestamp.UnixMilli()), xxh3.Hash(r.Key), xxh3.Hash(r.Value)} {
		parts = binary.LittleEndian.AppendUint64(parts, part)
	}
	return xxh3.Hash(parts) | 1
}

// readFrom returns where reading begins.
func (p *partition) readFrom() kgo.Offset {
	from := kgo.NoResetOffset().At(p.at.next)
	if p.at.last != 0 {
		from = from.At(p.at.next - 1)
	}
	if p.AcceptGap {
		return from
	}
	return from.WithEpoch(p.at.epoch)
}

// joinSaved takes the first records that were read, and returns those that follow the saved ones.
func (p *partition) joinSaved(ctx context.Context, records []*kgo.Record) ([]*kgo.Record, error) {
	first, sign := records[0], ""
	switch {
	case first.Offset < p.at.next:
		records = records[1:]
		if fingerprint(first) != p.at.last {
			sign = fmt.Sprintf("offset %d has another message now", first.Offset)
		}
	case first.LeaderEpoch >= 0 && first.LeaderEpoch < p.at.epoch:
		sign = fmt.Sprintf("the leader epoch has gone back from %d to %d", p.at.epoch, first.LeaderEpoch)
	case p.at.last != 0 && p.topic.isUncompacted(ctx):
		sign = fmt.Sprintf("offset %d has no committed message now", p.at.next-1)
	}
	switch {
	case sign == "":
	case p.AcceptGap:
		p.log.Warn("going on past a gap", "gap", sign)
	default:
		return nil, lostByKafka(sign)
	}
	return records, nil
}

func lostByKafka(sign string) error {
	return faultf("Kafka has lost messages that are saved, and given their offsets to others, which are not (%s): "+
		"to go on without those, give --accept-gap. If the topic has been made anew, give --source with a new name", sign)
}
