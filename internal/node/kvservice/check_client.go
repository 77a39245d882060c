package kvservice

import (
	"cmp"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/node/serving"
)

var errNodesOnly = api.Errorf(api.Code_PERMISSION_DENIED, "clients may only read and write users' keys")

// check refuses what the stream's router may not ask for. It makes a client the author of its commit, whatever that says (W1).
func (st *stream) check(req *wire.Request) error {
	if txn := req.Commit.GetTxn(); txn != nil && st.fromClient {
		txn.Author, req.Commit.IdsApart = st.author, st.caller.IDs() == auth.OwnIDs
	}
	if req.Settle != nil && st.fromClient {
		req.Settle.Author, req.Settle.IdsApart = st.author, st.caller.IDs() == auth.OwnIDs
	}
	err := st.checkRole(req)
	if err == nil {
		err = st.checkRemit(req)
	}
	return cmp.Or(auth.Report(st.conn.Context(), err), st.checkSize(req), st.checkTrusted())
}

// checkTrusted refuses a client while the node cannot tell whether its certificate is revoked (W4).
func (st *stream) checkTrusted() error {
	if !st.fromClient || st.caller.Role == auth.Node {
		return nil
	}
	return st.server.may(serving.TrustCallers)
}

func (st *stream) checkRole(req *wire.Request) error {
	switch role := st.caller.Role; {
	case role < auth.Write:
		return checkForReader(req)
	case !st.fromClient:
		return check(req)
	case role >= auth.Admin && (req.Describe != nil || req.TransferLease != nil):
		return st.server.checkHandoff(req)
	}
	return checkForClient(req)
}

// checkHandoff admits the two requests with which an administrator's client moves a lease among a range's replicas.
func (s *Server) checkHandoff(req *wire.Request) error {
	if err := check(req); err != nil {
		return err
	}
	switch transfer := req.TransferLease; {
	case !within(keys.Users, req.Key, req.End) || transfer.GetAutomatic():
		return errNodesOnly
	case transfer != nil && transfer.Store != s.node.Self && (s.takesLeases == nil || !s.takesLeases(transfer.Store)):
		return api.Errorf(api.Code_REFUSED, "node %d takes no leases now", wire.NodeOf(transfer.Store))
	}
	return nil
}

// checkForClient is check, and also refuses what only nodes may do.
func checkForClient(req *wire.Request) error {
	if err := check(req); err != nil {
		return err
	}
	if !allowedForClients(req) {
		return errNodesOnly
	}
	return nil
}

// checkForReader is checkForClient, and also refuses what could change or hold up a transaction.
func checkForReader(req *wire.Request) error {
	if req.Commit != nil || req.Settle != nil || req.Unlock != nil || req.Get.GetLockOwner() != 0 || req.Get.GetRenews() != 0 || req.Scan.GetLockOwner() != 0 {
		return auth.Caller{Role: auth.Read}.May(auth.Write, auth.NoKeys)
	}
	return checkForClient(req)
}

func allowedForClients(req *wire.Request) bool {
	anchors := span.Span{Start: keys.Txns.Start, End: keys.Users.End}
	switch {
	case req.Get != nil, req.Scan != nil, req.Refresh != nil, req.History != nil:
		return within(keys.Users, req.Key, req.End)
	case req.Unlock.GetGone():
		return within(anchors, req.Key, req.End)
	case req.Unlock != nil:
		return within(keys.Users, req.Key, req.End)
	case req.Export != nil:
		e := req.Export
		return e.ChangesOnly && !e.Introduce && e.MaxBytes <= api.MaxValueBytes && e.MaxScanned == 0 && within(keys.Users, req.Key, req.End)
	case req.Commit != nil:
		c := req.Commit
		coordinated := c.Attempt != nil || c.MinTimestamp != 0 || len(c.Parts) > 0 || len(c.Results) > 0 || c.ConditionFailed
		return !coordinated && anchors.Contains(req.Key) && onUsersKeys(c.Txn)
	case req.Settle != nil:
		return req.Settle.Attempt == nil && anchors.Contains(req.Key)
	default:
		return req.Observe != nil && within(anchors, req.Key, req.End)
	}
}

// within reports whether a span or, if its end is empty, the key at its start lies in bounds.
func within(bounds span.Span, start, end []byte) bool {
	return bounds.Contains(start) && (len(end) == 0 || bounds.Covers(span.Span{Start: start, End: end}))
}

func onUsersKeys(txn *wire.Txn) bool {
	ok := len(txn.Indexes) == 0
	for _, read := range txn.Reads {
		ok = ok && (within(keys.Users, read.Start, read.End) || !keys.RowsOf(read.Span()).Empty())
	}
	for _, condition := range txn.Conditions {
		ok = ok && keys.Users.Contains(condition.Key)
	}
	for _, key := range txn.Gets {
		ok = ok && keys.Users.Contains(key)
	}
	for _, write := range txn.Writes {
		ok = ok && keys.Users.Contains(write.Key)
	}
	return ok
}
