package system

import (
	"context"
	"errors"
	"math/rand/v2"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// etcdStore spreads requests over its clients. Reads are linearizable, transactions compare the
// revisions that they read, and revisions serve as timestamps.
type etcdStore []*clientv3.Client

func (s etcdStore) client() *clientv3.Client { return s[rand.IntN(len(s))] }

func etcdRow(kv *mvccpb.KeyValue) ledger.Row {
	return ledger.Row{Key: kv.Key, Value: kv.Value, Timestamp: uint64(kv.ModRevision)}
}

func (s etcdStore) Load(ctx context.Context, rows []ledger.Row) error {
	puts := make([]clientv3.Op, len(rows))
	for i, row := range rows {
		puts[i] = clientv3.OpPut(string(row.Key), string(row.Value))
	}
	_, err := s.client().Txn(ctx).Then(puts...).Commit()
	return err
}

func (s etcdStore) read(ctx context.Context, key []byte, visit func(ledger.Row), options ...clientv3.OpOption) error {
	reply, err := s.client().Get(ctx, string(key), options...)
	if err != nil {
		return err
	}
	for _, kv := range reply.Kvs {
		visit(etcdRow(kv))
	}
	return nil
}

func (s etcdStore) Get(ctx context.Context, key []byte) (found ledger.Row, err error) {
	err = s.read(ctx, key, func(row ledger.Row) { found = row })
	return found, err
}

func (s etcdStore) Last(ctx context.Context, prefix []byte, n int, rows []ledger.Row) ([]ledger.Row, error) {
	err := s.read(ctx, prefix, func(row ledger.Row) { rows = append(rows, row) },
		clientv3.WithPrefix(), clientv3.WithSort(clientv3.SortByKey, clientv3.SortDescend), clientv3.WithLimit(int64(n)))
	return rows, err
}

func (s etcdStore) Scan(ctx context.Context, from, to []byte, visit func(ledger.Row)) error {
	return s.read(ctx, from, visit, clientv3.WithRange(string(to)))
}

func (s etcdStore) Update(ctx context.Context, body func(ledger.Txn) error) (uint64, error) {
	for {
		t := &etcdTxn{ctx: ctx, store: s}
		if err := body(t); err != nil {
			return 0, err
		}
		// A commit is never interrupted, so only a broken member leaves an outcome unknown.
		reply, err := s.client().Txn(context.WithoutCancel(ctx)).If(t.unchanged...).Then(t.writes...).Commit()
		switch {
		case errors.Is(err, rpctypes.ErrTooManyRequests):
			return 0, err
		case err != nil:
			return 0, &ledger.Unknown{Settle: cannotSettle(err)}
		case reply.Succeeded:
			return uint64(reply.Header.Revision), nil
		}
	}
}

type etcdTxn struct {
	ctx       context.Context
	store     etcdStore
	unchanged []clientv3.Cmp
	writes    []clientv3.Op
}

func (t *etcdTxn) GetForUpdate(key []byte) ([]byte, error) {
	row, err := t.store.Get(t.ctx, key)
	t.unchanged = append(t.unchanged, clientv3.Compare(clientv3.ModRevision(string(key)), "=", int64(row.Timestamp)))
	return row.Value, err
}

func (t *etcdTxn) Put(key, value []byte) error {
	t.writes = append(t.writes, clientv3.OpPut(string(key), string(value)))
	return nil
}

func (t *etcdTxn) Delete(key []byte) error {
	t.writes = append(t.writes, clientv3.OpDelete(string(key)))
	return nil
}
