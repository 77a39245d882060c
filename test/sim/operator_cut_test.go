package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// The operator still reaches the node, and may ask it first.
func TestOperatorIsServedWhileANodeIsCutOffFromItsPeers(t *testing.T) {
	onStage(t, 3, func(s stage) {
		for i, m := range s.machines {
			open := s.network.block(slices.DeleteFunc(s.pathsOf(m), func(p path) bool { return p.from[0] == 'c' || p.to[0] == 'c' }))
			time.Sleep(5 * time.Second)
			_, err := s.db.SetSetting(s.within(30*time.Second), "history", fmt.Sprint(30+i, "h"))
			require.NoError(s.t, err)
			require.NoError(s.t, s.db.Split(s.within(30*time.Second), fmt.Append(nil, "k", i)))
			open()
			require.NoError(s.t, s.awaitHealth())
		}
	})
}

// Each handle knows only the node that is then cut off, so its first try goes there.
func TestFirstRepeatGoesToAnotherNode(t *testing.T) {
	onStage(t, 3, func(s stage) {
		dialer := waybill.WithDialer(s.network.open("caller:1").dial)
		for _, m := range s.machines {
			for i := range 6 {
				time.Sleep(time.Microsecond) // A handle's choice of nodes goes by the time.
				db, err := waybill.Open(s.within(patience), []string{string(m.address)}, dialer)
				require.NoError(t, err)
				open := s.network.block(slices.DeleteFunc(s.pathsOf(m), func(p path) bool { return p.from[0] == 'c' || p.to[0] == 'c' }))
				_, err = db.SetSetting(s.within(12*time.Second), "history", fmt.Sprint(30+i, "h"))
				open()
				require.NoError(t, db.Close())
				require.NoError(t, err)
				require.NoError(t, s.awaitHealth())
			}
		}
	})
}
