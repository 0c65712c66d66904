package elastic

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// An index that has never been a dataset can keep no receipt (see writer.Client.AbortKey). So if a quota refuses
// it while other items are saved, the refusal is lodged in a dataset that has some of those. Every try of
// a request with several indexes looks for that before it saves, unless all of them are too old to have been refused so.
//
// A try that looked too early had arrived before the refusal was lodged, and so is void in the index's home
// by the AbortKey that follows. It may not go to another shard, should the dataset be made and widened meanwhile.

// lodgedKey says that a dataset keeps refusals of the request's other indexes, each under its refusalKey.
func lodgedKey(requestKey string) string { return requestKey + "-lodged" }

func refusalKey(requestKey, index string) string {
	hash := sha256.Sum256([]byte(index))
	return fmt.Sprintf("%s-%x", requestKey, hash[:16])
}

// lodge keeps the refusals of those indexes that can't keep them themselves, in the dataset host.
func (b *request) lodge(ctx context.Context, host string, refused []*index) error {
	var keys []string
	for _, x := range refused {
		if b.ages[x.batch.Dataset] == writer.Unborn {
			keys = append(keys, refusalKey(b.key, x.batch.Dataset))
		}
	}
	if len(keys) == 0 {
		return nil
	}
	return forEach(append(keys, lodgedKey(b.key)), func(key string) error {
		return b.index(host, nil).reserveKey(ctx, key, intake.OfPart(0, 0))
	})
}

// recallLodged sets ages and lodged.
func (b *request) recallLodged(ctx context.Context, batches map[string][]*item) error {
	if len(batches) < 2 {
		return nil
	}
	var mu sync.Mutex
	var recent []string
	names := slices.Collect(maps.Keys(batches))
	b.ages, b.lodged = map[string]writer.Age{}, map[string]bool{}
	// The ages come first: an index that is a dataset by now gets a receipt of its own for any later refusal.
	err := forEach(names, func(name string) error {
		age, err := b.in.Age(ctx, b.index(name, nil).batch)
		mu.Lock()
		defer mu.Unlock()
		b.ages[name] = age
		if age != writer.Old {
			recent = append(recent, name)
		}
		return err
	})
	if err != nil || len(recent) == 0 {
		return err
	}
	return forEach(names, func(host string) error {
		x := b.index(host, nil)
		if mark, err := x.recall(ctx, lodgedKey(b.key), nil); err != nil || !mark.Known() {
			return err
		}
		return forEach(recent, func(name string) error {
			refusal, err := x.recall(ctx, refusalKey(b.key, name), nil)
			mu.Lock()
			defer mu.Unlock()
			b.lodged[name] = b.lodged[name] || refusal.Known()
			return err
		})
	})
}

func forEach[T any](all []T, do func(T) error) error {
	if len(all) == 1 { // as most requests have, and another goroutine would wake another thread
		return do(all[0])
	}
	var g errgroup.Group
	g.SetLimit(concurrentIndexes)
	for _, one := range all {
		g.Go(func() error { return do(one) })
	}
	return g.Wait()
}
