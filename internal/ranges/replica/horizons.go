package replica

import (
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

// Horizons says how far back each stored replica can be read. One that it leaves out keeps all its versions.
func Horizons(locals mvcc.LocalsFunc) (horizons []mvcc.Horizon) {
	_ = locals([]byte{statePrefix}, func(_, value []byte) error {
		state := &command.State{}
		if state.UnmarshalVT(value) == nil && state.Range != nil {
			horizons = append(horizons, mvcc.Horizon{Span: state.Range.Span(), Oldest: state.Deepest(), Outcomes: state.Committed})
		}
		return nil
	})
	return horizons
}
