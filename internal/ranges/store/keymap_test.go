package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/replica"
)

func TestKeyMapFindsTheSameOnceItIsFlat(t *testing.T) {
	a, named := &keyMap{tree: &slots{}}, map[string]*replica.Replica{}
	for _, name := range []string{"bd", "df", "hj"} {
		named[name] = &replica.Replica{}
		a.tree.Set(name[:1], &slot{desc: &wire.Descriptor{End: []byte(name[1:])}, replica: named[name]})
	}
	for key, want := range map[string][2]string{
		"": {}, "a": {}, "b": {"bd", ""}, "c": {"bd", "bd"}, "d": {"df", "bd"}, "f": {"", "df"}, "g": {}, "h": {"hj", ""}, "j": {"", "hj"}, "k": {},
	} {
		a := &keyMap{tree: a.tree}
		for range 4 {
			require.Same(t, named[want[0]], a.find([]byte(key), false), key)
			require.Same(t, named[want[1]], a.find([]byte(key), true), key)
		}
		require.NotNil(t, a.flat.Load())
	}
}
