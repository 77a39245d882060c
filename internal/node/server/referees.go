package server

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

// readClocksEvery leaves a reading time to arrive before the last is a liveness.Period old.
const readClocksEvery = time.Second

// redialEvery is how often a store calls any of its silent referees at most, since all members may be such.
const redialEvery = 5 * time.Millisecond

// clockServer tells the time to stores that share no range with this one.
type clockServer struct {
	wire.UnimplementedClocksServer
	inc *incarnation
}

func (s clockServer) Read(_ context.Context, req *wire.ReadClockRequest) (*wire.ClockReading, error) {
	if own := s.inc.identity; req.Cluster != own.Cluster || req.Store != own.Store {
		return nil, api.Errorf(api.Code_REFUSED, "this is not the store whose clock was asked for")
	}
	return s.inc.liveness.ReadClock(), nil
}

// chooseReferees offers liveness every member that can tell the time. A record that its node never wrote has no process behind it.
func (inc *incarnation) chooseReferees() []wire.StoreID {
	var members []wire.StoreID
	for _, m := range inc.members.Members() {
		if m.Version != 0 {
			members = append(members, m.Store)
		}
	}
	return inc.liveness.ChooseReferees(members)
}

// keepReadingClocks follows each referee for as long as it is one (T3).
func (inc *incarnation) keepReadingClocks(ctx context.Context) {
	var readers sync.WaitGroup
	defer readers.Wait()
	var count atomic.Int64
	stops := map[wire.StoreID]context.CancelFunc{}
	for running := true; running; running = pace.Sleep(ctx, pace.Coarse(readClocksEvery)) {
		referees := inc.chooseReferees()
		count.Store(int64(len(referees)))
		for store, stop := range stops {
			if !slices.Contains(referees, store) {
				stop()
				delete(stops, store)
			}
		}
		for _, store := range referees {
			if stops[store] == nil {
				ctx, stop := context.WithCancel(ctx)
				stops[store] = stop
				readers.Go(func() { inc.followClock(ctx, store, &count) })
			}
		}
	}
}

// followClock calls a silent referee more often while ranges may be waiting for its word.
func (inc *incarnation) followClock(ctx context.Context, store wire.StoreID, referees *atomic.Int64) {
	for {
		inc.readClock(ctx, store)
		pause := liveness.Tick
		if inc.db.Router().Node().Clock.Agreed() {
			pause = pace.Coarse(readClocksEvery)
		}
		if !pace.Sleep(ctx, max(pause, time.Duration(referees.Load())*redialEvery)) {
			return
		}
	}
}

// readClock passes a referee's readings on until a call fails. Silence is all that liveness needs to know of that.
func (inc *incarnation) readClock(ctx context.Context, store wire.StoreID) {
	address, known := inc.members.Address(store)
	if !known {
		return
	}
	conn, err := inc.cfg.dial(address)
	if err != nil {
		return
	}
	defer conn.Close()
	client, req := wire.NewClocksClient(conn), &wire.ReadClockRequest{Cluster: inc.identity.Cluster, Store: store}
	for running := true; running; running = pace.Sleep(ctx, pace.Coarse(readClocksEvery)) {
		call, cancel := context.WithTimeout(ctx, 2*liveness.Period)
		sent := inc.liveness.Mono()
		reading, err := client.Read(call, req)
		cancel()
		if err != nil {
			return
		}
		inc.liveness.HearReferee(store, sent, reading)
	}
}
