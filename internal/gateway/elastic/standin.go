package elastic

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// mostStandInBytes bounds the text in a stand-in. That is all of a line that rsyslog or syslog-ng takes by default.
const mostStandInBytes = 64 << 10

// mostSearchedDepth bounds the search for good fields in an object that has a bad one, which reads it again at each level.
const mostSearchedDepth = 3

func standInKey(requestKey string) string { return requestKey + "-refused" }

// saveStandIns saves an event for each document that is refused for itself, if its sender would drop that unnoticed.
// A stand-in is identified as its line is.
func (b *request) saveStandIns(ctx context.Context, items []item) error {
	if !b.ignoresItems() {
		return nil
	}
	refused := map[string][]*item{}
	for i := range items {
		it := &items[i]
		if name := it.standInIndex(); name != "" && b.checkIndex(name) == nil {
			refused[name] = append(refused[name], it)
		}
	}
	if slices.ContainsFunc(items, func(it item) bool { return it.savedNow }) {
		b.admitRest()
	}
	for name, items := range refused {
		x := b.index(name, items)
		x.batch.Key, x.batch.Selection, x.batch.Prepaid = standInKey(b.key), intake.WithinLenient(b.limits), true
		err := x.identifyStandIns(ctx)
		if err == nil {
			err = x.saveStandIns(ctx)
		}
		if err != nil && err == b.waiver.Refusal() {
			return err
		}
		if err != nil && !apierr.Is(err, apierr.TooLarge) { // which would hold up its sender for ever
			return partlySaved(err)
		}
	}
	return nil
}

func (x *index) identifyStandIns(ctx context.Context) error {
	x.batch.Identity = x.identityOf(x.items)
	if len(x.batch.Identity.IDs) == 0 {
		return nil
	}
	return x.in.Convert(ctx, x.tenant, func() error {
		scratch := new(block.Builder)
		for _, it := range x.items {
			x.batch.Identity.AppendOriginal(it.document, scratch)
		}
		return nil
	})
}

// saveStandIns gives them their documents' good fields, so that a delete by one of these finds them.
// If a limit refuses that, they get those that the dataset has, and else none.
func (x *index) saveStandIns(ctx context.Context) error {
	isRefused := func(err error) bool {
		return apierr.Is(err, apierr.QuotaExceeded) || apierr.Is(err, apierr.BadEvent) || apierr.Is(err, apierr.TooLarge)
	}
	if err := x.sendStandIns(ctx, func(shard.FieldHash) bool { return false }); !isRefused(err) {
		return err
	}
	known, err := x.in.FieldNames(ctx, x.batch)
	if err == nil {
		err = x.sendStandIns(ctx, func(name shard.FieldHash) bool { return !known[name] })
	}
	if !isRefused(err) {
		return err
	}
	return x.sendStandIns(ctx, func(shard.FieldHash) bool { return true })
}

func (x *index) sendStandIns(ctx context.Context, omit func(shard.FieldHash) bool) error {
	x.batch.Lines = x.batch.Lines[:0]
	err := x.in.Convert(ctx, x.tenant, func() (err error) {
		scratch := new(block.Builder)
		for i := 0; i < len(x.items) && err == nil; i++ {
			line := x.items[i].standIn(x.limits, omit, scratch)
			x.batch.Lines, err = x.memory.Extend(x.batch.Lines, len(line))
			x.batch.Lines = append(x.batch.Lines, line...)
		}
		return err
	})
	if err != nil {
		return err
	}
	_, err = x.in.Save(ctx, x.batch)
	return err
}

// nearestIndex returns the item's index, or the nearest name that a dataset may have.
func (it *item) nearestIndex() string { return writer.NearestName(it.index) }

// standInIndex returns where the item's stand-in belongs, or nothing if it needs none.
func (it *item) standInIndex() string {
	if it.saved() || it.action == "update" || it.action == "delete" {
		return ""
	}
	name := it.nearestIndex()
	if name == it.index && it.refusal.Code != apierr.BadEvent && it.refusal.Code != apierr.QuotaExceeded {
		return ""
	}
	return name
}

// ownTime is zero if the document has none. A bad one's must not depend on which of its fields have room, since a mark is sought by its time.
func (it *item) ownTime(scratch *block.Builder) int64 {
	if at, isEvent := intake.TimeOf(it.document, scratch); isEvent {
		return at
	}
	stamps := map[string]json.RawMessage{}
	_ = event.Members(it.document, func(name, value []byte) { // as far as it can be read
		if name := string(name); (name == "@timestamp" || name == "timestamp") && stamps[name] == nil {
			stamps[name] = value
		}
	})
	line, _ := json.Marshal(stamps)
	at, _ := intake.TimeOf(line, scratch)
	return at
}

func (it *item) standIn(limits quota.Limits, omit func(shard.FieldHash) bool, scratch *block.Builder) []byte {
	room := int(min(limits.Get(quota.ValueBytes), mostStandInBytes))
	cut := func(text []byte) string { return strings.ToValidUTF8(string(text[:min(len(text), room)]), "") }
	fields := map[string]any{"shardlog.error": cut([]byte(it.refusal.Message)), "body": cut(it.document)}
	if len(it.document) > room {
		fields["shardlog.cut_bytes"] = len(it.document) - room
	}
	if at := it.ownTime(scratch); at != 0 {
		fields[block.TimeField] = time.Unix(0, at).UTC()
	}
	scratch.Reset()
	line, _ := json.Marshal(fields)     // of strings, a number and a time in range
	added := map[shard.FieldHash]bool{} // a name that came twice would have the whole batch refused
	add := func(names []shard.FieldHash, ok bool) bool {
		if !ok || slices.ContainsFunc(names, func(name shard.FieldHash) bool { return added[name] }) {
			return false
		}
		for _, name := range names {
			added[name] = true
		}
		return true
	}
	add(intake.FieldsOf(line, limits, scratch))
	var addMembers func(prefix string, object []byte)
	addMembers = func(prefix string, object []byte) {
		_ = event.Members(object, func(own, value []byte) { // as far as it can be read
			name := prefix + string(own)
			if fields[name] != nil || name == block.TimeField {
				return
			}
			quoted, _ := json.Marshal(name)
			member := fmt.Appendf(nil, "{%s:%s}", quoted, value)
			if names, ok := intake.FieldsOf(member, limits, scratch); len(names) > 0 && !slices.ContainsFunc(names, omit) && add(names, ok) {
				line = append(append(line[:len(line)-1], ','), member[1:]...)
			} else if strings.Count(name, ".") < mostSearchedDepth {
				addMembers(name+".", value)
			}
		})
	}
	addMembers("", it.document)
	return append(line, '\n')
}
