package elastic

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// parse splits a body into items. As in Elasticsearch, a bad action refuses the request,
// since there is no telling whether the next line is a document.
func (b *request) parse(body []byte, defaultIndex string) (items []item, err error) {
	var line, lastLine []byte
	var last item
	// Text that is valid as a whole is so line by line.
	needsRepair, asSent, size, actionBytes := event.NeedsRepair(body), true, len(body), 0
	if needsRepair && b.earlierKey != nil {
		b.earlierKey() // while the bytes are as they were sent
	}
	mostItems := bytes.Count(body, []byte("\n"))/2 + 1 // unless some are deletes
	for number := b.linesBefore + 1; len(body) > 0; number++ {
		line, body = cutLine(body)
		if len(bytes.TrimSpace(line)) == 0 {
			asSent = asSent && len(line)+len(body) == 0
			continue
		}
		if len(line) > maxActionBytes {
			return nil, apierr.New(apierr.BadRequest, "line %d must be an action, which may be %d bytes long", number, maxActionBytes)
		}
		actionBytes += len(line)
		if !bytes.Equal(line, lastLine) {
			before := last.index
			if !usualAction(line, &last) {
				var ok bool
				last, ok = b.readAction(line)
				if !ok {
					return nil, noAction(number)
				}
			}
			if last.index != before || len(last.id) > usualIDBytes {
				if err := b.memory.Grow(len(line)); err != nil {
					return nil, err
				}
			}
			lastLine = line
		}
		if len(items) == cap(items) {
			more := min(max(mostItems-len(items), len(items)/4+1), max(3*len(items), firstItems))
			if err := b.memory.Grow(more * itemBytes); err != nil {
				return nil, err
			}
			items = append(make([]item, 0, len(items)+more), items...)
		}
		items = append(items, last)
		it := &items[len(items)-1]
		it.index = cmp.Or(it.index, defaultIndex)
		if it.action != "delete" {
			line, body = cutLine(body)
			it.document = bytes.TrimSpace(line)
			// Repairing must not add to an index's items, since cut goes by their places.
			it.repaired = needsRepair && bytes.HasPrefix(it.document, []byte("{")) && event.RepairJSON(it.document)
			number++
		}
		it.refusal = b.check(it)
		asSent = asSent && it.refusal == nil && !it.repaired && it.index == items[0].index && len(it.document) == len(bytes.TrimSuffix(line, []byte("\r")))
	}
	if len(items) == 0 {
		return nil, apierr.New(apierr.BadRequest, "the request has no actions")
	}
	if err := b.refuseForbiddenLines(items); err != nil {
		return nil, err
	}
	if !asSent || size >= mostAsSentBytes && actionBytes > size/negligibleShare {
		b.whole = nil
	}
	return items, nil
}

const (
	// firstItems is how many a request gets room for on the word of its newlines.
	firstItems = 8192
	// usualIDBytes is as much of an _id as itemBytes covers.
	usualIDBytes = 48
	// mostAsSentBytes keeps ingest from reserving memory for the actions of a large request as if they were events,
	// unless those are under one part in negligibleShare of it.
	mostAsSentBytes, negligibleShare = 4 << 20, 32
)

func noAction(line int) error {
	return apierr.New(apierr.BadRequest, `line %d must be an action, such as {"index": {"_index": "logs"}}`, line)
}

func cutLine(text []byte) (line, rest []byte) {
	if end := bytes.IndexByte(text, '\n'); end >= 0 {
		return text[:end], text[end+1:]
	}
	return text, nil
}

// usualAction is parseAction for a plain index or create, in a tenth of the time. It replaces last, whose index it may reuse, and leaves any other line alone.
func usualAction(line []byte, last *item) bool {
	in := event.NewScanner(line)
	defer in.Close()
	var it item
	switch {
	case in.Take(`{"index":`):
		it.action = "index"
	case in.Take(`{"create":`):
		it.action = "create"
	default:
		return false
	}
	for more := in.Open('{'); more; more = in.Next('}') {
		switch name := in.Key(); {
		case bytes.EqualFold(name, []byte("_id")):
			it.id = in.Raw(0)
		case !bytes.EqualFold(name, []byte("_index")):
			in.Raw(event.MaxDepth)
		default:
			it.index = last.index
			if index := in.String(); string(index) != it.index {
				it.index = string(index)
			}
		}
	}
	more := in.Next('}')
	in.End()
	if more || in.Failed() {
		return false
	}
	*last = it
	return true
}

func parseAction(line []byte) (it item, ok bool) {
	var action map[string]struct {
		Index string          `json:"_index"`
		ID    json.RawMessage `json:"_id"`
	}
	if json.Unmarshal(bytes.TrimPrefix(line, []byte(event.ByteOrderMark)), &action) != nil || len(action) != 1 {
		return item{}, false
	}
	for name, target := range action {
		it = item{action: name, index: target.Index, id: target.ID}
	}
	return it, slices.Contains([]string{"index", "create", "update", "delete"}, it.action)
}

func (b *request) checkIndex(name string) error {
	return cmp.Or(writer.CheckName(name), b.tenant.Datasets.CheckWrite(name))
}

// check finds what is wrong with an item at little cost. Most documents are not read here.
func (b *request) check(it *item) *apierr.Error {
	switch {
	case it.action == "update" || it.action == "delete":
		return apierr.New(apierr.BadRequest, "%s is not supported: events can only be added here, and deleted by a condition", it.action)
	case it.index == "":
		return apierr.New(apierr.BadRequest, "the action names no _index")
	case len(it.document) == 0 || it.document[0] != '{':
		return apierr.New(apierr.BadEvent, "a document must be a JSON object on one line")
	}
	if it.index != b.goodIndex {
		if err := b.checkIndex(it.index); err != nil {
			return apierr.From(err)
		}
		b.goodIndex = it.index
	}
	if int64(len(it.document)) > b.limits.Get(quota.ValueBytes) {
		refusal := intake.CheckEvent(it.document, b.limits, new(block.Builder))
		it.tooLong = refusal != nil
		return refusal
	}
	return nil
}
