package filesource

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/tools/eventfile"
)

// A brief is enough to recognize a file of a replacement, but not to resume it. It is stored in clusters, so its layout may not change.
type brief struct {
	Events uint32
	// Sum is the start of the sum of all of the file.
	Sum [8]byte
	// Place is a hash of the file's path and of its notedTime.
	Place uint32
}

const briefBytes = 16

func (f File) brief(file *comparison) brief {
	whole, place := file.sum(), xxh3.HashString(fmt.Sprint(f.Path, " ", f.notedTime(file)))
	return brief{uint32(file.events), [8]byte(whole[:]), uint32(place)}
}

func packBriefs(briefs []brief) string {
	packed, _ := binary.Append(nil, binary.LittleEndian, briefs) // of a fixed size
	return base64.RawURLEncoding.EncodeToString(packed)
}

func unpackBriefs(text string) []brief {
	briefs := make([]brief, base64.RawURLEncoding.DecodedLen(len(text))/briefBytes)
	if !unpack(text, briefs) {
		return nil
	}
	return briefs
}

// longestBrief returns the longest of the origin's briefs that the file begins with, or the zero one. Among equals it prefers own.
func (j *job) longestBrief(ctx context.Context, own brief) (longest brief, err error) {
	if len(j.origin.briefs) == 0 {
		return longest, nil
	}
	byLength := map[uint64][]brief{}
	for _, b := range j.origin.briefs {
		byLength[uint64(b.Events)] = append(byLength[uint64(b.Events)], b)
	}
	g := newDigester()
	err = j.file.Each(func(e eventfile.Event) error {
		g.add(e.Raw)
		for _, b := range byLength[g.events] {
			if start := g.sum(); b.Sum == [8]byte(start[:]) && longest != own {
				longest = b
			}
		}
		return ctx.Err()
	})
	return longest, badFile(err)
}

// checkBriefs is for a file with events that no source has. It reports whether the replacement in force has all of them,
// and fails if that has only some, or may have any.
func (j *job) checkBriefs(ctx context.Context, id identity, file *comparison) (isSaved bool, err error) {
	own := j.file.brief(file)
	found, err := j.longestBrief(ctx, own)
	switch {
	case err != nil:
		return false, err
	case found.Events == own.Events && (found == own || j.takesCopies(file)):
		return true, nil
	case found.Events == own.Events:
		return false, errMayBeNoCopy(file)
	case uint64(found.Events) > id.saved:
		return false, fmt.Errorf("its first %s events came with a replacement of too many files for each to be resumed, so replace the dataset anew%s",
			count(uint64(found.Events)), adviseAgain)
	case j.origin.isIncomplete && !j.AllowOverlap && !id.source.inOrigin:
		return false, errors.New("the dataset's last replacement has no full list of its files, so this one may be among them. " +
			"Nothing was sent. If it is not, give --allow-overlap")
	}
	return false, nil
}
