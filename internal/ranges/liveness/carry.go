package liveness

import "github.com/tallowmere/waybill/api/wire"

// Heartbeats have a connection of their own, which no load delays. So they also carry the permits that replication's does not get through.

// Carry sends another store a note about permits, or drops it.
func (t *Table) Carry(to wire.StoreID, note *wire.PermitNote) {
	t.cfg.Send(to, &wire.Heartbeat{Incarnation: t.Incarnation(), Position: t.cfg.Disk.Position(), Permit: note})
}

// OnPermit names the receiver of such notes from the stores that are admitted.
func (t *Table) OnPermit(receive func(from wire.StoreID, note *wire.PermitNote)) {
	t.onPermit.Store(&receive)
}

func (t *Table) receivePermit(from wire.StoreID, h *wire.Heartbeat) {
	if receive := t.onPermit.Load(); receive != nil && t.Admit(from, h.Incarnation, h.Position) {
		(*receive)(from, h.Permit)
	}
}
