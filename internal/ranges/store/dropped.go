package store

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

const (
	// droppedNote names the log's note of the last replicas that it has forgotten: a range ID and a serial number for each.
	droppedNote  = "store/dropped"
	droppedBytes = 12
	// Removals overlap, so the last to reach the log need not be the last in the engine.
	maxDropped = 32
)

// dropped ties the engine to the log. The log can bring an older engine up to date, except across a removal or a merge.
type dropped struct{ mu sync.Mutex }

// check fails with DAMAGED if the engine still has a replica whose entries and votes the log has forgotten.
func (*dropped) check(log *raftlog.Log, engine *mvcc.Engine) error {
	for note := log.Note(droppedNote); len(note) >= droppedBytes; note = note[droppedBytes:] {
		id := raftlog.GroupID{Range: binary.BigEndian.Uint64(note), Serial: binary.BigEndian.Uint32(note[8:])}
		if removed, err := replica.HasTombstone(engine, id); err != nil {
			return err
		} else if !removed {
			return api.Errorf(api.Code_DAMAGED, "the engine is older than the log, which has dropped its replica of range %d", id.Range)
		}
	}
	return nil
}

// dropLog forgets the entries and votes of a replica whose tombstone is durable.
func (s *Store) dropLog(id raftlog.GroupID) {
	s.dropped.mu.Lock()
	defer s.dropped.mu.Unlock()
	log := s.cfg.Log
	note := slices.Clone(log.Note(droppedNote))
	note = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(note, id.Range), id.Serial)
	log.SetNote(droppedNote, note[max(len(note)-maxDropped*droppedBytes, 0):], nil)
	log.Append([]raftlog.Write{{Group: log.Group(id), Drop: true}}, nil)
}
