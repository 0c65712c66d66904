package elastic

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/api/intake"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// mostStandInBytes bounds the text in a stand-in. That is all of a line that rsyslog or syslog-ng takes by default.
const mostStandInBytes = 64 << 10

// saveStandIns saves an event for each document that is refused for itself, if its sender would drop that unnoticed.
// identified is set if a repeat of requestKey is sure to be a retry.
func (b *request) saveStandIns(ctx context.Context, items []item, requestKey string, identified bool) error {
	if !b.ignoresItems {
		return nil
	}
	refused := map[string][]*item{}
	for i := range items {
		it := &items[i]
		if name := it.standInIndex(); name != "" && b.checkIndex(name) == nil {
			refused[name] = append(refused[name], it)
		}
	}
	for name, items := range refused {
		batch := b.index(name, nil).batch
		batch.Key, batch.Selection, batch.Prepaid = requestKey+"-refused", intake.WithinLenient(b.limits), true
		err := b.in.Convert(ctx, b.tenant, func() (err error) {
			scratch := new(block.Builder)
			for i := 0; i < len(items) && err == nil; i++ {
				line := items[i].standIn(b.limits, scratch)
				batch.Lines, err = b.memory.Extend(batch.Lines, len(line))
				batch.Lines = append(batch.Lines, line...)
			}
			return err
		})
		if err == nil {
			err = b.saveOrRepeat(ctx, batch, identified || slices.ContainsFunc(items, (*item).hasID))
		}
		if err != nil && !apierr.Is(err, apierr.TooLarge) { // which would hold up its sender for ever
			return partlySaved(err)
		}
	}
	return nil
}

// saveOrRepeat saves a batch anew if its key is used and its dataset keeps equal requests.
func (b *request) saveOrRepeat(ctx context.Context, batch intake.Batch, identified bool) error {
	receipt, err := b.in.Save(ctx, batch)
	if err != nil || identified || receipt.HasSaved(0) {
		return err
	}
	batch.Key, err = b.in.JudgeRepeat(ctx, batch, false)
	if batch.Key != "" {
		_, err = b.in.Save(ctx, batch)
	}
	return err
}

// standInIndex returns where the item's stand-in belongs, or nothing if it needs none.
func (it *item) standInIndex() string {
	if it.saved() || it.action == "update" || it.action == "delete" {
		return ""
	}
	name := writer.NearestName(it.index)
	if name == it.index && it.refusal.Code != apierr.BadEvent && it.refusal.Code != apierr.QuotaExceeded {
		return ""
	}
	return name
}

func (it *item) standIn(limits quota.Limits, scratch *block.Builder) []byte {
	room := int(min(limits.Get(quota.ValueBytes), mostStandInBytes))
	cut := func(text []byte) string { return strings.ToValidUTF8(string(text[:min(len(text), room)]), "") }
	fields := map[string]any{"shardlog.error": cut([]byte(it.refusal.Message)), "body": cut(it.document)}
	if len(it.document) > room {
		fields["shardlog.cut_bytes"] = len(it.document) - room
	}
	scratch.Reset()
	if event.Parse(scratch, event.Body{Format: event.NDJSON, Data: it.document}) == nil && scratch.Rows() > 0 && scratch.Time(0) != 0 {
		fields[block.TimeField] = time.Unix(0, scratch.Time(0)).UTC()
	}
	line, _ := json.Marshal(fields) // of strings, a number and a time in range
	return append(line, '\n')
}
