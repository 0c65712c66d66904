package blobserver

import (
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/volume"
)

// reading is a range of an object of some size, widened to whole chunks, in borrowed memory.
type reading struct {
	checksum.Span
	size    int64
	release func()
}

func (s *Server) read(name string, offset, length int64) (reading, error) {
	return s.readBy(s.volume.Read, name, offset, length)
}

// readBy leaves it to the volume alone to say which objects there are.
func (s *Server) readBy(fromDisk func(name string, offset, length int64) (volume.Reading, error), name string, offset, length int64) (reading, error) {
	s.noteRead(name)
	if e, ok := s.volume.Stat(name); ok {
		end, err := blob.RangeEnd(int64(e.Size), offset, length)
		if err != nil {
			return reading{}, err
		}
		if r, ok := s.recent.get(e); ok {
			r.Span = r.Around(offset, end)
			return r, nil
		}
	}
	r, err := fromDisk(name, offset, length)
	return reading{r.Span, r.Size, r.Release}, err
}
