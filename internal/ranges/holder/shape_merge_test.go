package holder

import (
	"testing"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

func TestMergeThatAnImportDoomsFreezesNothing(t *testing.T) {
	left, right := newScenario(t, rangeOf(7, "uc", "up")), newScenario(t, rangeOf(8, "up", "uz"))
	for step, s := range map[wire.MergeStep_Step]*scenario{wire.MergeStep_BEGIN: left, wire.MergeStep_FREEZE: right} {
		s.state.Imports = []*command.Import{{Id: 1}}
		s.expect("refuse", &Call{Request: &wire.Request{MergeStep: &wire.MergeStep{Step: step, Right: right.state.Range, LeftGeneration: 2}}})
	}
}
