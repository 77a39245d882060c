package cli

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/client/apijson"
	"github.com/tallowmere/waybill/internal/node/server"
)

func backupServeCommand(a *app) *cobra.Command {
	f := &startFlags{level: slog.LevelInfo}
	cmd := &cobra.Command{
		Use:   "serve URL --listen A",
		Short: "Answer clients' reads from a backup, with no cluster",
		Long: `Answer gets, scans, counts, histories and read-only transactions from a backup, until interrupted.
Clients connect as they do to a node, and may read as of any time that the backup covers. The present is its latest time,
and moves on within 5 s of a new link. Writes fail with read_only. Feeds and index lookups are refused.
With --certs-dir it needs a node's certificate, and holds callers to the prefixes in theirs.`,
		Example: "  waybill backup serve s3://backups/ledger --listen 127.0.0.1:7500 --as-of 2027-03-31T23:59:59Z",
		Args:    cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.StringVar(&f.listen, "listen", "", "the address `A` for the command line and the Go, Python and Java clients")
	flags.StringVar(&f.http, "http", "", "the address `A` for the JSON API, the TypeScript client and /ready (default none)")
	// This saves the certificates and their CPU (docs/tasks/secure.md). It is off because whoever reaches the server may then read
	// the whole backup. Turn it on only in a closed network. See journal/decisions/backup-serve.md.
	flags.BoolVar(&f.insecure, "insecure", false, "listen beyond loopback without TLS or authentication")
	asOf := addTimeFlag(cmd, "as-of", "take this time for the present, and serve no later one").orLatest()
	cobra.CheckErr(cmd.MarkFlagRequired("listen"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return f.serveBackup(cmd.Context(), a, args[0], asOf.at)
	}
	return cmd
}

func (f *startFlags) serveBackup(ctx context.Context, a *app, url string, present waybill.Timestamp) error {
	if err := f.checkAddresses(); err != nil {
		return err
	}
	cfg := server.Config{Insecure: f.insecure, Logger: a.logger(f.level), Limits: server.Limits{Admission: limitHeap(0)}}
	if err := f.openListeners(a, &cfg); err != nil {
		return err
	}
	opening, cancel := a.bounded(ctx)
	defer cancel()
	s, err := server.ServeBackup(opening, cfg, url, uint64(present))
	if err != nil {
		return failure{err}
	}
	defer s.Close()
	address := cfg.Listener.Addr().String()
	result := apijson.Object{}.With("address", address).With("cluster", clusterid.Name(s.Cluster)).Time("as_of", s.Present)
	if cfg.HTTP != nil {
		result = result.With("http", cfg.HTTP.Addr().String())
	}
	if err := a.print(result, "serving the backup at %s, as of %s", address, waybill.Timestamp(s.Present)); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}
