package chain

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/chainpb"
)

func TestBaseWithoutAWholeHashIsDamage(t *testing.T) {
	scope, f := chainpb.Spans(between("a", "z")), File{BasesPrefix, 1, Run{1, 1}}
	for _, size := range []int{1, sha256.Size, sha256.Size + 1} {
		var c Chain
		base := &chainpb.Manifest{Chain: 1, Link: 1, Start: 5, End: 5, Scope: scope, Introduced: scope, Replaces: make([]byte, size)}
		c.extend(f, map[File][]byte{f: Encode(base)})
		_, err := new(Seen).Add(Catalog{c})
		require.NoError(t, err)
		require.Equal(t, size != sha256.Size, c.Damage != nil, "%d bytes: %v", size, c.Damage)
	}
}
