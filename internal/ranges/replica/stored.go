package replica

import (
	"cmp"
	"encoding/binary"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// A replica keeps these locals in the engine, each followed by its range's ID.
const (
	statePrefix    = 's'
	progressPrefix = 'p'
	// tombstonePrefix holds the serial number of the store's last removed replica of the range.
	tombstonePrefix = 'g'
	// piecePrefix holds the pieces of a long state. Their numbers follow the ID.
	piecePrefix = 'q'
)

func localName(prefix byte, rangeID uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), prefix), rangeID)
}

func progressLocal(m command.Machine) mvcc.Local {
	return mvcc.Local{Name: localName(progressPrefix, m.State.Range.Id), Value: command.Encode(m.Progress)}
}

// Locals returns what the engine must hold for a replica to be found in state m.
func Locals(m command.Machine) []mvcc.Local {
	return append(stateLocals(m.State), progressLocal(m))
}

func tombstoneLocals(id raftlog.GroupID) []mvcc.Local {
	return []mvcc.Local{
		{Name: localName(tombstonePrefix, id.Range), Value: binary.BigEndian.AppendUint32(nil, id.Serial)},
		{Name: localName(progressPrefix, id.Range)},
		{Name: localName(statePrefix, id.Range)},
	}
}

// CommitLocals writes locals to the engine, atomically but not durably.
func CommitLocals(engine *mvcc.Engine, locals []mvcc.Local) error {
	batch := engine.NewBatch()
	defer batch.Close()
	for _, local := range locals {
		batch.SetLocal(local)
	}
	return batch.Commit()
}

// HasTombstone reports whether a replica was removed from this store. It must never come back, since it has
// forgotten its votes.
func HasTombstone(engine *mvcc.Engine, id raftlog.GroupID) (bool, error) {
	serial, found, err := LastRemoved(engine, id.Range)
	return found && id.Serial <= serial, err
}

// LastRemoved returns the serial of the last replica of a range that was removed from this store.
func LastRemoved(engine *mvcc.Engine, rangeID uint64) (serial uint32, found bool, _ error) {
	tombstone, err := engine.Local(localName(tombstonePrefix, rangeID))
	if len(tombstone) != 4 {
		return 0, false, err
	}
	return binary.BigEndian.Uint32(tombstone), true, err
}

var stateSchema, progressSchema = protocol.SchemaOf(&command.State{}), protocol.SchemaOf(&command.Progress{})

// Decode reads a replica's state from the values of its locals.
func Decode(state, progress []byte) (command.Machine, error) {
	m := command.Machine{State: &command.State{}, Progress: &command.Progress{}}
	if m.State.UnmarshalVT(state) != nil || m.Progress.UnmarshalVT(progress) != nil || m.State.Range == nil || m.Progress.Index == 0 {
		return m, api.Errorf(api.Code_DAMAGED, "a range's stored state is missing or malformed")
	}
	return m, cmp.Or(stateSchema.Check(state), progressSchema.Check(progress))
}

// Load reads one replica's state through local, which looks up the engine's locals.
func Load(local func(name []byte) ([]byte, error), rangeID uint64) (command.Machine, error) {
	state, err := readState(local, rangeID)
	if err != nil {
		return command.Machine{}, err
	}
	progress, err := local(localName(progressPrefix, rangeID))
	if err != nil {
		return command.Machine{}, err
	}
	return Decode(state, progress)
}

// Stored returns the IDs of the ranges that have a replica in the engine.
func Stored(engine *mvcc.Engine) (ids []uint64, err error) {
	err = engine.Locals([]byte{statePrefix}, func(name, _ []byte) error {
		ids = append(ids, binary.BigEndian.Uint64(name[1:]))
		return nil
	})
	return ids, err
}
