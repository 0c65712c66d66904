package shard

import (
	"github.com/lanternwatch/shardlog/internal/base/codec"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// rollbacks is what a shard keeps because logs have gone back, in a restore or an accepted loss. It is zero in a cluster
// that has had neither. Collection holds are in the catalog instead, so that readers see them.
type rollbacks struct {
	reconciliation Reconciliation
	// salvage has the parts that this round's Salvage records have brought. Each Suspend and Resume empties it.
	salvage []byte
	guard   ReplayGuard
	// removedInAbsence has the position of each dataset's last NoteRemoval. It is empty outside a replay period.
	removedInAbsence map[DatasetID]logtypes.Position
	// epochBegunBy is when the guard's epoch began, or zero if the build that began it kept no time.
	epochBegunBy logtypes.Time
	// hasLostKeys is set if the rollback that began the epoch gave each home the keys of the deletes that it had lost.
	hasLostKeys bool
	lineage     lineage
	// Only stored records add to v1Hold and v1Rollbacks: see rollback_v1.go.
	v1Hold      v1Hold
	v1Rollbacks []v1Rollback
}

func (m *Machine) brokenRollbackInvariant() string {
	r, g := &m.reconciliation, &m.guard
	switch {
	case (r.Unreconciled || len(r.Salvaged) > 0) && len(r.Losses) == 0:
		return "only a shard that has had a loss is unreconciled or salvaged"
	case g.Active && (g.Epoch == 0 || m.service.Total >= g.endsAt):
		return "a replay period has an epoch, and some service left"
	}
	for i, h := range m.catalog.holds {
		if i > 0 && h.From < m.catalog.holds[i-1].To {
			return "collection holds are ascending, and do not overlap"
		}
	}
	return ""
}

func (m *Machine) rollbackSections() []codec.Section {
	return append(m.rollbackV1Sections(), m.reconciliation.section(), lossesSection(&m.reconciliation.homeLosses),
		m.salvageSection(), codec.Optional(tagEpoch, m.guard.Epoch != 0, m.guard.code),
		codec.Optional(tagRemovedInAbsence, len(m.removedInAbsence) > 0, m.codeRemovedInAbsence), timeSection(tagVintage, &m.epochBegunBy),
		m.lineage.section(), m.lineage.finalizedSection(), codec.FlagSection(tagLostDeletes, &m.hasLostKeys))
}
