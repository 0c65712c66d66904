// Package filesource sends a file to a dataset as a source whose offsets count its events, so that
// each is saved once however often the file is sent. docs/sources.md is its contract.
//
// A file is known by its events, and so stays the same when it is moved, copied, compressed or added to.
// Its path and a sample of its events serve to notice that it was edited. All that is remembered of it is in the cluster.
package filesource

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/base/beat"
)

const (
	// A batch is sent once it has batchEvents, or before it would pass batchBytes.
	batchEvents, batchBytes = 5000, 4 << 20
	// quietFor is how long another sender of a file must have saved nothing before this one takes over.
	quietFor = time.Second
	// maxRounds bounds how often in a row a sender is overtaken without having saved anything.
	maxRounds = 20
)

// File is a file that can be read several times.
type File struct {
	// Path is absolute.
	Path string
	// Each visits the same events at every call, and fails at one that a cluster would refuse. It gives each as a
	// line of JSON, and as content that does not depend on how the file is read. Its error must wrap visit's.
	Each func(visit func(json, content []byte) error) error
}

// Sender sends files to one dataset.
type Sender struct {
	Client  *client.Client
	Dataset string
	// Again sends all of a file, whatever the dataset has of it.
	Again bool
	// Say is told whatever a user should know about which events are sent.
	Say func(string)
	// Sending is called between the check and the first batch, with counts of the file's events. Saved is told of each batch.
	Sending func(skipped, total int64) error
	Saved   func(events int64)
}

// job is the sending of one file.
type job struct {
	Sender
	file File
	// last is the path's note from before this job, until the job has saved something.
	last pathNote
	// rounds counts those since it last did.
	rounds int
}

// errOvertaken means that a source is not as it was found, so the file must be compared with it again.
var errOvertaken = errors.New("another sender keeps writing to this file's source")

// ErrBadFile is in the chain of an error that the check of a file has found.
var ErrBadFile = errors.New("nothing was sent")

func badFile(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w (%w)", err, ErrBadFile)
}

// Send checks all of a file, and then saves those of its events that the dataset lacks.
func (s Sender) Send(ctx context.Context, f File) error {
	heads, err := f.heads()
	if err != nil || len(heads) == 0 {
		return badFile(err)
	}
	j := &job{Sender: s, file: f}
	j.last, err = j.readNote(ctx)
	for ; err == nil; j.rounds++ {
		if err := j.round(ctx, heads); err != errOvertaken || j.rounds == maxRounds {
			return err
		}
	}
	return err
}

func (j *job) round(ctx context.Context, heads []sum) error {
	candidates, unused, err := j.lookUp(ctx, heads)
	if err != nil {
		return err
	}
	file := compare(candidates, j.last.source)
	err = j.file.Each(func(_, content []byte) error {
		file.add(content)
		return ctx.Err()
	})
	if err != nil {
		return badFile(err)
	}
	var id identity
	if !j.Again {
		id, err = file.identify(j.last)
		// What was added to a file in its place is new, whatever it resembles.
		if err == nil && id.saved < file.events && (id.source == nil || id.source != file.last) {
			err = j.checkUnsent(ctx, &id, file)
		}
	}
	if err != nil {
		return err
	}
	if id.source == nil {
		id.source = &candidate{name: unused}
	}
	j.announce(id, file.events)
	err = j.complete(ctx, id, file)
	if at, refused := client.OffsetMismatch(err); refused && !at.Exists() && id.source.Exists() {
		return errors.New("the dataset was dropped meanwhile, or the file's source forgotten")
	} else if refused || err == errOvertaken {
		return j.yield(ctx, id.source.name)
	}
	return err
}

func (j *job) announce(id identity, events uint64) {
	switch {
	case id.remark != "":
		j.Say(id.remark)
	case id.saved == events && !id.source.lastGrew:
		j.Say(fmt.Sprintf("all of its %s events are already saved, so they are skipped. To send them anew, give --again", count(events)))
	case id.saved > 0:
		j.Say(fmt.Sprintf("resuming: %s of its %s events are already saved, so they are skipped", count(id.saved), count(events)))
	}
}

// yield waits until a source has stood still, and returns errOvertaken. Two senders would only void each other's batches.
func (j *job) yield(ctx context.Context, name string) error {
	j.Say("another sender is at work on it: waiting for that")
	for last := (client.Source{}); beat.Sleep(ctx, quietFor); {
		now, err := j.Client.Source(ctx, j.Dataset, name)
		if err != nil {
			return err
		}
		if now == last {
			return errOvertaken
		}
		last = now
	}
	return ctx.Err()
}

// complete saves what is missing of a file that has been read to its end.
func (j *job) complete(ctx context.Context, id identity, file *comparison) error {
	s := id.source
	var err error
	if id.saved < file.events {
		// The note comes first, so that a run which is cut short is resumed in this source, and not in an earlier one.
		err = j.writeNote(ctx, pathNote{source: s.name})
		if err == nil {
			err = j.writeSample(ctx, s.name, file)
		}
		if err == nil {
			err = j.sendRest(ctx, s, file.digester)
		}
	} else {
		// This keeps the source from being idle, and says of a last line that grew that the user has been told.
		touch := client.SourceBatch{From: s.Next, To: s.Next, Follows: s.Metadata, Metadata: s.Metadata}
		if s.isPrefix {
			touch.Metadata = file.digest().String()
		}
		_, err = j.Client.SendSource(ctx, j.Dataset, s.name, touch)
	}
	if err == nil {
		err = j.writeNote(ctx, pathNote{s.name, fmt.Sprintf("%x", file.sum())})
	}
	if s.isPrefix && s.lastGrew && err == nil {
		return fmt.Errorf("event %s was saved while its line was only half written, and stays so: delete it and send that line by itself. "+
			"All others are saved. Give --growing for a file that is still being written", count(id.saved))
	}
	return err
}

// sendRest reads the file again, and sends the events from the source's next on.
func (j *job) sendRest(ctx context.Context, s *candidate, checked *digester) error {
	skipped, isProven := s.Next, true
	if err := j.Sending(int64(skipped), int64(checked.events)); err != nil {
		return err
	}
	w := j.Client.NewSourceWriter(j.Dataset, s.name, s.Source, client.SourceWriterConfig{OnSaved: func(b client.SourceBatch, r client.Receipt) {
		j.Again, j.last, j.rounds = false, pathNote{source: s.name}, 0
		s.Next, isProven = b.To, !r.Duplicate
		j.Saved(int64(b.To - b.From))
	}})
	g, batch := newDigester(), client.SourceBatch{From: skipped}
	send := func() error {
		batch.To, batch.Metadata = g.events, g.digest().String()
		err := w.Send(ctx, batch)
		batch = client.SourceBatch{From: batch.To, Body: make([]byte, 0, len(batch.Body)+len(batch.Body)/8)}
		return err
	}
	err := j.file.Each(func(json, content []byte) error {
		if g.events >= batch.From+batchEvents || len(batch.Body) > 0 && len(batch.Body)+len(json) >= batchBytes {
			if err := send(); err != nil {
				return err
			}
		}
		g.add(content)
		if g.events > skipped {
			batch.Body = append(append(batch.Body, json...), '\n')
		}
		return ctx.Err()
	})
	if err == nil && g.sum() != checked.sum() {
		err = errors.New("it was changed while it was being sent")
	}
	if err == nil {
		err = send()
	}
	// Batches end with ctx, and OnSaved must not outlive this call. A batch's failure is not that of a line.
	if failure := w.Flush(context.WithoutCancel(ctx)); failure != nil {
		return failure
	}
	if err != nil || isProven {
		return err
	}
	// The last batch's answer was lost, so its offsets may have been taken by a sender of other events.
	now, err := j.Client.Source(ctx, j.Dataset, s.name)
	if err == nil && now.Metadata != checked.digest().String() {
		return errOvertaken
	}
	return err
}
