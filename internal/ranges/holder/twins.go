package holder

import (
	"bytes"
	"cmp"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

var errMayBeUsed = api.Errorf(api.Code_TOO_OLD, "this ID has been used, perhaps by this caller under a certificate with other prefixes: check the keys' history, and use a new ID")

// asker is a named caller that uses an own ID. The ID has two anchors for it: one in the space of its name, for when it has
// prefixes, and one that all callers without prefixes share. Its certificate chooses where an outcome is stored, but one that
// it has left at the other anchor counts too (W2).
type asker struct {
	name, digest []byte
	// twin is the ID at the anchor that the request does not name, and limited says that this is the shared one.
	twin    *wire.TxnID
	limited bool
}

// askerOf returns nil if the ID has only one anchor to look at.
func askerOf(id *wire.TxnID, sharedAnchor, name, digest []byte) *asker {
	if !isOwn(id) || len(name) == 0 {
		return nil
	}
	stem, twin := keys.Stem(id.Anchor), sharedAnchor
	if len(twin) == 0 {
		twin = append(bytes.Clone(stem), keys.IDSpace(name)...)
	}
	if bytes.Equal(twin, id.Anchor) || !bytes.Equal(keys.Stem(twin), stem) {
		return nil
	}
	return &asker{name, digest, &wire.TxnID{Anchor: twin}, len(sharedAnchor) > 0}
}

// deciding returns the intent that is about to decide a transaction at either of its anchors, or nil.
func (h *committer) deciding(id *wire.TxnID, a *asker) *txn.Intent {
	in := h.txns.Intents.Deciding(id)
	if in == nil && a != nil {
		return h.txns.Intents.Deciding(a.twin)
	}
	return in
}

// ofEitherAnchor prefers the outcome in the name's space, since the shared one may be another caller's.
func (o outcomes) ofEitherAnchor(id *wire.TxnID) (*command.Outcome, error) {
	a := o.asker
	named, err := o.ofOwnID(id)
	apart := !o.state.Range.Span().Contains(a.twin.Anchor) // Only a release before protocol 6 splits there.
	switch {
	case err != nil || named != nil && (a.limited || apart):
		return named, err
	case apart:
		return nil, errMayBeUsed
	}
	other, err := o.ofOwnID(a.twin)
	if err != nil || other == nil || !a.limited {
		return cmp.Or(other, named), err
	}
	return o.ifAskers(other)
}

// ifAskers returns the outcome at the shared anchor unless it is another caller's.
func (o outcomes) ifAskers(shared *command.Outcome) (*command.Outcome, error) {
	if o.brief {
		return nil, mvcc.ErrWouldWait
	}
	a := o.asker
	versions, _, err := o.core.env.Engine.History(a.twin.Anchor, hlc.Max, hlc.Max, 0, 1, o.state.Committed)
	if err != nil {
		return nil, err
	}
	// An outcome has no author if it is from before the cluster had TLS, or if a recovery has written it. Its content then tells.
	own := bytes.Equal(shared.Digest, a.digest)
	if len(versions) > 0 && len(versions[0].Author) > 0 {
		own = bytes.Equal(versions[0].Author, a.name)
	} else if len(shared.Digest) == 0 || len(a.digest) == 0 {
		return nil, errMayBeUsed
	}
	if !own {
		return nil, nil
	}
	return shared, nil
}
