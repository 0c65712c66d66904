package replay_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// lagging is a log whose replies to appends and reads come late, as do its subscriptions' pages.
type lagging struct {
	log.Log
	delay          time.Duration
	appends, reads atomic.Int32
}

func (l *lagging) Append(ctx context.Context, s logtypes.Shard, record []byte) (log.Appended, error) {
	l.appends.Add(1)
	a, err := l.Log.Append(ctx, s, record)
	if !beat.Sleep(ctx, l.delay) {
		return log.Appended{}, log.ErrUnavailable
	}
	return a, err
}

func (l *lagging) Read(ctx context.Context, s logtypes.Shard, after logtypes.Position, maxBytes int) (log.Page, error) {
	l.reads.Add(1)
	beat.Sleep(ctx, l.delay)
	return l.Log.Read(ctx, s, after, maxBytes)
}

func (l *lagging) Follow(s logtypes.Shard, after logtypes.Position, deliver func(log.Page, error)) func() {
	ctx, cancel := context.WithCancel(context.Background())
	stop := l.Log.Follow(s, after, func(page log.Page, err error) {
		if beat.Sleep(ctx, l.delay) {
			deliver(page, err)
		}
	})
	return func() { cancel(); stop() }
}

func (f *fixture) save() {
	_, err := f.Save(f.Context(), id, 0, writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: make([]shard.Batch, 1)})
	f.must(err)
	f.saved++
}

// CHK9
func TestANewShardOnASlowLogIsPinnedOnceAndReadMeanwhile(t *testing.T) {
	run(t, func(f *fixture) {
		f.save()
		slow, began := &lagging{Log: f.Client.Log, delay: 3 * time.Second}, time.Now()
		f.fresh(f.reader("reader", unlagged{slow})).Release()
		if took := time.Since(began); took >= time.Second {
			f.Errorf("the first snapshot waited %v", took)
		}
		time.Sleep(time.Minute)
		if n := slow.appends.Load(); n != 1 {
			f.Errorf("%d pins were appended", n)
		}
	})
}

// unlagged has prompt subscriptions.
type unlagged struct{ *lagging }

func (l unlagged) Follow(s logtypes.Shard, after logtypes.Position, deliver func(log.Page, error)) func() {
	return l.Log.Follow(s, after, deliver)
}

// CHK9
func TestFewOfManySlowSubscriptionsHaveTheirRecordsReadAgain(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		wide := shard.Layout{Shards: 512}
		logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(wide, s) })
		slow := &lagging{Log: logs, delay: 300 * time.Millisecond}
		r := replay.New(replay.Config{Log: slow, Layout: wide, Name: "reader"})
		defer r.Close()
		var waiters sync.WaitGroup
		for s := range logtypes.Shard(wide.Shards) {
			waiters.Go(func() {
				a, err := logs.Append(t.Context(), s, shard.Encode(&shard.Collected{}))
				if err == nil {
					err = r.Await(t.Context(), s, a.Position)
				}
				if err != nil {
					t.Error(err)
				}
			})
		}
		waiters.Wait()
		time.Sleep(time.Minute)
		if n := slow.reads.Load(); n > 64 {
			t.Errorf("%d reads beside the subscriptions", n)
		}
	})
}

func (f *fixture) pinAge(reader string) (age time.Duration) {
	f.fresh(f.writer).Release()
	age = time.Hour
	f.writer.Peek(0, func(c *shard.Catalog) {
		for _, pin := range c.Pins {
			if pin.Reader == reader {
				age = time.Since(pin.Time.Std())
			}
		}
	})
	return age
}

// KN65
func TestAReaderRenewsItsPinThroughASlowLoadAndASlowPage(t *testing.T) {
	run(t, func(f *fixture) {
		f.round()
		f.save()
		loaded, replayed := make(chan struct{}), make(chan struct{})
		f.blobs.SetHook(func(context.Context, blobtest.Op, string) error {
			<-loaded
			return nil
		})
		var slow atomic.Bool
		r := replay.New(replay.Config{
			Log: f.Client.Log, Blobs: f.blobs, Layout: layout, Name: "reader", Hurry: true,
			Applied: func(logtypes.Shard, *shard.Catalog, shard.Effect) {
				if slow.Load() {
					<-replayed
				}
			},
		})
		defer r.Close()
		wantRenewed := func(during string, done chan struct{}) {
			defer close(done)
			time.Sleep(4 * time.Second)
			if age := f.pinAge("reader"); age > time.Second {
				f.Errorf("during %s, its pin is %v old", during, age)
			}
		}
		r.Follow(0)
		wantRenewed("the load", loaded)
		time.Sleep(time.Minute)
		slow.Store(true)
		f.save()
		wantRenewed("the page", replayed)

		time.Sleep(time.Minute)
		r.Drop(0)
		time.Sleep(time.Minute)
		if age := f.pinAge("reader"); age != time.Hour {
			f.Error("it left its pin behind")
		}
	})
}
