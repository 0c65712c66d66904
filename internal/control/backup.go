package control

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/log"
)

// ReadSnapshot returns the control log's whole state, as Machine.Restore takes it.
func ReadSnapshot(ctx context.Context, l log.Log) ([]byte, logtypes.Position, error) {
	packed, position, err := l.Inspect(ctx, logtypes.Control, nil)
	if err != nil {
		return nil, 0, err
	}
	snapshot, err := unpack(packed)
	return snapshot, position, err
}

// RememberedBackupRuns is how many runs' names are kept for each place. The latest would not be enough: copies
// of a place have its name, and nothing says which run each of them ends with.
const RememberedBackupRuns = 1024

// BackupNote says that a backup is about to be finished in a place. A cluster that lacks
// the note has been rolled back to before it, whatever positions it has reached since.
type BackupNote struct {
	Place string
	// Number is above the place's last. Only the backups of earlier builds need it, since they noted no Run.
	Number int
	// Run is the run's name. Follows, if set, is the one that the place ends with until this run
	// is finished. It counts as new again, so that no number of failed runs pushes it out.
	Run, Follows string
}

// NoteBackup records a note.
func (a *Admin) NoteBackup(ctx context.Context, n BackupNote) error {
	return a.submit(ctx, record{Op: opNoteBackup, Place: n.Place, Backup: n.Number, Run: n.Run, Follows: n.Follows})
}

func (m *Machine) noteBackup(r record) {
	// The copy of a paused run's record may come after a later run's.
	backups := map[string]int{}
	maps.Copy(backups, m.Backups)
	backups[r.Place] = max(backups[r.Place], r.Backup)
	m.Backups = backups
	if r.Run == "" {
		return
	}
	runs := slices.Clone(m.BackupRuns[r.Place])
	// A run that is not here must not be added on another's word: the cluster may have been rolled back since that looked.
	if i := slices.Index(runs, r.Follows); i >= 0 {
		runs = append(slices.Delete(runs, i, i+1), r.Follows)
	}
	runs = append(runs, r.Run)
	all := map[string][]string{}
	maps.Copy(all, m.BackupRuns)
	all[r.Place] = runs[max(0, len(runs)-RememberedBackupRuns):]
	m.BackupRuns = all
}

// NotedBackups returns the highest number that a snapshot has noted for a place, or zero, and the runs that it remembers there.
func NotedBackups(snapshot []byte, place string) (number int, runs []string, err error) {
	m := NewMachine()
	err = m.Restore(snapshot)
	return m.Backups[place], m.BackupRuns[place], err
}

// ForNewCluster returns a snapshot's tenants and tokens, without what it says of the old cluster's nodes.
func ForNewCluster(snapshot []byte) (*Machine, error) {
	m := NewMachine()
	if err := m.Restore(snapshot); err != nil {
		return nil, err
	}
	if err := version.CheckRunnable("the backup", m.ClusterVersion); err != nil {
		return nil, err
	}
	m.Members, m.Zones, m.MembersVersion, m.DeletesFrom = map[string]Member{}, nil, 0, 0
	m.Loads, m.Overrides, m.Busy, m.MovesVersion = nil, nil, nil, 0
	m.Backups, m.BackupRuns, m.Ownership = nil, nil, ownership{}
	m.CallsForgotten = 0 // the new log's stamps start afresh
	m.Service.Rewind(1)  // so its keys get a whole window, even if the old stamps had run ahead
	m.Witnessed, m.Running.LastTick = 0, 0
	for name, c := range m.Calls {
		c.Position, c.Change.Position = 0, 0 // its positions may start afresh too
		m.Calls[name] = c
	}
	return m, nil
}

// AllTokens lists the tokens by tenant, and then by age.
func (m *Machine) AllTokens() []Token {
	return slices.SortedFunc(maps.Values(m.Tokens), func(a, b Token) int {
		return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Created, b.Created), cmp.Compare(a.ID, b.ID))
	})
}

// EndedBy returns the ids of the tokens that a later state lacks. It leaves out those of a tenant that was dropped, which a restore may be meant to undo.
func (m *Machine) EndedBy(later *Machine) (ids []string) {
	for hash, t := range m.Tokens {
		if _, lasts := later.Tokens[hash]; !lasts && t.Person == "" && later.Tenants[t.Tenant].ID == m.Tenants[t.Tenant].ID {
			ids = append(ids, t.ID)
		}
	}
	return ids
}

// EndRestored ends some tokens of a state from ForNewCluster, and all of its sessions: a person who may still sign in can do so again.
func (m *Machine) EndRestored(ids []string) {
	for tenant := range m.Tenants {
		m.endTokens(tenant, func(t Token) bool { return t.Person != "" || slices.Contains(ids, t.ID) })
	}
}
