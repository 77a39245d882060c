package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// S11.
func TestStandbyOfAnEarlierReleaseHasNoPastBeforeItNotedLateKeys(t *testing.T) {
	noted := []*wire.Blank{{Until: 50, Cause: wire.Blank_UNNOTED}}
	for name, test := range map[string]struct {
		standby *Standby
		blanks  []*wire.Blank
		// first is the earliest time that is read.
		first uint64
	}{
		"promoted":                {&Standby{Phase: Standby_ENDED, Complete: 100, Shown: 100, OwnFrom: 200}, nil, 100},
		"following":               {&Standby{Complete: 100, Shown: 100}, noted, 50},
		"promoted after the note": {&Standby{Phase: Standby_ENDED, Complete: 100, Shown: 100, OwnFrom: 200}, noted, 50},
		"begun by a later one":    {&Standby{Phase: Standby_ENDED, Complete: 100, Shown: 100, OwnFrom: 200, EmptyUntil: 1}, nil, 1},
		"never a standby":         {nil, nil, 1},
	} {
		eras := (&State{Range: &wire.Descriptor{}, Standby: test.standby, Blanks: test.blanks}).Eras()
		for _, use := range []Use{ReadAt, FollowBare} {
			require.Equal(t, Own, eras.Refusing(use, test.first, keys.Users).Cause, name)
			if test.first > 1 {
				require.Equal(t, Unnoted, eras.Refusing(use, test.first-1, keys.Users).Cause, name)
			}
		}
	}
}
