package monitor

import (
	"math"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// timed returns done, wrapped so that the response says where the request's time went.
func (m *Meter) timed(req *wire.Request, waited time.Duration, done func(*wire.Response)) func(*wire.Response) {
	began, writes := time.Now(), len(req.Commit.GetTxn().GetWrites()) > 0
	return func(resp *wire.Response) {
		rest := microsOf(time.Since(began))
		times := &wire.Times{QueueUs: microsOf(waited), LocksUs: min(resp.QueuedUs, rest)}
		if rest -= times.LocksUs; writes && resp.Error == nil && !resp.Repeated {
			// A commit is answered just after the sync that has it, unless the followers were quicker.
			if lastSync := m.lastSync.Load(); lastSync != nil {
				times.DiskUs = min(microsOf((*lastSync)()), rest)
			}
			times.ReplicationUs = rest - times.DiskUs
		} else {
			times.ReadUs = rest
		}
		resp.Times = times
		done(resp)
	}
}

// TimeSyncs gives the meter a way to learn how long the log's latest sync took.
func (m *Meter) TimeSyncs(last func() time.Duration) { m.lastSync.Store(&last) }

func microsOf(d time.Duration) uint32 { return uint32(min(d.Microseconds(), math.MaxUint32)) }
