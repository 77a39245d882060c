package wire

import (
	"cmp"
	"fmt"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Rows returns the keys under the index's prefix.
func (x *Index) Rows() span.Span { return span.Prefix(keys.User(x.Prefix)) }

// Entries returns the keys of the index's entries.
func (x *Index) Entries() span.Span { return span.Prefix(keys.AppendIndex(nil, x.Prefix, x.Id)) }

// Covers reports whether a key is under the index's prefix.
func (x *Index) Covers(key []byte) bool {
	return keys.IsUser(key) && len(key) > len(x.Prefix) && string(key[1:1+len(x.Prefix)]) == string(x.Prefix)
}

// IndexIDs returns the IDs of some indexes.
func IndexIDs(indexes []*Index) (ids []uint64) {
	for _, x := range indexes {
		ids = append(ids, x.Id)
	}
	return ids
}

// LacksEntries is the error for a request that did nothing, because it puts rows without their entries in these indexes.
// It may be sent again with those.
type LacksEntries []*Index

func (l LacksEntries) Error() string {
	return fmt.Sprintf("the keys under %.80q have the index %q, and this way of writing them makes no entries in it: drop the index first, and create it again afterwards",
		l[0].Prefix, l[0].Name)
}

// Unwrap returns the error as it is sent.
func (l LacksEntries) Unwrap() error { return api.Errorf(api.Code_REFUSED, "%s", l.Error()) }

// Recovers reports whether the request is a recovery's transaction: no other anchors users' keys in the cluster's own tables.
// It needs no entries, since every index is filled again afterwards.
func (r *Request) Recovers() bool {
	return keys.Systems.Contains(cmp.Or(r.Commit.GetId(), r.Prepare.GetId()).GetAnchor())
}
