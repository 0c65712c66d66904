package retention

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A field's name can be data: {"seen": {"ada@example.org": 1}}. So an erasure also forgets such names, if no
// live block has them. Ordinary names stay known, or deleting the last error would break every rule on error_code.

// dataInName matches what schemas seldom have, and keys that are ids, addresses or text mostly do:
// other characters than an identifier's, a part that begins with a digit, three digits, or a very long word.
var dataInName = regexp.MustCompile(`[^\pL\pM\d_.@$-]|[^.]@|(^|\.)\d|(\d.*){3}|[\pL\d]{20}`)

// literalInCondition matches a delete's strings and numbers.
var literalInCondition = regexp.MustCompile(`'(?:[^']|'')*'|\b\d+\b`)

// fieldSearch looks for a dataset's suspect names in its live blocks.
type fieldSearch struct {
	// missing, ascending, are in no block up to read.
	missing []string
	read    shard.BlockID
}

func newFieldSearch(d *shard.Dataset) *fieldSearch {
	literals := map[string]bool{}
	for _, r := range d.Retired {
		for _, literal := range literalInCondition.FindAllString(r.Where, -1) {
			literals[strings.Trim(literal, "'")] = true
		}
	}
	search := new(fieldSearch)
	for _, f := range d.Fields {
		keys := strings.Split(f.Name, ".")[1:] // as in seen.ada, after a delete of user = 'ada'
		if dataInName.MatchString(f.Name) || slices.ContainsFunc(keys, func(key string) bool { return literals[key] }) {
			search.missing = append(search.missing, f.Name)
		}
	}
	return search
}

// forgetFields reads the blocks before it doubts a name too, since a doubt costs every writer a retry.
func (n *Node) forgetFields(ctx context.Context, s logtypes.Shard, id shard.DatasetID, search *fieldSearch) error {
	if err := n.searchHeaders(ctx, s, id, search); err != nil || len(search.missing) == 0 {
		return err
	}
	doubt, err := n.client.Append(ctx, s, &shard.ForgetFields{Dataset: id, Names: search.missing})
	if err != nil || doubt.Outcome != shard.Applied {
		return err // the dataset has no fields any more
	}
	if err := n.worker.Reader.Await(ctx, s, doubt.Position); err != nil {
		return err
	}
	if err := n.searchHeaders(ctx, s, id, search); err != nil {
		return err
	}
	applied, err := n.append(ctx, s, &shard.ForgetFields{Dataset: id, Names: search.missing, Doubted: doubt.Position})
	if applied {
		search.missing = nil
	} else if err == nil {
		err = errors.New("another worker is forgetting the dataset's fields")
	}
	return err
}

// searchHeaders goes on to the newest block. Events only ever move to newer blocks, so it misses none.
func (n *Node) searchHeaders(ctx context.Context, s logtypes.Shard, id shard.DatasetID, search *fieldSearch) error {
	var blocks []*shard.Block
	if !n.worker.Reader.Peek(s, func(c *shard.Catalog) { blocks = c.Dataset(id).Blocks }) {
		return errors.New("the shard is not being replayed")
	}
	for _, b := range blocks {
		if b.ID <= search.read || len(search.missing) == 0 {
			continue
		}
		stored, err := replay.OpenBlock(ctx, n.cfg.Blobs, s, b)
		if err != nil {
			return err
		}
		search.read, search.missing = b.ID, slices.DeleteFunc(search.missing, func(name string) bool {
			first, end := stored.Header.Find(name)
			return first < end
		})
	}
	return nil
}
