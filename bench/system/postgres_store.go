package system

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

const (
	// Reads have connections of their own, so that they never queue behind commits.
	writeConnections     = 64
	readConnections      = 36
	pipelinedConnections = 12
	pipelineDepth        = 128

	// The fill factor leaves room to update a row within its page, which spares the index.
	createSQL = "CREATE TABLE kv (k bytea PRIMARY KEY, v bytea NOT NULL) WITH (fillfactor = 85)"
	getSQL    = "SELECT v FROM kv WHERE k = $1"
	lockSQL   = getSQL + " FOR UPDATE"
	lastSQL   = "SELECT k, v FROM kv WHERE k >= $1 AND k < $2 ORDER BY k DESC LIMIT $3"
	scanSQL   = "SELECT k, v FROM kv WHERE k >= $1 AND k < $2 ORDER BY k"
	updateSQL = "UPDATE kv SET v = $2 WHERE k = $1"
	upsertSQL = "INSERT INTO kv VALUES ($1, $2) ON CONFLICT (k) DO UPDATE SET v = excluded.v"
	deleteSQL = "DELETE FROM kv WHERE k = $1"
)

// postgresStore uses prepared statements and binary values. Transactions are serializable and take
// two round trips. A point read is one statement at read committed, which sees every earlier commit.
type postgresStore struct {
	pool    *pgxpool.Pool
	reads   chan *pointRead
	readers sync.WaitGroup
}

type pointRead struct {
	key, value []byte
	done       chan error
}

func openPostgresStore(ctx context.Context, url string, pipelined bool) (*postgresStore, error) {
	pool, err := pgxpool.New(ctx, fmt.Sprintf("%s&pool_min_conns=%d&pool_max_conns=%[2]d", url, writeConnections))
	if err != nil {
		return nil, err
	}
	s := &postgresStore{pool: pool, reads: make(chan *pointRead, pipelinedConnections*pipelineDepth)}
	connections, depth := readConnections, 1
	if pipelined {
		connections, depth = pipelinedConnections, pipelineDepth
	}
	_, err = pool.Exec(ctx, createSQL)
	for i := 0; i < connections && err == nil; i++ {
		err = s.addReader(ctx, url, depth)
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *postgresStore) close() {
	close(s.reads)
	s.readers.Wait()
	s.pool.Close()
}

// addReader opens a connection that sends up to depth waiting reads at a time.
func (s *postgresStore) addReader(ctx context.Context, url string, depth int) error {
	conn, err := pgconn.Connect(ctx, url)
	if err != nil {
		return err
	}
	statement, err := conn.Prepare(ctx, "get", getSQL, nil)
	if err != nil {
		return errors.Join(err, conn.Close(ctx))
	}
	s.readers.Go(func() {
		defer conn.Close(context.Background())
		var reads []*pointRead
		for first := range s.reads {
			reads = s.gather(append(reads[:0], first), depth)
			err := readAll(conn, statement, reads)
			for _, r := range reads {
				r.done <- err
			}
		}
	})
	return nil
}

func (s *postgresStore) gather(reads []*pointRead, depth int) []*pointRead {
	for len(reads) < depth {
		select {
		case r, open := <-s.reads:
			if !open {
				return reads
			}
			reads = append(reads, r)
		default:
			return reads
		}
	}
	return reads
}

func readAll(conn *pgconn.PgConn, statement *pgconn.StatementDescription, reads []*pointRead) error {
	binary := []int16{pgx.BinaryFormatCode}
	var batch pgconn.Batch
	for _, r := range reads {
		batch.ExecStatement(statement, [][]byte{r.key}, binary, binary)
	}
	results := conn.ExecBatch(context.Background(), &batch)
	for i := 0; results.NextResult(); i++ {
		for rows := results.ResultReader(); rows.NextRow(); {
			reads[i].value = bytes.Clone(rows.Values()[0])
		}
	}
	return results.Close()
}

func (s *postgresStore) Get(_ context.Context, key []byte) (ledger.Row, error) {
	r := &pointRead{key: key, done: make(chan error, 1)}
	s.reads <- r
	err := <-r.done
	return ledger.Row{Value: r.value}, err
}

func (s *postgresStore) Load(ctx context.Context, rows []ledger.Row) error {
	_, err := s.pool.CopyFrom(ctx, pgx.Identifier{"kv"}, []string{"k", "v"},
		pgx.CopyFromSlice(len(rows), func(i int) ([]any, error) { return []any{rows[i].Key, rows[i].Value}, nil }))
	return err
}

func (s *postgresStore) Last(ctx context.Context, prefix []byte, n int, rows []ledger.Row) ([]ledger.Row, error) {
	err := s.query(ctx, func(row ledger.Row) { rows = append(rows, row) }, lastSQL, prefix, prefixEnd(prefix), n)
	return rows, err
}

// prefixEnd suits the ledger's prefixes, which end in a slash.
func prefixEnd(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	end[len(end)-1]++
	return end
}

func (s *postgresStore) Scan(ctx context.Context, from, to []byte, visit func(ledger.Row)) error {
	return s.query(ctx, visit, scanSQL, from, to)
}

func (s *postgresStore) query(ctx context.Context, visit func(ledger.Row), sql string, args ...any) error {
	rows, _ := s.pool.Query(ctx, sql, args...) // the rows carry the error
	var row ledger.Row
	_, err := pgx.ForEachRow(rows, []any{&row.Key, &row.Value}, func() error {
		visit(row)
		return nil
	})
	return err
}

func (s *postgresStore) Update(ctx context.Context, body func(ledger.Txn) error) (uint64, error) {
	conn, err := s.pool.Acquire(ctx)
	if err != nil {
		return 0, err
	}
	defer conn.Release()
	for ctx.Err() == nil {
		// An attempt is never interrupted, so only a broken server leaves an outcome unknown.
		t := &postgresTxn{ctx: context.WithoutCancel(ctx), conn: conn.Conn()}
		if err := t.attempt(body); !isConflict(err) {
			return 0, err
		}
	}
	return 0, ctx.Err()
}

func isConflict(err error) bool {
	const serializationFailure, deadlock = "40001", "40P01"
	e, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (e.Code == serializationFailure || e.Code == deadlock)
}

// postgresTxn sends its BEGIN with its first read, and its writes with its COMMIT.
type postgresTxn struct {
	ctx    context.Context
	conn   *pgx.Conn
	unsent *pgx.Batch
	locked []byte // the last key that was read and found
}

func (t *postgresTxn) attempt(body func(ledger.Txn) error) error {
	t.unsent = &pgx.Batch{}
	t.unsent.Queue("BEGIN ISOLATION LEVEL SERIALIZABLE")
	err := body(t)
	if err == nil {
		t.unsent.Queue("COMMIT")
		if err = t.send(); err != nil && t.conn.IsClosed() {
			return &ledger.Unknown{Settle: cannotSettle(err)}
		}
	}
	if t.conn.PgConn().TxStatus() != 'I' {
		_, _ = t.conn.Exec(t.ctx, "ROLLBACK") // the pool drops a connection on which this fails
	}
	return err
}

// cannotSettle ends a run in which a peer lost a commit's answer. No fault is aimed at the peers.
func cannotSettle(cause error) func(context.Context) (bool, uint64, error) {
	return func(context.Context) (bool, uint64, error) { return false, 0, cause }
}

func (t *postgresTxn) send() error {
	batch := t.unsent
	t.unsent = &pgx.Batch{}
	return t.conn.SendBatch(t.ctx, batch).Close()
}

func (t *postgresTxn) GetForUpdate(key []byte) (value []byte, err error) {
	t.unsent.Queue(lockSQL, key).Query(func(rows pgx.Rows) error {
		if !rows.Next() {
			return rows.Err()
		}
		t.locked = key
		return rows.Scan(&value)
	})
	err = t.send()
	return value, err
}

func (t *postgresTxn) Put(key, value []byte) error {
	if bytes.Equal(key, t.locked) {
		t.unsent.Queue(updateSQL, key, value)
	} else {
		t.unsent.Queue(upsertSQL, key, value)
	}
	return nil
}

func (t *postgresTxn) Delete(key []byte) error {
	t.locked = nil
	t.unsent.Queue(deleteSQL, key)
	return nil
}
