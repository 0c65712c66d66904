package backup

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/control"
)

// RevokedSince returns the ids of a backup's tokens that the later backups here show to have ended. It passes
// over one that can't be read, since that may be why an earlier one is restored.
func (d *Destination) RevokedSince(ctx context.Context, m *Manifest) (ids []string, _ error) {
	numbers, _, err := d.finished(ctx)
	if err != nil {
		return nil, err
	}
	restored, err := d.controlMachine(ctx, m.Number)
	if err != nil {
		return nil, err
	}
	for _, number := range numbers[slices.Index(numbers, m.Number)+1:] {
		if later, err := d.controlMachine(ctx, number); err == nil {
			ids = append(ids, restored.EndedBy(later)...)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids), ctx.Err()
}

func (d *Destination) controlMachine(ctx context.Context, number int) (*control.Machine, error) {
	m, err := d.Manifest(ctx, number)
	if err != nil {
		return nil, err
	}
	snapshot, err := d.ControlState(ctx, m)
	if err != nil {
		return nil, err
	}
	machine := control.NewMachine()
	return machine, machine.Restore(snapshot)
}
