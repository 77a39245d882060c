package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
