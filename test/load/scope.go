package load

import "github.com/tallowmere/waybill"

// BackedUp returns the keys that the Load's backups cover.
func (l *Load) BackedUp() waybill.Span { return spanOf(l.keys.data()) }
