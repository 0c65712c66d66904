package writer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// maxUploads bounds how often one Save uploads its block, each time under a new name.
const maxUploads = 4

// ErrNotStored wraps the blob store's failure to take a block.
var ErrNotStored = errors.New("storing a block")

const cannotTell = "the dataset can't tell at present whether an earlier try was saved: send the request again"

// ErrKeyless is AbortKey's answer while a dataset that was salvaged without its keys gives no receipt to a key that it does not know.
var ErrKeyless = apierr.New(apierr.Unavailable, cannotTell)

// Block is an encoded block and the batches whose events it holds.
type Block struct {
	Bytes []byte
	// Upload describes it. Save fills in Blob and Bytes.
	Upload shard.Upload
	// Fields are all of its fields but time, sorted by name.
	Fields []shard.Field
	// Batches have keys that Route sent to the same shard. Only a source's may share one.
	Batches []shard.Batch
	// Claims, unless it is nil, has those of each batch.
	Claims []*Claims
	// Marks is nil unless its rows have any. It has each batch's mark, which its rows without an id have.
	Marks []block.Mark
	// Slicings is nil if Marks is. It has each batch's, which may be nil.
	Slicings []*Slicing
	// Version, unless it is zero, is the cluster version by which its events got their ids. Any other block suits every version.
	Version version.Cluster
	// SampleKeys is for a block of samples. It has each batch's idempotency key, which may be empty.
	SampleKeys []string
	// Epoch is the one that all of their requests named, or zero.
	Epoch shard.Epoch
	// Arrivals are the times that its events got if they gave none. In an earlier try they got others.
	Arrivals []int64
	// HasRoom is set if ReserveRoom has admitted all of its batches.
	HasRoom bool
	// IsRetry is set if a shard may have turned its batches away before. Their dataset is then likely to be
	// changing, so the record names all of its fields, and can't be void for what the shard has forgotten.
	IsRetry bool
	// BeforePut, if set, is called when the block is about to be stored. It returns the put's context.
	// Save returns its error, and has saved nothing then.
	BeforePut func(context.Context) (context.Context, error)
	// BeforeAppend, if set, is called once the block is stored. Save returns its error, and appends no record then.
	BeforeAppend func(context.Context) error

	// Origin is only for Replace, and is as in shard.Replacement.
	Origin string

	// These are Replace's. The old events take frees bytes, and a repeat has had its verdict.
	replaces *shard.Replacement
	frees    int64
	isRepeat bool
}

// Saved is a definite outcome. If Position is zero nothing was saved, and
// nothing will be: batches without a Conflict should be routed and saved again.
type Saved struct {
	Position  logtypes.Position
	Conflicts []shard.Conflict
}

// Save puts a block in the blob store, then appends its record. After an error
// the outcome is unknown, so it must not be tried again without keys. The exception
// is an error for which IsRefusal holds, after which nothing was saved.
func (c *Client) Save(ctx context.Context, id shard.DatasetID, to logtypes.Shard, b Block) (_ Saved, err error) {
	defer func() { c.recheckRoute(ctx, id, to, err) }()
	end, err := c.admitBlock(ctx, id.Tenant, to, &b)
	if err != nil {
		return Saved{}, err
	}
	defer end()
	k := c.knowledge(id)
	record := shard.Data{Dataset: id, Batches: b.Batches, Block: b.Upload, KeyWindow: c.KeyWindow, Replaces: b.replaces, Finalized: true}
	record.Block.Bytes = uint32(len(b.Bytes))
	admitted := b.isRepeat
	var outcome shard.Outcome
	for range maxUploads {
		if moved, err := c.hasMoved(ctx, id, k, to, &b); moved || err != nil {
			return Saved{}, err
		}
		record.Version = cmp.Or(b.Version, c.ClusterVersion())
		record.Clearance, err = c.clearance(ctx, id, k, to, &b)
		if err != nil {
			return Saved{}, err
		}
		record.Fields, record.FieldsSince = b.Fields, 0
		if !b.IsRetry {
			record.Fields, record.FieldsSince = k.unlisted(to, b.Fields)
		}
		if !admitted && (len(record.Fields) > 0 || record.FieldsSince == 0) {
			added, err := c.admitFields(ctx, id, to, b.Fields)
			defer added.end()
			if err != nil {
				return Saved{}, err
			}
			admitted = true
		}
		if conflicts, err := c.lookForBatches(ctx, id, to, &b, &record); err != nil || conflicts != nil {
			return Saved{Conflicts: conflicts}, err
		}
		record.Block.Blob, err = c.newFreshBlock(ctx, id, to, len(b.Bytes))
		if err != nil {
			return Saved{}, err
		}
		record.ListVersion = c.ListVersion()
		putting := ctx
		if b.BeforePut != nil {
			putting, err = b.BeforePut(ctx)
			if err != nil {
				return Saved{}, err
			}
		}
		// A repeat needs no upload. Its record is appended only to get the original verdict.
		if !b.isRepeat {
			if err := c.Blobs.Put(putting, record.Block.Blob.Name(to), b.Bytes); err != nil {
				c.DiscardRefused(ctx, to, err, record.Block.Blob)
				return Saved{}, fmt.Errorf("%w: %w", ErrNotStored, err)
			}
		}
		if b.BeforeAppend != nil {
			if err := b.BeforeAppend(ctx); err != nil {
				c.Discard(ctx, to, record.Block.Blob)
				return Saved{}, err
			}
		}
		if conflicts, err := c.claimEvents(ctx, id, to, &b, &record); err != nil || conflicts != nil {
			c.abandon(ctx, to, record.Block.Blob, &b)
			return Saved{Conflicts: conflicts}, err
		}
		if conflicts, err := c.screenSamples(ctx, id, &b, &record); err != nil || conflicts != nil {
			c.Discard(ctx, to, record.Block.Blob)
			return Saved{Conflicts: conflicts}, err
		}
		record.Witnessed, record.Batches = c.Clock.Witnessed(), c.lapseLate(record.Batches)
		result, err := c.Append(ctx, to, &record)
		if err != nil {
			return Saved{}, err
		}
		if result.Outcome.Abandoned() {
			c.abandon(ctx, to, record.Block.Blob, &b)
		}
		outcome = result.Outcome
		switch outcome {
		case shard.Applied:
			k.noteListed(to, record.Fields, result.FieldsSince)
			return Saved{Position: result.Position}, nil
		case shard.KeyConflict:
			if result.Conflicts[0].Clash != shard.Forgotten {
				return Saved{Conflicts: result.Conflicts}, nil
			}
			if _, err := c.askForgotten(ctx, id, to); err != nil {
				return Saved{}, err
			}
		case shard.WrongShard:
			// A route that has the key elsewhere already is kept, or each batch would ask the home for it again.
			if route := k.route.Load(); route != nil && c.firstElsewhere(id, route, to, &b) < 0 {
				k.route.Store(nil)
			}
			return Saved{}, nil
		case shard.Stale:
			if record.Screened != nil {
				k.samples.Store(nil)
				continue
			}
			// Another batch with the same events, a fence or a rollback came first. Nothing was saved, so the caller routes the block again.
			return Saved{}, nil
		case shard.Busy:
			if b.replaces != nil { // a drop is under way, or its fence is not whole
				_, err := c.Converge(ctx, id)
				return Saved{}, err
			}
			return Saved{}, c.awaitFence(ctx, id, to, b.Batches[0].Key)
		case shard.EpochRequired:
			if b.replaces != nil {
				_, err := c.CheckEpoch(ctx, id, nil)
				return Saved{}, err
			}
			k.screen.Store(&screen{})
		case shard.StaleFields:
			k.noteListed(to, nil, 0)
		case shard.OldVersion:
			if err := c.hearOfLaterVersion(); b.Version != 0 {
				return Saved{}, err
			}
		case shard.OldList:
			c.awaitLaterList(ctx, record.ListVersion)
		case shard.EraClosed:
			if result.Resent {
				return Saved{}, errors.New("the log answered too late to say whether the block was saved")
			}
		default:
			return Saved{}, fmt.Errorf("shard %d judged a block %v", to, result.Outcome)
		}
	}
	if outcome == shard.OldList {
		return Saved{}, ErrOldList
	}
	return Saved{}, errors.New("uploads are too slow to be committed")
}

// admitBlock checks a block against the quotas and the log node's memory. Call end once its record has a verdict or is given up.
func (c *Client) admitBlock(ctx context.Context, tenant shard.TenantID, to logtypes.Shard, b *Block) (end func(), err error) {
	adding := volumeOf(b)
	if b.isRepeat || b.HasRoom || b.replaces != nil && adding.bytes <= 0 {
		return func() {}, nil
	}
	end, err = c.admitVolume(ctx, tenant, adding)
	if adding.sources > 0 && apierr.Is(err, apierr.QuotaExceeded) && c.expireSources(ctx, tenant) {
		end, err = c.admitVolume(ctx, tenant, adding)
	}
	if err != nil {
		return nil, err
	}
	if err := c.admitKeys(ctx, tenant, to, adding.keys+adding.sources); err != nil {
		end()
		return nil, err
	}
	return end, nil
}

// AbortKey appends a shard.AbortKey, and reports whether that has left a receipt. A name that has never been a
// dataset's gets none, as if it had no selection: nothing bounds such names, and nothing would purge their receipts.
func (c *Client) AbortKey(ctx context.Context, id shard.DatasetID, key shard.Key, selection uint64) (bool, error) {
	return c.abortKey(ctx, id, key, selection, false, nil)
}

// ReserveKey is AbortKey, but leaves a receipt under any name that the quotas admit. It lists the name, as a first batch does.
func (c *Client) ReserveKey(ctx context.Context, id shard.DatasetID, key shard.Key, selection uint64) error {
	_, err := c.Route(ctx, id, key)
	if err == nil {
		_, err = c.abortKey(ctx, id, key, selection, true, nil)
	}
	return err
}

func (c *Client) abortKey(ctx context.Context, id shard.DatasetID, key shard.Key, selection uint64, isListed bool, times shard.TimeRanges) (bool, error) {
	date, err := c.Date(ctx)
	if err != nil {
		return false, err
	}
	s, err := c.Metadata(ctx, id)
	for ; err == nil; s, err = c.Converge(ctx, id) {
		record := shard.AbortKey{Dataset: id, Key: key, Selection: selection, Date: date, KeyWindow: c.KeyWindow, Witnessed: c.Clock.Witnessed(), Times: times}
		if isUnborn(s) && !isListed {
			record.Selection = 0
		}
		if record.Selection == 0 && date.Earliest != 0 {
			record.Date.Latest = max(date.Latest, c.LogTime())
		}
		to := c.Layout.Owner(id, key, s.Route.To)
		if err := c.admitAbortKey(ctx, to, &record); err != nil {
			return false, err
		}
		result, err := c.Append(ctx, to, &record)
		switch {
		case err != nil || result.Outcome == shard.Applied:
			return err == nil && record.Selection != 0, err
		case result.Outcome == shard.WrongShard:
		case result.Outcome == shard.KeyConflict && (result.Conflicts[0].Clash == shard.Duplicate || result.Conflicts[0].Clash == shard.Reused):
			return false, nil
		case result.Outcome == shard.KeyConflict && result.Conflicts[0].Clash == shard.Keyless:
			return false, ErrKeyless
		default:
			return false, apierr.New(apierr.Unavailable, cannotTell)
		}
		if !beat.Sleep(ctx, movePoll) {
			return false, ctx.Err()
		}
	}
	return false, err
}

// listedFields is what one shard is known to list, so that a data record need
// not repeat a few hundred names.
type listedFields struct {
	since logtypes.Position
	types []shard.Types // by knowledge.numbers
}

func (k *knowledge) unlisted(s logtypes.Shard, fields []shard.Field) (news []shard.Field, since logtypes.Position) {
	k.mu.Lock()
	defer k.mu.Unlock()
	l := k.listed[s]
	if l == nil || l.since == 0 {
		return fields, 0
	}
	for _, f := range fields {
		if n, ok := k.numbers[f.Name]; !ok || n >= len(l.types) || f.Types&^l.types[n] != 0 {
			news = append(news, f)
		}
	}
	return news, l.since
}

func (k *knowledge) noteListed(s logtypes.Shard, fields []shard.Field, since logtypes.Position) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.numbers == nil || len(k.numbers) > shard.MaxFields {
		k.numbers, k.listed = map[string]int{}, map[logtypes.Shard]*listedFields{}
	}
	l := k.listed[s]
	if l == nil || l.since != since {
		l = &listedFields{since: since}
		k.listed[s] = l
	}
	for _, f := range fields {
		n, ok := k.numbers[f.Name]
		if !ok {
			n = len(k.numbers)
			k.numbers[strings.Clone(f.Name)] = n // the name may be part of a block's header
		}
		if n >= len(l.types) {
			l.types = append(l.types, make([]shard.Types, n+1-len(l.types))...)
		}
		l.types[n] |= f.Types
	}
}
