package maintenance

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/test/bubble"
)

func TestRangeThatRemembersManyImportsSplitsIfThatPartsThem(t *testing.T) {
	key := func(i int) []byte { return keys.User(fmt.Appendf(nil, "%0*d", api.MaxKeyBytes, i)) }
	for _, test := range []struct {
		imports, width int
		splits         bool
	}{{300, 1, true}, {200, 1, false}, {300, 300, false}} {
		bubble.Test(t, func(t *testing.T) {
			w, state := newWorld(3, 1, 2, 3), &command.State{}
			for i := range test.imports {
				state.Imports = append(state.Imports, &command.Import{Spans: []*wire.Span{{Start: key(i), End: key(i + test.width)}}})
			}
			w.ranges[0].History.State = state
			w.start(t)
			time.Sleep(3 * period)
			require.Equal(t, test.splits, locked(w, func() bool { return len(w.splits) > 0 }), test)
		})
	}
}
