package system

import (
	"context"
	_ "embed"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tarantool/go-tarantool/v3"

	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// Tarantool is a system that [Config.Start] can start from the program of that name on the PATH.
//
// It is a ceiling and no equal: it waits for no replica, keeps no history, holds all data in memory, and shows
// a write before it is on disk. So [Names] leaves it out.
const Tarantool = "tarantool"

const tarantoolPorts = 30

//go:embed tarantool.lua
var tarantoolScript []byte

// tarantoolSystem is a primary and two replicas.
type tarantoolSystem struct {
	servers
	store tarantoolStore
}

func (c Config) startTarantool(ctx context.Context) (_ System, err error) {
	t := &tarantoolSystem{}
	if t.dir, err = os.MkdirTemp("", "bench-tarantool-"); err != nil {
		return nil, err
	}
	if err := t.start(ctx, c); err != nil {
		t.Close()
		return nil, fmt.Errorf("start tarantool from the PATH: %w", err)
	}
	return t, nil
}

func (t *tarantoolSystem) start(ctx context.Context, c Config) error {
	script, primary := filepath.Join(t.dir, "instance.lua"), c.address(tarantoolPorts)
	if err := os.WriteFile(script, tarantoolScript, 0o600); err != nil {
		return err
	}
	for i := range replicas {
		name := fmt.Sprint("instance", i)
		data := filepath.Join(t.dir, name)
		if err := os.Mkdir(data, 0o700); err != nil {
			return err
		}
		command := []string{Tarantool, script, data, c.address(tarantoolPorts + i)}
		if i > 0 {
			command = append(command, primary)
		}
		if err := t.launch(name, c.CPUs, command...); err != nil {
			return err
		}
		if err := t.await(ctx, func(ctx context.Context) error { return t.checkReplicas(ctx, primary, i) }); err != nil {
			return err
		}
	}
	return nil
}

func (t *tarantoolSystem) checkReplicas(ctx context.Context, primary string, want int) (err error) {
	if t.store.conn == nil {
		t.store.conn, err = tarantool.Connect(ctx, tarantool.NetDialer{Address: primary, User: "guest"}, tarantool.Opts{SkipSchema: true})
		if err != nil {
			return err
		}
	}
	var got []int
	if err := t.store.conn.Do(tarantool.NewCallRequest("following").Context(ctx)).GetTyped(&got); err != nil {
		return err
	}
	if got[0] != want {
		return fmt.Errorf("%d replicas of %d are following", got[0], want)
	}
	return nil
}

func (t *tarantoolSystem) Store() ledger.Store { return t.store }

func (t *tarantoolSystem) Load(ctx context.Context, l *ledger.Ledger) error {
	_, err := l.Load(ctx)
	return err
}

func (t *tarantoolSystem) Close() {
	if t.store.conn != nil {
		_ = t.store.conn.Close() // The servers end next.
	}
	t.stop(0)
}
