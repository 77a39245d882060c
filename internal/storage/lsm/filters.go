package lsm

import (
	"slices"

	"github.com/tallowmere/waybill/internal/storage/lsm/buffer"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// MayHold reports false only if the view has no entry of key. It reads filters, and no block.
func (v View) MayHold(key []byte) bool {
	hash := entry.Hash(key)
	if v.state.active.MayHold(hash) || slices.ContainsFunc(v.state.frozen, func(b *buffer.Buffer) bool { return b.MayHold(hash) }) {
		return true
	}
	for i := range v.state.used {
		if s := v.state.used[i].holding(key); s != nil && !v.passes(i) {
			if may, err := s.file.MayHold(hash, v.Brief); may || err != nil {
				return true
			}
		}
	}
	return false
}
