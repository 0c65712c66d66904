package elastic

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"

	"github.com/lanternwatch/shardlog/internal/api/intake"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/event"
)

// A shipper splits a request that gets 413, and the halves have other keys. A node with more memory may have
// saved an earlier try, or be about to. So a node that can't hold a request still skims it for its key and its indexes.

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
		return apierr.New(apierr.Unavailable, "a node with more memory has saved some or all of this request, and this one has no room to tell which: "+
			"send it again unchanged, to such a node, and give all ingest nodes the same memory")
	}
	return cmp.Or(err, refusal)
}

// skim sets the request's key, and returns its indexes without their items. It keeps nothing else of the body.
func (b *request) skim(r *http.Request, sent io.Reader, encoding string) (map[string][]*item, error) {
	body, done, err := b.memory.Stream(io.LimitReader(sent, event.MaxBodyBytes+1), encoding)
	if err != nil {
		return nil, unskimmed(err)
	}
	defer done()
	hash, key := intake.StartQuickKey(intake.Elasticsearch, r.PathValue("dataset"), r)
	earlierHash, earlierKey := intake.StartKey(intake.Elasticsearch, r.PathValue("dataset"), r)
	limited := &io.LimitedReader{R: body, N: event.MaxBodyBytes + 1}
	indexes, err := b.indexesIn(io.TeeReader(limited, io.MultiWriter(hash, earlierHash)), r.PathValue("dataset"))
	if limited.N == 0 {
		return nil, intake.ErrTooLarge
	}
	if b.key == "" { // Those that are known are of the bytes as they were before parse repaired them.
		b.key, b.earlierKey = key(), earlierKey
	}
	return indexes, unskimmed(err)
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
func (b *request) indexesIn(body io.Reader, defaultIndex string) (map[string][]*item, error) {
	indexes, lines := map[string][]*item{}, bufio.NewReaderSize(body, maxActionBytes+1)
	var line, lastAction []byte
	var it item
	for isDocument := false; ; {
		start, err := lines.ReadSlice('\n')
		line = append(line[:0], bytes.TrimSpace(start)...)
		for err == bufio.ErrBufferFull {
			_, err = lines.ReadSlice('\n')
		}
		switch {
		case err != nil && err != io.EOF:
			return nil, err
		case isDocument:
			isDocument = false
			_, listed := indexes[it.index]
			if !listed && it.action != "update" && (len(line) == 0 || line[0] == '{') && b.checkIndex(it.index) == nil {
				indexes[it.index] = nil
			}
		case len(line) > 0:
			if !bytes.Equal(line, lastAction) {
				var ok bool
				it, ok = parseAction(line)
				if !ok {
					return nil, nil // no node has saved any of it
				}
				it.index, lastAction = cmp.Or(it.index, defaultIndex), append(lastAction[:0], line...)
			}
			isDocument = it.action != "delete"
		}
		if len(indexes) > maxIndexes {
			return nil, errTooManyIndexes
		}
		if err == io.EOF {
			return indexes, nil
		}
	}
}
