package wire

import "google.golang.org/protobuf/encoding/protowire"

const silentField = 59

// SetSilent is Set for a request to a follower, with silent in place of its own.
func (d *Draft) SetSilent(req *Request, timeoutMs uint32, silent StoreID) {
	d.Set(req, timeoutMs, true) // A plain get has no room for more fields.
	d.tag = requestsTag
	d.bytes = protowire.AppendVarint(protowire.AppendTag(d.bytes, silentField, protowire.VarintType), uint64(silent))
}
