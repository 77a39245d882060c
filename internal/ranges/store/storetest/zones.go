package storetest

import "github.com/tallowmere/waybill/api/wire"

// SetZone puts stores in a zone. They begin in none.
func (c *Cluster) SetZone(zone string, ids ...wire.StoreID) {
	for _, id := range ids {
		c.zones.Store(id, zone)
	}
}

func (c *Cluster) zoneOf(id wire.StoreID) (zone string, known bool) {
	stored, _ := c.zones.Load(id)
	zone, _ = stored.(string)
	return zone, true
}
