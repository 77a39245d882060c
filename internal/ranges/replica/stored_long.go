package replica

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

// A holder of an earlier release may commit a state that is too long for one local. Such a one is stored in pieces, and its
// own local has inPieces and their number. A state that fits is never stored so, since that release must be able to read it (U3).

const (
	// inPieces begins no encoded state, since no field has the number zero.
	inPieces   = 0
	pieceBytes = 16 << 20
)

func pieceName(rangeID uint64, piece byte) []byte {
	return append(localName(piecePrefix, rangeID), piece)
}

func countPieces(stored []byte) byte {
	if len(stored) != 2 || stored[0] != inPieces {
		return 0
	}
	return stored[1]
}

func stateLocals(s *command.State) (locals []mvcc.Local) {
	whole := mvcc.Local{Name: localName(statePrefix, s.Range.Id), Value: command.Encode(s)}
	if whole.Fits() {
		return []mvcc.Local{whole}
	}
	for piece := range slices.Chunk(whole.Value, pieceBytes) {
		locals = append(locals, mvcc.Local{Name: pieceName(s.Range.Id, byte(len(locals))), Value: piece})
	}
	return append(locals, mvcc.Local{Name: whole.Name, Value: []byte{inPieces, byte(len(locals))}})
}

// readState returns a range's encoded state, or nil.
func readState(local func(name []byte) ([]byte, error), rangeID uint64) (state []byte, err error) {
	stored, err := local(localName(statePrefix, rangeID))
	if countPieces(stored) == 0 {
		return stored, err
	}
	for i := range countPieces(stored) {
		piece, err := local(pieceName(rangeID, i))
		if err != nil {
			return nil, err
		} else if piece == nil {
			return nil, api.Errorf(api.Code_DAMAGED, "a piece of the stored state of range %d is missing", rangeID)
		}
		state = append(state, piece...)
	}
	return state, nil
}

// DropSparePieces frees the pieces of states that have shrunk or gone. No replica of the store may be running.
func DropSparePieces(engine *mvcc.Engine) error {
	var spare []mvcc.Local
	if err := engine.Locals([]byte{piecePrefix}, func(name, _ []byte) error {
		stored, err := engine.Local(localName(statePrefix, binary.BigEndian.Uint64(name[1:])))
		if name[len(name)-1] >= countPieces(stored) {
			spare = append(spare, mvcc.Local{Name: bytes.Clone(name)})
		}
		return err
	}); err != nil {
		return err
	}
	return CommitLocals(engine, spare)
}
