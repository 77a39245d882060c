package cli

import (
	"context"
	"log/slog"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill/internal/backups/blob/blobserver"
	"github.com/tallowmere/waybill/internal/network/auth"
)

func blobCommands(a *app) []*cobra.Command {
	group := &cobra.Command{Use: "blob", Short: "Run a blob server for backups"}
	group.AddCommand(blobServeCommand(a))
	return []*cobra.Command{group}
}

// blobFlags describes a blob server.
type blobFlags struct {
	dir, listen string
	insecure    bool
}

func blobServeCommand(a *app) *cobra.Command {
	f := &blobFlags{}
	cmd := &cobra.Command{
		Use:   "serve --dir D --listen HOST:PORT",
		Short: "Serve a directory through the S3 calls that backups need",
		Long: `Serve a directory through the S3 calls that backups need, until interrupted.

The object BUCKET/PATH is the file D/BUCKET/PATH. Writes are synced before they are acknowledged.
With --certs-dir it serves https: nodes and administrators may change objects, and other roles only read.`,
		Example: `  waybill blob serve --dir ./blobs --listen 127.0.0.1:7490
  waybill blob serve --dir /srv/backups --listen 10.0.0.9:7490 --certs-dir ./vault`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd.Context(), a) },
	}
	cmd.Flags().StringVar(&f.dir, "dir", "", "the `directory` that holds the buckets")
	cmd.Flags().StringVar(&f.listen, "listen", "127.0.0.1:7490", "the `HOST:PORT` to listen on")
	// This saves the certificates, and a cost that was measured only with the nodes' (docs/tasks/secure.md). It is off because whoever
	// reaches the server may then read or delete every backup. Turn it on only in a closed network. See journal/decisions/blob-server.md.
	cmd.Flags().BoolVar(&f.insecure, "insecure", false, "listen beyond loopback without TLS or authentication")
	return cmd
}

func (f *blobFlags) run(ctx context.Context, a *app) error {
	if f.dir == "" {
		return usagef("--dir is required")
	}
	listener, err := blobserver.Listen(f.listen, f.insecure || a.certsDir != "")
	if err != nil {
		return err
	}
	defer listener.Close()
	endpoint := "http://" + listener.Addr().String()
	if a.certsDir != "" {
		certs, err := auth.Load(a.certsDir, auth.BlobName)
		if err != nil {
			return err
		}
		// No bucket's name starts with a dot.
		if err := certs.RememberRevoked(ctx, filepath.Join(f.dir, ".certs"), a.logger(slog.LevelInfo)); err != nil {
			return err
		}
		listener, endpoint = certs.Listen(listener), "https://"+listener.Addr().String()
	}
	server, err := blobserver.Open(f.dir, a.logger(slog.LevelInfo))
	if err != nil {
		return err
	}
	defer server.Close()
	server.Address = f.listen
	if err := a.print(map[string]string{"dir": f.dir, "endpoint": endpoint}, "serving %s at %s", f.dir, endpoint); err != nil {
		return err
	}
	return server.Serve(ctx, listener)
}
