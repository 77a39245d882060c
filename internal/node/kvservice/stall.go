package kvservice

import (
	"time"

	"github.com/tallowmere/waybill/internal/network/rpc"
)

// stallTime is how long a write to a client may take before its stream counts as stalled.
const stallTime = time.Second

// newStalled returns the lobby of a node's stalled streams. Each may keep a frame and more, however full the budget is.
func newStalled(budgetBytes int64) *rpc.Lobby {
	const fewest = 64
	return rpc.NewLobby(max(int(budgetBytes/(2*frameBytes)), fewest))
}

// stall keeps a stream in that lobby for as long as a write is late.
type stall struct {
	timer   *time.Timer
	entered chan func()
}

func (s *stall) begin(stalled *rpc.Lobby, conn *rpc.Stream) {
	if s.timer != nil {
		s.timer.Reset(stallTime)
		return
	}
	s.entered = make(chan func(), 1)
	s.timer = time.AfterFunc(stallTime, func() { s.entered <- stalled.Enter(1, conn.Close) })
}

func (s *stall) end() {
	if !s.timer.Stop() {
		leave := <-s.entered
		leave()
	}
}
