package elastic

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"maps"
	"net/http"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
)

// A shipper splits a request that gets 413, and the halves have other keys. A node with more memory may have
// saved an earlier try, or be about to. So a node that can't hold a request still skims it for its key and its indexes.

var (
	errSavedElsewhere = apierr.New(apierr.Unavailable, "a node with more memory has saved some or all of this request, and this one has no room to tell which: "+
		"send it again unchanged, to such a node, and give all ingest nodes the same memory")
	errNoRoomForSlices = apierr.New(apierr.TooLarge, "this node's memory budget has no room for the request, even compressed: send smaller batches")
)

// isUnheld reports whether a request is too large for this node, rather than for any.
func isUnheld(err error) bool {
	return apierr.Is(err, apierr.TooLarge) && err != intake.ErrTooLarge && err != errTooManyIndexes
}

// refuseUnheld returns the refusal only once no other try has saved anything in those indexes, or still can.
func (b *request) refuseUnheld(ctx context.Context, indexes map[string][]*item, refusal error) error {
	if err := b.takeEarlierKey(ctx, indexes); err != nil {
		return err
	}
	anySaved, err := b.voidAndRecall(ctx, "", indexes, true)
	if anySaved {
		return errSavedElsewhere
	}
	return cmp.Or(err, refusal)
}

// skimmed is a request's indexes, without their items, and its slices if there was room for those.
type skimmed struct {
	indexes map[string][]*item
	slices  slicer
	err     error
}

// serveUnheld saves a request in slices if it can, and otherwise returns the refusal.
func (b *request) serveUnheld(ctx context.Context, found skimmed, refusal error) (*Outcome, error) {
	if found.err != nil {
		return nil, found.err
	}
	b.memory.ReleaseTo(found.slices.packedBytes())
	err := found.slices.err
	if err == nil {
		var events map[string]int
		var identified bool
		events, identified, err = b.survey(ctx, found.slices.packed)
		if err == nil {
			outcome, err := b.saveInSlices(ctx, found.slices.packed, events, identified)
			b.expectRetry(ctx, maps.Keys(events), err)
			return outcome, err
		}
	}
	if !apierr.Is(err, apierr.TooLarge) {
		return nil, err
	}
	err = b.refuseUnheld(ctx, found.indexes, refusal)
	b.expectRetry(ctx, maps.Keys(found.indexes), err)
	return nil, err
}

// skim sets the request's key too.
func (b *request) skim(r *http.Request, sent io.Reader, encoding string) skimmed {
	body, done, err := b.memory.Stream(io.LimitReader(sent, event.MaxBodyBytes+1), encoding)
	if err != nil {
		return skimmed{err: unskimmed(err)}
	}
	defer done()
	found := skimmed{slices: slicer{memory: b.memory}}
	if !b.canSlice() {
		found.slices.giveUp(errNoRoomForSlices)
	}
	hash, key := intake.StartQuickKey(intake.Elasticsearch, b.defaultIndex, r)
	earlierHash, earlierKey := intake.StartKey(intake.Elasticsearch, b.defaultIndex, r)
	limited := &io.LimitedReader{R: body, N: event.MaxBodyBytes + 1}
	found.indexes, err = b.indexesIn(io.TeeReader(limited, io.MultiWriter(hash, earlierHash)), &found.slices)
	if limited.N == 0 {
		return skimmed{err: intake.ErrTooLarge}
	}
	if b.key == "" { // Those that are known are of the bytes as they were before parse repaired them.
		b.key, b.earlierKey = key(), earlierKey
	}
	b.earlierKey() // while the body is held
	found.err = unskimmed(err)
	return found
}

// unskimmed keeps a node that can't even skim a request from saying 413, since it has not looked for other tries.
func unskimmed(err error) error {
	if !isUnheld(err) {
		return err
	}
	return apierr.New(apierr.Unavailable, "this node has no room to decompress the request, and so can't tell whether another has saved it: "+
		"send it again unchanged, to a node with more memory. To avoid this, send smaller requests, or compress them with gzip")
}

// indexesIn follows parse, but may also return indexes of a request that parse refuses.
func (b *request) indexesIn(body io.Reader, slices *slicer) (map[string][]*item, error) {
	indexes, lines := map[string][]*item{}, bufio.NewReaderSize(body, maxActionBytes+1)
	var line, lastAction []byte
	var it item
	for number, isDocument := 1, false; ; number++ {
		start, err := lines.ReadSlice('\n')
		line = append(line[:0], bytes.TrimSpace(start)...)
		for slices.write(start); err == bufio.ErrBufferFull; slices.write(start) {
			start, err = lines.ReadSlice('\n')
		}
		switch {
		case err != nil && err != io.EOF:
			return nil, err
		case isDocument:
			isDocument = false
			slices.endItem()
			_, listed := indexes[it.index]
			if !listed && it.action != "update" && (len(line) == 0 || line[0] == '{') && b.checkIndex(it.index) == nil {
				indexes[it.index] = nil
			}
		case len(line) > 0:
			if !bytes.Equal(line, lastAction) {
				var ok bool
				it, ok = b.readAction(line)
				if !ok {
					slices.giveUp(noAction(number))
					return nil, nil // no node has saved any of it
				}
				it.index, lastAction = cmp.Or(it.index, b.defaultIndex), append(lastAction[:0], line...)
			}
			isDocument = it.action != "delete"
			if !isDocument {
				slices.endItem()
			}
		}
		if len(indexes) > maxIndexes {
			return nil, errTooManyIndexes
		}
		if err == io.EOF {
			slices.cut(len(slices.open))
			return indexes, nil
		}
	}
}
