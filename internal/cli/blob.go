package cli

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill/internal/blob/blobserver"
)

func blobCommands(a *app) []*cobra.Command {
	group := &cobra.Command{Use: "blob", Short: "Run a blob server for backups"}
	group.AddCommand(blobServeCommand(a))
	return []*cobra.Command{group}
}

func blobServeCommand(a *app) *cobra.Command {
	var dir, address string
	var insecure bool
	cmd := &cobra.Command{
		Use:   "serve --dir D --listen HOST:PORT",
		Short: "Serve a directory through the S3 calls that backups need",
		Long: `Serve a directory through the S3 calls that backups need.

The object BUCKET/PATH is the file D/BUCKET/PATH. Writes are synced before they are acknowledged.
The server checks no credentials.`,
		Example: `  waybill blob serve --dir ./blobs --listen 127.0.0.1:7490
  waybill backup create 's3://backups/ledger?endpoint=http://127.0.0.1:7490'`,
		Args: cobra.NoArgs,
		RunE: a.local(func(ctx context.Context, _ []string) error {
			if dir == "" {
				return usagef("--dir is required")
			}
			listener, err := blobserver.Listen(address, insecure)
			if err != nil {
				return err
			}
			defer listener.Close()
			server, err := blobserver.Open(dir, slog.New(slog.NewTextHandler(a.stderr, nil)))
			if err != nil {
				return err
			}
			defer server.Close()
			endpoint := "http://" + listener.Addr().String()
			if err := a.print(map[string]string{"dir": dir, "endpoint": endpoint}, "serving %s at %s", dir, endpoint); err != nil {
				return err
			}
			return server.Serve(ctx, listener)
		}),
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the `directory` that holds the buckets")
	cmd.Flags().StringVar(&address, "listen", "127.0.0.1:7490", "the `HOST:PORT` to listen on")
	cmd.Flags().BoolVar(&insecure, "insecure", false, "listen beyond loopback, with no TLS and no authentication")
	return cmd
}
