package filesource

import (
	"context"
	"errors"
	"fmt"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/tools/eventfile"
)

// fillGap sends again the events that a recovery gave up, if the file's source has kept later ones. It then returns errOvertaken.
func (j *job) fillGap(ctx context.Context, file *comparison) error {
	for _, s := range file.candidates {
		if s.Gap.To == 0 || !s.isPrefix || s != file.last && file.last != nil && file.last.isPrefix {
			continue
		}
		if err := j.file.Resuming(int64(s.Next)); err != nil {
			return err
		}
		j.Say(fmt.Sprintf("a recovery gave up its events %s to %s, so those are sent again", count(s.Gap.From+1), count(s.Gap.To)))
		err := j.sendGap(ctx, s)
		if _, refused := client.OffsetMismatch(err); refused {
			return j.yield(ctx, s.name)
		} else if err == nil || errors.Is(err, errOvertaken) {
			return errOvertaken
		}
		return err
	}
	return nil
}

func (j *job) sendGap(ctx context.Context, s *candidate) error {
	batch := client.SourceBatch{From: s.Gap.From, Follows: s.Metadata}
	if replaced := uint64(j.origin.fileOfSource(s.name).Events); batch.From < replaced { // the replacement still has these events
		batch.To = min(replaced, s.Gap.To)
		_, err := j.Client.SendSource(ctx, j.Dataset, s.name, batch)
		return err
	}
	return j.file.Each(func(e eventfile.Event) error {
		isFull := batch.To == s.Gap.To || batch.To >= batch.From+batchEvents || e.BeginsBatch || len(batch.Body)+len(e.JSON) >= batchBytes
		if len(batch.Body) > 0 && isFull {
			if _, err := j.Client.SendSource(ctx, j.Dataset, s.name, batch); err != nil {
				return err
			}
			batch.From, batch.Body, j.rounds = batch.To, nil, 0
		}
		if batch.To == s.Gap.To { // a saved event always follows a gap
			return errOvertaken
		}
		batch.To++
		if batch.To > batch.From {
			batch.Body = append(append(batch.Body, e.JSON...), '\n')
		}
		return ctx.Err()
	})
}
