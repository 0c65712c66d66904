//go:build linux

package nemesis

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// damageEveryCopy kills all nodes, and takes the blob nodes' tables of contents as a power cut may. It then damages each
// blob node's copies in a chunk of its own, so that every copy is needed. It took effect if they found copies that they doubt.
// Each of those must be mended or collected before the next fault.
func (s *strike) damageEveryCopy() func() bool {
	restart, blobs := s.kill(s.aim(s.nodes...)), s.role("blob")
	for i, n := range blobs {
		s.err = errors.Join(s.err, n.damageChunks(i, len(blobs)))
	}
	for _, n := range s.role("query") {
		s.err = errors.Join(s.err, n.wipe())
	}
	restart()
	s.err = errors.Join(s.err, s.AwaitRepair(stepTimeout))
	bit := s.sum("blob", "blob_doubtful_found_total") > 0
	s.unfinished = append(s.unfinished, func() error {
		if err := s.AwaitRepair(replyTimeout); err != nil { // a node that is down counts nothing
			return err
		}
		if left := s.sum("blob", "blob_doubtful_copies"); left > 0 {
			return fmt.Errorf("%v copies are still doubtful", left)
		}
		return nil
	})
	return func() bool { return bit }
}

// damageChunks flips a bit in one chunk of each record that has at least so many. internal/blob/volume/format_doc.go describes the files.
func (n *node) damageChunks(chunk, least int) error {
	const magic, headerBytes, chunkBytes, entryBytes = "\xb1ob1", 17, 8 << 10, 4
	segments, _ := filepath.Glob(filepath.Join(n.Dir, "*.seg")) // the pattern is good
	for _, path := range segments {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for rest := content; ; {
			at := bytes.Index(rest, []byte(magic))
			if at < 0 || len(rest) < at+headerBytes {
				break
			}
			size := int(binary.LittleEndian.Uint32(rest[at+8:]))
			chunks := (size + chunkBytes - 1) / chunkBytes
			data := at + headerBytes + int(rest[at+headerBytes-1]) + chunks*entryBytes
			if data+size > len(rest) {
				break
			}
			if chunks >= least {
				rest[data+chunk*chunkBytes] ^= 1
			}
			rest = rest[data+size:]
		}
		if err := errors.Join(os.WriteFile(path, content, 0o600), os.RemoveAll(path[:len(path)-len(".seg")]+".toc")); err != nil {
			return err
		}
	}
	return nil
}
