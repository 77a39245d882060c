package workload

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob/blobserver"
	"github.com/tallowmere/waybill/internal/programs/dev"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// Demo returns the main job at a size that two cores manage in about a minute.
func Demo() Config {
	return Config{
		Mix: ledger.Mixes()[0], Shipments: 5000, Ranges: 24,
		Duration: 30 * time.Second, Rate: 1000, LeaseMoves: 20,
	}
}

// RunLocal is [Run] on nodes that it starts itself, which lets it kill one and cut one off. Without
// a directory for them it uses a temporary one, and removes it.
func RunLocal(ctx context.Context, nodes dev.Config, config Config) (Report, error) {
	if nodes.Dir == "" {
		dir, err := os.MkdirTemp("", "waybill-")
		if err != nil {
			return Report{}, err
		}
		defer os.RemoveAll(dir)
		nodes.Dir = dir
	}
	nodes.Partitionable = !config.Quiet
	config.Logf("starting %d nodes and a blob server in %s", nodes.Nodes, nodes.Dir)
	cluster, err := dev.Start(ctx, nodes)
	if err != nil {
		return Report{}, err
	}
	defer cluster.Close()
	return RunOn(ctx, cluster, nodes, config)
}

// RunOn is [RunLocal] on a cluster that has been started from nodes. Unless the run is quiet, that must be partitionable.
func RunOn(ctx context.Context, cluster *dev.Cluster, nodes dev.Config, config Config) (Report, error) {
	db, err := cluster.Open(ctx)
	if err != nil {
		return Report{}, err
	}
	defer db.Close()
	if config.BackupURL == "" {
		config.BackupURL = cluster.BackupURL()
	}
	if nodes.Cold {
		config.Timed = withColdTables(ctx, nodes.Dir, config.Timed)
	}
	config.Faults = len(cluster.Nodes) >= 3
	stopClients, err := startClients(nodes, cluster.Contact(), &config)
	if err != nil {
		return Report{}, err
	}
	r := &run{Config: config, db: db, cluster: cluster, open: cluster.Open}
	report, err := r.execute(ctx, r.steps)
	if crashes := stopClients(); errors.Is(err, io.EOF) {
		err = errors.Join(err, crashes) // A client that only fails says why itself.
	}
	return report, err
}

// serveBlobs runs a blob server over a temporary directory, for a cluster on this machine.
func serveBlobs(ctx context.Context, db *waybill.DB) (url string, stop func(), err error) {
	if err := requireLoopback(ctx, db); err != nil {
		return "", nil, err
	}
	dir, err := os.MkdirTemp("", "waybill-")
	if err != nil {
		return "", nil, err
	}
	server, err := blobserver.Open(dir, slog.Default())
	if err != nil {
		return "", nil, errors.Join(err, os.RemoveAll(dir))
	}
	listener, err := blobserver.Listen("127.0.0.1:0", false)
	if err != nil {
		return "", nil, errors.Join(err, server.Close(), os.RemoveAll(dir))
	}
	stopServing := background(ctx, func(ctx context.Context) {
		_ = server.Serve(ctx, listener) // the next backup reports a server that has failed
	})
	return "s3://backups?endpoint=http://" + listener.Addr().String(), func() {
		stopServing()
		server.Close()
		os.RemoveAll(dir)
	}, nil
}

func requireLoopback(ctx context.Context, db *waybill.DB) error {
	nodes, err := db.Nodes(ctx)
	if err != nil {
		return err
	}
	for _, n := range nodes {
		if host, _, _ := net.SplitHostPort(n.Address); host != "localhost" && !net.ParseIP(host).IsLoopback() {
			return api.Errorf(api.Code_INVALID, "the node at %s may be on another machine; pass a --backup-url that every node can reach, or --quiet", n.Address)
		}
	}
	return nil
}
