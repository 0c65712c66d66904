// Package filesource sends a file to a dataset as a source whose offsets count its events, so that
// each is saved once however often the file is sent. docs/reference/sources.md is its contract.
//
// A file is known by its events, and so stays the same when it is moved, copied, compressed or added to.
// Its path, an outline and a sample serve to notice that it was edited, cut or joined. All that is remembered of it is in the cluster.
package filesource

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/tools/eventfile"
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
	// Modified is when it was last written, or zero if that is not known.
	Modified time.Time
	// Each visits the same events at every call, and fails at one that a cluster would refuse. Its error must wrap visit's.
	Each func(visit func(eventfile.Event) error) error
	// Resuming fails if the rest of the file can't be read as it was when it had so many events.
	Resuming func(events int64) error
	// Typing has the flags that settle its types, if it is a table.
	Typing []string
}

// Sender sends files to one dataset, one at a time.
type Sender struct {
	Client  *client.Client
	Dataset string
	// Again sends all of a file, whatever the dataset has of it.
	Again bool
	// AllowOverlap resumes a file as usual, and sends the rest even if that seems to be in another file.
	AllowOverlap bool
	// Rotated says that the files are logs, which turn up under new names.
	Rotated bool
	// Say is told whatever a user should know about which events are sent.
	Say func(string)
	// Sending is called between the check and the first batch, with counts of the file's events. Saved is told of each batch.
	Sending func(skipped, total int64)
	Saved   func(events int64)

	// files is the last listing of the dataset's files, which the next file begins with.
	files map[string]description
	// origin, as of that listing, is that of the replacement in force.
	origin Origin
	// isNoted says that the path of the present file names the source that it is sent as.
	isNoted bool
	// cannotQuery is set once a query has failed, so that no other file waits for one.
	cannotQuery bool
}

// NeedsAgain reports whether the last Send ended before the cluster knew of Again, so that a run without it would skip the file.
func (s *Sender) NeedsAgain() bool { return s.Again && !s.isNoted }

// job is the sending of one file.
type job struct {
	*Sender
	file File
	// again is Again, until the job has saved something.
	again bool
	// last is the path's note from before this job, until the job has saved something.
	last pathNote
	// rounds counts those since it last did.
	rounds int
	// candidates is the most that a round has found.
	candidates int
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
func (s *Sender) Send(ctx context.Context, f File) error {
	s.isNoted = false
	heads, err := f.heads()
	if err != nil || len(heads) == 0 {
		return badFile(err)
	}
	j := &job{Sender: s, file: f, again: s.Again}
	if s.files == nil || s.origin.mayHave(f.pathHash(), heads) { // An earlier file's listing may be from before a drop.
		s.files, err = s.list(ctx)
	}
	if err == nil {
		j.last, err = j.readNote(ctx)
	}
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
	if len(candidates) > j.candidates { // it was overtaken by a sender that got somewhere
		j.candidates, j.rounds = len(candidates), 0
	}
	// What is known of a candidate must not be older than its offsets.
	if slices.ContainsFunc(candidates, func(c *candidate) bool { return j.files[c.name].events() < c.Next }) {
		j.files, err = j.list(ctx)
		if err != nil {
			return err
		}
	}
	file := compare(candidates, j.last.source)
	err = j.file.Each(func(e eventfile.Event) error {
		file.add(e)
		return ctx.Err()
	})
	if err != nil {
		return badFile(err)
	}
	var id identity
	// A run with Again may have ended between its note and its first batch.
	j.again = j.again || j.last.vouched > 0 && j.last.source == unused && slices.ContainsFunc(candidates, func(c *candidate) bool { return c.isPrefix })
	if !j.again {
		if err := j.fillGap(ctx, file); err != nil {
			return err
		}
		id, err = file.identify(j.last)
		if err != nil {
			return err
		}
	}
	if id.source == nil {
		id.source = &candidate{name: unused}
	}
	if isSaved, err := j.isSavedByReplacement(ctx, id, file); isSaved || err != nil {
		if err == nil {
			j.announce(identity{source: id.source, saved: file.events}, file.events)
		}
		return err
	}
	if id.source.isUnstarted {
		return j.startSource(ctx, id.source)
	}
	if j.Again || j.again || j.AllowOverlap {
		id.vouched = file.events
	}
	if id.saved < file.events {
		err = j.takeEvents(ctx, &id, file)
	} else {
		err = j.checkCopy(ctx, id, file)
	}
	if _, overlaps := err.(overlapError); overlaps && j.hasNewCandidate(ctx, heads, candidates) {
		return errOvertaken
	}
	if err == nil {
		j.announce(id, file.events)
		err = j.complete(ctx, id, file)
	}
	if at, refused := client.OffsetMismatch(err); refused && !at.Exists() && id.source.Exists() {
		return errors.New("the dataset was dropped meanwhile, or the file's source forgotten")
	} else if refused || err == errOvertaken {
		return j.yield(ctx, id.source.name)
	}
	return err
}

// isSavedByReplacement reports whether only the origin knows of the file, and has all of its events.
func (j *job) isSavedByReplacement(ctx context.Context, id identity, file *comparison) (bool, error) {
	switch {
	case j.Again || j.again || id.vouched > 0:
		return false, nil
	case id.saved < file.events:
		return j.checkBriefs(ctx, id, file)
	case id.source.isUnstarted && !id.source.lastGrew:
		return true, j.checkCopy(ctx, id, file)
	}
	return false, nil
}

// takesCopies reports whether a file whose events are all saved may be taken for a copy, wherever it lies.
func (j *job) takesCopies(file *comparison) bool {
	return j.AllowOverlap || j.Rotated || !file.mayRecur()
}

func errMayBeNoCopy(file *comparison) error {
	return fmt.Errorf("its %s events are already saved from another file, and have no times to show that it is a copy of that%s. "+
		"If it is one, --allow-overlap skips it", count(file.events), adviseAgain)
}

// checkCopy is for a file whose events are all saved. If they came from another path, or it has been
// written anew since, it may be no copy, but a second report that says the same.
func (j *job) checkCopy(ctx context.Context, id identity, file *comparison) error {
	if id.source.lastGrew || j.takesCopies(file) {
		return nil
	}
	if j.last.source == id.source.name {
		if now := j.finalNote(id.source.name, file); j.last.whole != now.whole || j.last.modified == "" || j.last.modified == now.modified {
			return nil
		}
		return fmt.Errorf("it has been written anew since its %s events were saved, and they have no times to show that they are the same ones%s. If they are, --allow-overlap skips it", count(file.events), adviseAgain)
	}
	// Another sender of this path may have begun since the job did.
	if note, err := j.readNote(ctx); err != nil || note.source == id.source.name {
		return err
	}
	return errMayBeNoCopy(file)
}

// hasNewCandidate reports whether a source has started meanwhile that may be the file's own, as it was a moment earlier or later.
func (j *job) hasNewCandidate(ctx context.Context, heads []sum, known []*candidate) bool {
	now, _, err := j.lookUp(ctx, heads)
	return err == nil && len(now) > len(known)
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
// The wait varies, so that two which have withdrawn each other's sources don't meet again.
func (j *job) yield(ctx context.Context, name string) error {
	j.Say("another sender is at work on it: waiting for that")
	for last := (client.Source{}); beat.Sleep(ctx, quietFor+rand.N(quietFor/2)); {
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
		err = id.unlessResumedAtQuota(j.writeNote(ctx, pathNote{source: s.name, vouched: id.vouched}))
		if err == nil {
			j.isNoted = true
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
	// A sender that lost a race for this source may have described its own file, and an earlier release left no outline.
	if err == nil && s.Next == file.events {
		err = id.unlessResumedAtQuota(j.describe(ctx, s.name, file))
	}
	if err == nil {
		err = id.unlessResumedAtQuota(j.writeNote(ctx, j.finalNote(s.name, file)))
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
	j.Sending(int64(skipped), int64(checked.events))
	w := j.Client.NewSourceWriter(j.Dataset, s.name, s.Source, client.SourceWriterConfig{OnSaved: func(b client.SourceBatch, r client.Receipt) {
		j.again, j.last, j.rounds = false, pathNote{source: s.name}, 0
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
	err := j.file.Each(func(e eventfile.Event) error {
		if g.events >= batch.From+batchEvents || len(batch.Body) > 0 && (e.BeginsBatch || len(batch.Body)+len(e.JSON) >= batchBytes) {
			if err := send(); err != nil {
				return err
			}
		}
		g.add(e.Raw)
		if g.events > skipped {
			batch.Body = append(append(batch.Body, e.JSON...), '\n')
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
