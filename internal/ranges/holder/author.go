package holder

import "github.com/tallowmere/waybill/internal/base/protocol"

// author returns what the log may say of a request's author.
func (h *core) author(name []byte) []byte {
	if len(name) == 0 || !h.has(protocol.Authors) {
		return nil
	}
	return name
}
