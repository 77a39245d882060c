package holder

import (
	"bytes"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

var (
	errMayBeUsed = api.Errorf(api.Code_TOO_OLD, "this ID has been used, perhaps by this caller under a certificate with other prefixes: check the keys' history, and use a new ID")
	errLookAlike = api.Errorf(api.Code_TOO_OLD, "another name has sent the same transaction under this ID, and the certificate does not say whether this is a repeat of it: "+
		"renew it with 'waybill cert create --ids shared' if so, and with '--ids own' if not")
)

// asker is a named caller that uses an own ID. The ID has two anchors for it: one in the space of its name, for when it has
// prefixes, and one that all callers without prefixes share. Its certificate chooses where an outcome is stored, but one that
// it has left or been given at the other anchor counts too (W2).
type asker struct {
	name, digest []byte
	// twin is the ID at the anchor that the request does not name, and limited says that this is the shared one.
	// It is nil for a limited client from before protocol 6, which does not send that.
	twin    *wire.TxnID
	limited bool
	// apart says that its certificate states IDs of its own. Any other may have repeated another name's ID before it had prefixes, and left no trace.
	apart bool
	// owed is a reference that must be stored at the twin before the asker gets the outcome that was found for it.
	owed *command.Outcome
}

// askerOf returns nil if the ID has only one anchor to look at.
func askerOf(id *wire.TxnID, sharedAnchor, name, digest []byte, apart bool) *asker {
	if !isOwn(id) || len(name) == 0 {
		return nil
	}
	stem, twin := keys.Stem(id.Anchor), sharedAnchor
	if len(twin) == 0 {
		twin = append(bytes.Clone(stem), keys.IDSpace(name)...)
	}
	if bytes.Equal(twin, id.Anchor) {
		return &asker{name: name, digest: digest, apart: apart}
	}
	if !bytes.Equal(keys.Stem(twin), stem) {
		return nil
	}
	return &asker{name: name, digest: digest, twin: &wire.TxnID{Anchor: twin}, limited: len(sharedAnchor) > 0, apart: apart}
}

// deciding returns the intent that is about to decide a transaction at either of its anchors, or nil.
func (h *committer) deciding(id *wire.TxnID, a *asker) *txn.Intent {
	in := h.txns.Intents.Deciding(id)
	if in == nil && a != nil && a.twin != nil {
		return h.txns.Intents.Deciding(a.twin)
	}
	return in
}

// ofEitherAnchor prefers the outcome in the name's space, since the shared one may be another caller's.
func (o outcomes) ofEitherAnchor(id *wire.TxnID) (*command.Outcome, error) {
	a := o.asker
	named, err := o.ofOwnID(id)
	if a.twin == nil {
		if named != nil || err != nil {
			return named, err
		}
		return o.byAuthor(keys.Stem(id.Anchor))
	}
	split := !o.state.Range.Span().Contains(a.twin.Anchor) // Only a release before protocol 6 splits there.
	switch {
	case err != nil || named != nil && (a.limited && !named.Refers || split):
		return named, err
	case split:
		return nil, errMayBeUsed
	}
	other, err := o.ofOwnID(a.twin)
	if err != nil {
		return nil, err
	}
	if a.limited {
		return o.choose(named, other, a.twin.Anchor)
	}
	return o.choose(other, named, id.Anchor)
}

// choose returns the asker's outcome, given the rows at its two anchors.
func (o outcomes) choose(private, shared *command.Outcome, sharedAnchor []byte) (*command.Outcome, error) {
	a := o.asker
	switch {
	case private != nil && !private.Refers:
		return private, nil
	case shared == nil || private != nil && private.Timestamp == shared.Timestamp:
		return shared, nil
	}
	author, err := o.authorAt(sharedAnchor)
	if err != nil {
		return nil, err
	}
	if a.limited {
		return a.ifOwn(shared, author)
	}
	if len(author) > 0 && !bytes.Equal(author, a.name) && (len(a.digest) == 0 || bytes.Equal(a.digest, shared.Digest)) {
		a.owed = &command.Outcome{Timestamp: shared.Timestamp, Refusal: errMayBeUsed, Refers: true}
	}
	return shared, nil
}

// refer stores the reference that the asker is owed, if any, and has its call begin again. Without that, another
// name's outcome would stop counting for it once it had prefixes.
func (h *committer) refer(a *asker, now hlc.Timestamp) verdict {
	if a == nil || a.owed == nil || h.standby != nil {
		return verdict{}
	}
	cmd := &command.Command{Timestamp: h.highWater.Next(now), Author: a.name, Writes: []*command.Version{{Key: a.twin.Anchor, Value: command.Encode(a.owed)}}}
	in := &txn.Intent{Timestamp: cmd.Timestamp, Writes: cmd.Writes, Decides: a.twin}
	gone := in.Gone()
	h.txns.Intents.Add(in)
	h.propose(&proposal{command: cmd, intent: in})
	return await(gone)
}

// ifOwn returns an outcome unless it is another caller's. One has no author if it is from before the cluster had TLS, or if a
// recovery has written it. Its content then tells.
func (a *asker) ifOwn(outcome *command.Outcome, author []byte) (*command.Outcome, error) {
	own := bytes.Equal(outcome.Digest, a.digest)
	if len(author) > 0 {
		own = bytes.Equal(author, a.name)
	} else if len(outcome.Digest) == 0 || len(a.digest) == 0 {
		return nil, errMayBeUsed
	}
	switch {
	case own:
		return outcome, nil
	case !a.apart && len(a.digest) > 0 && bytes.Equal(outcome.Digest, a.digest):
		return nil, errLookAlike
	}
	return nil, nil
}

// byAuthor searches all of an ID's anchors for an outcome that the asker has stored.
func (o outcomes) byAuthor(stem []byte) (*command.Outcome, error) {
	bounds := o.state.Range.Span()
	for rest := span.Prefix(stem); rest.Start != nil; {
		page, err := o.core.env.Engine.Scan(rest, mvcc.ScanOptions{At: hlc.Max, KeysOnly: true, Outcomes: o.state.Committed, Brief: o.brief})
		if err != nil {
			return nil, err
		}
		for _, row := range page.Rows {
			if !bounds.Contains(row.Key) {
				continue
			}
			author, err := o.authorAt(row.Key)
			if err != nil {
				return nil, err
			}
			if len(author) > 0 && !bytes.Equal(author, o.asker.name) && bytes.HasSuffix(row.Key, keys.IDSpace(author)) {
				continue
			}
			outcome, err := o.ofOwnID(&wire.TxnID{Anchor: row.Key})
			if outcome != nil && err == nil {
				outcome, err = o.asker.ifOwn(outcome, author)
			}
			if outcome != nil || err != nil {
				return outcome, err
			}
		}
		rest.Start = page.Resume
	}
	return nil, nil
}

func (o outcomes) authorAt(anchor []byte) ([]byte, error) {
	if o.brief {
		return nil, mvcc.ErrWouldWait
	}
	versions, _, err := o.core.env.Engine.History(anchor, hlc.Max, hlc.Max, 0, 1, o.state.Committed)
	if len(versions) == 0 {
		return nil, err
	}
	return versions[0].Author, nil
}
