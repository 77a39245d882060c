package auth

import (
	"path/filepath"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/protocol"
)

// movedUnit is a second organisational unit, in a certificate whose name may have gained or lost its prefixes, and so have moved to
// another space of IDs. A node before protocol 6 would apply its repeats again. Such a node finds no role beside a second unit.
const movedUnit = "protocol-6"

var errMovedTooSoon = api.Errorf(api.Code_REFUSED,
	"this certificate's name may have gained or lost its prefixes, so its own transaction IDs need protocol version 6: finish the upgrade first")

// mayMoveIDs goes by the name's certificate that the new one replaces in a directory. If there is none, prefixes count as the name's first.
func (s Subject) mayMoveIDs(dir string) bool {
	if s.Role != Write && s.Role != Admin {
		return false
	}
	limited := len(s.Prefixes)+len(s.ReadPrefixes) > 0
	last, err := HolderOf(filepath.Join(dir, ClientName+".crt"))
	if err != nil || last.Name != s.Name {
		return limited
	}
	return last.moved || limited != (last.Remit != nil)
}

// CheckOwnIDs fails if a node of the cluster could miss an outcome that the caller's name has.
func (c Caller) CheckOwnIDs(clusterHas func(protocol.Feature) bool) error {
	if c.moved && !clusterHas(protocol.TwinAnchors) {
		return errMovedTooSoon
	}
	return nil
}
