package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/feed"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/test/known"
	"github.com/tallowmere/waybill/test/scene"
)

// The call is the one that a node's gateway makes for a thin client's cursor. A wait tries again in the same way.
func TestNodeThatReachesNoOtherHandsACursorBack(t *testing.T) {
	if known.Issue(t, "A thin client's `wait` or `cursor` stays at a node that can call no other", "the node kept the call") {
		return
	}
	onStillStage(t, 3, func(s stage) {
		scene.Step(s.t, "placing the lease", s.db.TransferLease(s.within(patience), []byte("k"), 2))
		mute := s.node(1)
		defer s.network.block([]path{{mute.address, s.node(2).address}, {mute.address, s.node(3).address}})()
		time.Sleep(3 * time.Second)
		began := time.Now()
		_, _, err := feed.CursorAt(route.Impatient(s.within(patience)), mute.process.node.KV(), keys.UserSpan([]byte("k"), []byte("l")), 0,
			func(hlc.Timestamp) error { return nil })
		require.True(s.t, api.HasCode(err, api.Code_UNAVAILABLE), "%v", err)
		require.Less(s.t, time.Since(began), 20*time.Second, "the node kept the call")
	})
}
