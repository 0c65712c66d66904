package cluster

import (
	"bytes"
	"os"
	"sync"
)

// Reloader is Load for a file that is read often and seldom changes. A node that is out of touch keeps looking
// for new addresses, and parsing a large fleet's file each time would add to the overload that put it out of touch.
// It is safe for concurrent use.
type Reloader struct {
	mu   sync.Mutex
	text []byte
	file *File
}

// Load returns the file as it is now. The result is shared, and must not be changed.
func (r *Reloader) Load(path string) (*File, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.file == nil || !bytes.Equal(text, r.text) {
		file, err := parse(path, text)
		if err != nil {
			return nil, err
		}
		r.text, r.file = text, file
	}
	return r.file, nil
}
