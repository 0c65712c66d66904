package blobserver

import (
	"context"
	"errors"
	"log/slog"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/checksum"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/blob/volume"
	"github.com/lanternwatch/shardlog/internal/disk"
)

// Loader fills the folders of a new service's founders before any of them runs. Each object
// gets all of its copies, so the service starts with nothing to repair.
type Loader struct {
	placement *placement.Map
	volumes   []*volume.Volume // as placement.Members, with nil for those on other machines
}

// NewLoader formats the members' folders, which are given by name. Members without one are on other machines. Close it.
func NewLoader(cluster string, members []blob.Member, replicas int, dirs map[string]disk.Dir, logger *slog.Logger) (*Loader, error) {
	if err := placement.Check(members, replicas); err != nil {
		return nil, err
	}
	l := &Loader{placement: placement.New(members, replicas)}
	for _, member := range l.placement.Members {
		if dirs[member.Name] == nil {
			l.volumes = append(l.volumes, nil)
			continue
		}
		if err := Format(dirs[member.Name], cluster, member.Name); err != nil {
			return nil, errors.Join(err, l.Close())
		}
		v, err := volume.Open(volume.Config{Dir: dirs[member.Name]}, logger)
		if err != nil {
			return nil, errors.Join(err, l.Close())
		}
		l.volumes = append(l.volumes, v)
	}
	return l, nil
}

// Holds reports whether any of the loader's folders is to have a copy of an object.
func (l *Loader) Holds(name string) bool {
	for _, home := range l.placement.Homes(placement.GroupOf(name)) {
		if l.volumes[home] != nil {
			return true
		}
	}
	return false
}

// Put returns once every copy in the loader's folders is durable. It is safe for concurrent use.
func (l *Loader) Put(_ context.Context, name string, data []byte) error {
	object := checksum.Seal(name, data)
	for _, home := range l.placement.Homes(placement.GroupOf(name)) {
		if l.volumes[home] == nil {
			continue
		}
		if err := l.volumes[home].Restore(name, object); err != nil {
			return err
		}
	}
	return nil
}

// Close closes the volumes.
func (l *Loader) Close() (err error) {
	for _, v := range l.volumes {
		if v != nil {
			err = errors.Join(err, v.Close())
		}
	}
	return err
}
