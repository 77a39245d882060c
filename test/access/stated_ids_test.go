package access

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

func teamWith(ids auth.IDs) auth.Subject {
	s := team
	s.IDs = ids
	return s
}

// Bug 2107. Nothing shows whether the name has repeated the administrator's transaction before, when it had no prefixes.
func TestCertificateSaysWhoseIDsALimitedCallerHas(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	for ids, want := range map[auth.IDs]struct {
		code api.Code
		sum  string
	}{auth.OwnIDs: {sum: "2"}, auth.SharedIDs: {sum: "1"}, auth.UnstatedIDs: {api.Code_TOO_OLD, "1"}} {
		limited := c.issue(teamWith(ids))
		for path, send := range map[string]func(*waybill.Txn) error{
			"Go": func(txn *waybill.Txn) error {
				_, err := limited.db().Exec(ctx, txn)
				return err
			},
			"gRPC": func(txn *waybill.Txn) error {
				_, err := api.NewKVClient(limited.dial(0)).Txn(ctx, (*api.TxnRequest)(txn))
				return err
			},
		} {
			t.Run(string(ids)+"/"+path, func(t *testing.T) {
				c.must(c.admin.db().Exec(ctx, countUnder(t.Name())))
				for range 2 {
					if err := send(countUnder(t.Name())); want.code == 0 {
						require.NoError(t, err)
					} else {
						require.True(t, api.HasCode(err, want.code), err)
						require.ErrorContains(t, err, "--ids own")
					}
				}
				sum, err := c.admin.db().Get(ctx, []byte("own/"+t.Name()))
				require.NoError(t, err)
				require.Equal(t, want.sum, string(sum))

				other := t.Name() + " with other content"
				c.must(c.admin.db().Exec(ctx, countUnder(other).Delete([]byte("more"))))
				require.Equal(t, ids == auth.SharedIDs, api.HasCode(send(countUnder(other)), api.Code_ID_REUSED))
			})
		}
	}

	first, err := c.issue(teamWith(auth.SharedIDs)).db().Exec(ctx, countUnder("first from the limited caller").Get([]byte("own/absent")))
	require.NoError(t, err)
	for _, db := range []*waybill.DB{c.admin.db(), c.issue(teamWith(auth.SharedIDs)).db(), c.issue(team).db()} {
		repeat, err := db.Exec(ctx, countUnder("first from the limited caller").Get([]byte("own/absent")))
		require.NoError(t, err)
		require.Equal(t, first, repeat)
	}
}

// W2. The client sends another's digest with content of its own.
func TestSharedIDsGiveNoResultsOfOthersKeys(t *testing.T) {
	c, ctx := startCluster(t, 1), t.Context()
	root, secret := c.admin.db(), []byte("payroll/1")
	c.must(root.Put(ctx, secret, []byte("7")))
	c.must(root.Exec(ctx, waybill.NewTxn().Put([]byte("payroll/2"), nil).Get(secret).WithID("get")))
	c.must(root.Exec(ctx, waybill.NewTxn().Add(secret, 1).WithID("add")))
	_, err := root.Exec(ctx, waybill.NewTxn().IfAbsent(secret).Delete(secret).WithID("condition"))
	require.ErrorIs(t, err, waybill.ErrConditionFailed)

	stream := c.issue(teamWith(auth.SharedIDs)).stream(0)
	for name, want := range map[string]api.Code{"get": api.Code_ID_REUSED, "add": api.Code_ID_REUSED, "condition": api.Code_CONDITION_FAILED} {
		id, outcome := &wire.TxnID{Anchor: keys.Txn(name)}, &command.Outcome{}
		row, err := c.KV(0).Get(ctx, id.Anchor, 0)
		require.NoError(t, err)
		require.NoError(t, outcome.UnmarshalVT(row.Value))
		commit := &wire.Commit{Id: id, Digest: outcome.Digest, Txn: &wire.Txn{Writes: []*wire.Write{{Key: keys.User([]byte("own/k"))}}}}
		resp := ask(t, stream, &wire.RequestBatch{Requests: []*wire.Request{{Id: 1, Key: id.Anchor, Commit: commit}}})
		require.Equal(t, want, resp.Error.GetCode(), name)
		require.NotContains(t, resp.String(), "payroll", name)
	}
}
