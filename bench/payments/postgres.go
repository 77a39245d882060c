package payments

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tallowmere/waybill/bench/system"
)

// Further callers queue for a connection, since a larger pool is slower. Deadlocks are looked for almost at once.
const poolSettings = "&pool_max_conns=16&pool_min_conns=16&deadlock_timeout=2ms"

const deadlockDetected = "40P01"

// postgres runs at read committed with row locks, and sends statements together wherever no answer is needed between them.
type postgres struct {
	servers *system.Postgres
	pool    *pgxpool.Pool
}

func startPostgres(ctx context.Context, config system.Config) (store, error) {
	servers, err := config.StartPostgres(ctx, false)
	if err != nil {
		return nil, err
	}
	pool, err := pgxpool.New(ctx, servers.URL()+poolSettings)
	if err != nil {
		servers.Close()
		return nil, err
	}
	p := postgres{servers, pool}
	if _, err := pool.Exec(ctx, fmt.Sprintf(`
		CREATE TABLE account (k int PRIMARY KEY, n bigint) WITH (fillfactor=50);
		CREATE TABLE header (k int PRIMARY KEY, n bigint) WITH (fillfactor=50);
		CREATE TABLE total (k int PRIMARY KEY, n bigint);
		CREATE TABLE entry (id bigint PRIMARY KEY, accounts int[], changes int[]);
		CREATE TABLE event (k int, id bigint, totals int[], PRIMARY KEY (k, id));
		INSERT INTO account SELECT generate_series(0, %d), 0;
		INSERT INTO header SELECT generate_series(0, %d), 0;
		INSERT INTO total SELECT generate_series(0, %d), 0;
		ANALYZE account, header`, accounts-1, headers-1, totals-1)); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p postgres) close() {
	p.pool.Close()
	p.servers.Close()
}

func (postgres) disturb(context.Context) error {
	return errors.New("PostgreSQL has no failover here: use --faults with --systems waybill")
}

// trip is the statements of one round trip.
type trip struct{ pgx.Batch }

func (t *trip) then(sql string, args ...any) *trip {
	t.Queue(sql, args...)
	return t
}

func (t *trip) locking(table string, k int, into *int) *trip {
	t.Queue("SELECT n FROM "+table+" WHERE k=$1 FOR UPDATE", k).QueryRow(func(r pgx.Row) error { return r.Scan(into) })
	return t
}

func (t *trip) send(ctx context.Context, c *pgxpool.Conn) error {
	return c.SendBatch(ctx, &t.Batch).Close()
}

// transact runs again after a deadlock. A caller's deadline bounds only its wait for a connection, since to end a statement
// would cost that connection.
func (p postgres) transact(ctx context.Context, run func(context.Context, *pgxpool.Conn) error) (runs int, err error) {
	err = p.pool.AcquireFunc(ctx, func(c *pgxpool.Conn) error {
		for ctx := context.WithoutCancel(ctx); ; {
			runs++
			err := run(ctx, c)
			if failure, ok := errors.AsType[*pgconn.PgError](err); !ok || failure.Code != deadlockDetected {
				return err
			}
			if _, err := c.Exec(ctx, "ROLLBACK"); err != nil {
				return err
			}
		}
	})
	return runs, err
}

func (p postgres) transfer(ctx context.Context, _ string, _ int, t transfer) (int, error) {
	return p.transact(ctx, func(ctx context.Context, c *pgxpool.Conn) error {
		balances, changes := map[int]*int{}, make([]int, len(t.accounts))
		order := t.accounts
		if len(order) > 2 { // These would often deadlock. With two accounts, sorting gains nothing.
			order = slices.Sorted(slices.Values(order))
		}
		next := new(trip).then("BEGIN")
		for _, account := range order {
			balances[account] = new(int)
			if err := next.locking("account", account, balances[account]).send(ctx, c); err != nil {
				return err
			}
			next = new(trip)
		}
		time.Sleep(t.think)
		for leg, account := range t.accounts {
			changes[leg] = t.change(leg)
			next.then("UPDATE account SET n=$2 WHERE k=$1", account, *balances[account]+changes[leg])
		}
		return next.then("INSERT INTO entry VALUES ($1, $2, $3)", t.id, t.accounts, changes).then("COMMIT").send(ctx, c)
	})
}

func (p postgres) post(ctx context.Context, _ string, _ int, post post) (int, error) {
	return p.transact(ctx, func(ctx context.Context, c *pgxpool.Conn) error {
		var n int
		if err := new(trip).then("BEGIN").locking("header", post.header, &n).send(ctx, c); err != nil {
			return err
		}
		writes := new(trip).then("UPDATE header SET n=$2 WHERE k=$1", post.header, n+1).
			then("INSERT INTO event VALUES ($1, $2, $3)", post.header, post.id, post.totals)
		// These come last and in order, so that their locks are held only for the commit, and never in a circle.
		for _, total := range slices.Sorted(slices.Values(post.totals)) {
			writes.then("UPDATE total SET n=n+1 WHERE k=$1", total)
		}
		return writes.then("COMMIT").send(ctx, c)
	})
}

func (p postgres) audit(ctx context.Context) (wrong, rows int, err error) {
	err = p.pool.QueryRow(ctx, `
		WITH owed (t, k, n) AS (
			SELECT 0, k, n FROM account UNION ALL SELECT 0, unnest(accounts), -unnest(changes) FROM entry
			UNION ALL SELECT 1, k, n FROM header UNION ALL SELECT 1, k, -1 FROM event
			UNION ALL SELECT 2, k, n FROM total UNION ALL SELECT 2, unnest(totals), -1 FROM event)
		SELECT (SELECT count(*) FROM (SELECT FROM owed GROUP BY t, k HAVING sum(n) <> 0) wrong),
			(SELECT count(*) FROM entry) + (SELECT count(*) FROM event)`).Scan(&wrong, &rows)
	return wrong, rows, err
}
