package saved

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// superseded picks the slices that the new one takes the place of: those within it that have one of its results, and no
// other that is still wanted. If there is no room otherwise, those go too that nothing here wants, the oldest first.
func (d *draft) superseded() (blobs []shard.BlobID, fits bool) {
	wanted := map[uint64]bool{}
	for _, id := range d.Wanted {
		wanted[id.Key] = d.CanSave(d.Job.Dataset, id)
	}
	isNew := func(r shard.SavedResult) bool {
		_, length := d.slice.Locate(r.Key)
		return length > 0
	}
	snapshot := &d.snapshots[0]
	kept := []*shard.Slice{&d.slice}
	var unwanted []*shard.Slice
	for _, s := range snapshot.Slices {
		hasOthers := slices.ContainsFunc(s.Results, func(r shard.SavedResult) bool { return wanted[r.Key] && !isNew(r) })
		hasNew := slices.ContainsFunc(s.Results, isNew)
		switch {
		case !hasOthers && hasNew && grid.Covers(d.Times, meta.TimesOf(s)):
			blobs = append(blobs, s.Blob)
		case hasOthers || hasNew:
			kept = append(kept, s)
		default:
			unwanted = append(unwanted, s)
		}
	}
	for !snapshot.HasCapacityFor(slices.Concat(kept, unwanted)) {
		if len(unwanted) == 0 {
			return nil, false
		}
		going := (len(unwanted) + 3) / 4
		for _, s := range unwanted[:going] {
			blobs = append(blobs, s.Blob)
		}
		unwanted = unwanted[going:]
	}
	return blobs, true
}

// commit uploads the slice, and then names it in the log. A blob that is left over goes the way of any orphan.
func (d *draft) commit(ctx context.Context) (err error) {
	record, fits := &shard.SaveSlice{Dataset: d.Job.Dataset, Slice: d.slice}, false
	record.Replaces, fits = d.superseded()
	if !fits {
		d.dropLargest()
		return errors.New("the dataset has as many slices as it may")
	}
	client, in := d.Writer, d.snapshots[0].Shard
	record.Slice.Blob, err = client.NewBlock(ctx, d.Job.Dataset, in, 0)
	if err != nil {
		return err
	}
	// A node that is stopping sees the upload through, since an orphan may outlast a short erase_within.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), uploadTimeout+time.Duration(len(d.data))*slowestByte)
	defer cancel()
	if err := client.Blobs.Put(ctx, record.Slice.Blob.Name(in), d.data); err != nil {
		client.Discard(context.WithoutCancel(ctx), in, record.Slice.Blob)
		return err
	}
	verdict, err := client.Append(ctx, in, record)
	if err != nil || verdict.Outcome == shard.Applied {
		return err
	}
	if verdict.Outcome.Abandoned() {
		client.Discard(context.WithoutCancel(ctx), in, record.Slice.Blob)
	}
	return fmt.Errorf("its record was void: %v", verdict.Outcome)
}

// dropLargest stops saving the view with the largest result, so that the others have room.
func (d *draft) dropLargest() {
	largest := slices.MaxFunc(d.slice.Results, func(a, b shard.SavedResult) int { return cmp.Compare(a.Length, b.Length) })
	d.StopSaving(d.Job.Dataset, ResultID{Key: largest.Key})
}
