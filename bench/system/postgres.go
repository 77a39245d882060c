package system

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// postgresSettings keep all data in memory and checkpoints out of the runs. A commit waits for the
// primary's disk and for that of one standby, as one in Waybill waits for two disks of three.
var postgresSettings = []string{
	"listen_addresses=127.0.0.1", "unix_socket_directories=", "max_connections=200",
	"synchronous_standby_names=ANY 1 (*)", "synchronous_commit=on", "hot_standby=off",
	"shared_buffers=4GB", "effective_cache_size=16GB", "maintenance_work_mem=1GB", "wal_buffers=64MB",
	"min_wal_size=2GB", "max_wal_size=32GB", "wal_keep_size=4GB", "checkpoint_timeout=1h",
	"random_page_cost=1.1", "jit=off", "plan_cache_mode=force_generic_plan", "track_activities=off",
	"update_process_title=off", "max_pred_locks_per_transaction=1024", "log_min_messages=fatal",
}

// nobody is the user and group that the servers run as if this program is root, which they refuse.
const nobody = 65534

// Postgres is a primary and two standbys.
type Postgres struct {
	servers
	config Config
	store  *postgresStore
	// proxy stands before the primary if there is a delay.
	proxy net.Listener
}

// StartPostgres starts an empty cluster. If pipelined, reads that wait together share packets.
func (c Config) StartPostgres(ctx context.Context, pipelined bool) (p *Postgres, err error) {
	p = &Postgres{config: c}
	if p.dir, err = os.MkdirTemp("", "bench-postgres-"); err != nil {
		return nil, err
	}
	if err = p.start(ctx); err == nil {
		p.store, err = openPostgresStore(ctx, p.URL(), pipelined)
	}
	if err != nil {
		p.Close()
		return nil, fmt.Errorf("start PostgreSQL from %q (see --postgres): %w", c.Postgres, err)
	}
	return p, nil
}

func (p *Postgres) start(ctx context.Context) (err error) {
	if p.config.Delay > 0 {
		if p.proxy, err = startDelayingProxy(p.config.address(replicas), p.config.address(0), p.config.Delay); err != nil {
			return err
		}
	}
	if os.Geteuid() == 0 {
		if err := os.Chown(p.dir, nobody, nobody); err != nil {
			return err
		}
	}
	for i := range replicas {
		name := fmt.Sprint("server", i)
		data := filepath.Join(p.dir, name)
		create := []string{"pg_basebackup", "--dbname", p.URL(), "--write-recovery-conf", "--checkpoint=fast"}
		if i == 0 {
			create = []string{"initdb", "--username=bench", "--auth=trust", "--locale=C", "--no-data-checksums"}
		}
		if err := p.Run(ctx, create[0], append(create[1:], "--no-sync", "--pgdata", data)...); err != nil {
			return err
		}
		command := p.command("postgres", "-D", data, "-p", strconv.Itoa(p.config.Port+i))
		for _, setting := range postgresSettings {
			command = append(command, "-c", setting)
		}
		if err := p.launch(name, p.config.CPUs, command...); err != nil {
			return err
		}
		if err := p.await(ctx, func(ctx context.Context) error { return p.checkStandbys(ctx, i) }); err != nil {
			return err
		}
	}
	return nil
}

func (p *Postgres) checkStandbys(ctx context.Context, want int) error {
	got, err := p.Query(ctx, "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'")
	if err == nil && got != strconv.Itoa(want) {
		return fmt.Errorf("%s standbys of %d are streaming", got, want)
	}
	return err
}

func (p *Postgres) command(program string, args ...string) (command []string) {
	if os.Geteuid() == 0 {
		id := strconv.Itoa(nobody)
		command = []string{"setpriv", "--reuid", id, "--regid", id, "--clear-groups", "--pdeathsig", "keep"}
	}
	return append(append(command, filepath.Join(p.config.Postgres, program)), args...)
}

// Run runs one of PostgreSQL's programs to its end, in the cluster's directory.
func (p *Postgres) Run(ctx context.Context, program string, args ...string) error {
	command := p.command(program, args...)
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Dir = p.dir
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, output)
	}
	return nil
}

// URL names the primary.
func (p *Postgres) URL() string {
	address := p.config.address(0)
	if p.proxy != nil {
		address = p.proxy.Addr().String()
	}
	return "postgres://bench@" + address + "/postgres?sslmode=disable"
}

// Query runs a statement on a new connection, and returns its first cell if it has one.
func (p *Postgres) Query(ctx context.Context, sql string) (string, error) {
	conn, err := pgconn.Connect(ctx, p.URL())
	if err != nil {
		return "", err
	}
	result := conn.ExecParams(ctx, sql, nil, nil, nil, nil).Read()
	if err := errors.Join(result.Err, conn.Close(ctx)); err != nil || len(result.Rows) == 0 {
		return "", err
	}
	return string(result.Rows[0][0]), nil
}

// Store implements [System].
func (p *Postgres) Store() ledger.Store { return p.store }

// Load implements [System].
func (p *Postgres) Load(ctx context.Context, l *ledger.Ledger) error {
	if _, err := l.Load(ctx); err != nil {
		return err
	}
	_, err := p.Query(ctx, "VACUUM (FREEZE, ANALYZE) kv")
	return err
}

// Close implements [System].
func (p *Postgres) Close() {
	if p.store != nil {
		p.store.close()
	}
	// SIGQUIT skips the last checkpoint and, unlike SIGKILL, still frees the shared memory.
	for _, server := range p.processes {
		if server.Crashed() == nil {
			_ = syscall.Kill(server.PID(), syscall.SIGQUIT) // stop deals with one that stays
		}
	}
	p.stop(10 * time.Second)
	if p.proxy != nil {
		p.proxy.Close()
	}
}
