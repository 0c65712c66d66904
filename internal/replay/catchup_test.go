package replay_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// crawling is a log from which records come at 500 a second at most, and never by subscription.
type crawling struct{ log.Log }

func (crawling) Follow(logtypes.Shard, logtypes.Position, func(log.Page, error)) func() {
	return func() {}
}

func (l crawling) Read(ctx context.Context, s logtypes.Shard, after logtypes.Position, _ int) (log.Page, error) {
	time.Sleep(200 * time.Millisecond)
	page, err := l.Log.Read(ctx, s, after, 4096)
	if len(page.Entries) > 100 {
		page.Entries, page.Through = page.Entries[:100], page.Entries[99].Position
	}
	return page, err
}

func TestAReaderThatIsFarBehindTakesALaterCheckpoint(t *testing.T) {
	run(t, func(f *fixture) {
		f.round()
		r := f.reader("reader", crawling{f.Client.Log})
		f.fresh(r).Release()
		for range 110_000 {
			f.append(&shard.Collected{})
		}
		f.round()
		f.fresh(r).Release() // within a minute, where replay would take four
	})
}

// withoutImages is a log that can't give its own catalog.
type withoutImages struct{ log.Log }

func (l withoutImages) Inspect(ctx context.Context, s logtypes.Shard, question []byte) ([]byte, logtypes.Position, error) {
	if _, err := shard.Ask(ctx, sameQuestion(question), s, &shard.AskCatalog{}); errors.Is(err, errSame) {
		return nil, 0, log.ErrUnavailable
	}
	return l.Log.Inspect(ctx, s, question)
}

type sameQuestion []byte

var errSame = errors.New("the same question")

func (q sameQuestion) Inspect(_ context.Context, _ logtypes.Shard, other []byte) ([]byte, logtypes.Position, error) {
	if string(q) == string(other) {
		return nil, 0, errSame
	}
	return nil, 0, log.ErrUnavailable
}

func TestACheckpointThatIsSlowToLoadIsLoadedInTheEnd(t *testing.T) {
	run(t, func(f *fixture) {
		for range 4 {
			f.round()
		}
		f.blobs.SetHook(func(ctx context.Context, _ blobtest.Op, _ string) error {
			select {
			case <-time.After(7 * time.Second):
				return nil
			case <-ctx.Done():
				return blob.ErrUnavailable
			}
		})
		f.fresh(f.reader("reader", withoutImages{f.Client.Log})).Release()
	})
}
