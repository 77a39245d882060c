package liveness

import "github.com/tallowmere/waybill/api/wire"

// Supporters returns the stores whose support of this one has not run out. Each was thus running within one period of support.
func (t *Table) Supporters() (stores []wire.StoreID) {
	now := t.Mono()
	for store, p := range *t.peers.Load() {
		if p.Grant().Until > now {
			stores = append(stores, store)
		}
	}
	return stores
}
