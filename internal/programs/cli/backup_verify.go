package cli

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

// askClusterWithin bounds what verify spends on a cluster, which may be the very thing that was lost.
const askClusterWithin = 2 * time.Second

func backupVerifyCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify URL",
		Short: "Read a backup back and check all of it",
		Long: `Read every manifest and block of a backup, and check them. If any is damaged or missing, name it and exit with 1.

A chain that has lost all files of its last links looks like a shorter one. To rule that out, give --expect
the "head" that "backup create" or "backup list" printed. Otherwise, if --endpoints or WAYBILL_ENDPOINTS names a
cluster, that is asked for the last link that it published. A head also proves all that reads up to its
link's end use, whenever that was added. Where an earlier release began a chain, the result says what is unproven.`,
		Example: "  waybill backup verify s3://backups/ledger",
		Args:    cobra.ExactArgs(1),
	}
	expect := cmd.Flags().StringArray("expect", nil, "fail unless the backup has the link with this `HEAD`")
	cmd.RunE = a.archive(func(ctx context.Context, archive *waybill.Archive, _ []string) error {
		o := waybill.VerifyOptions{Expect: *expect}
		if len(o.Expect) == 0 {
			o.Expect = a.publishedHead(ctx, cmd.Flags().Arg(0))
		}
		var total uint64
		for _, l := range archive.Links() {
			total += l.Bytes
		}
		bar := a.progress("verifying", "bytes")
		o.Watch = func(read uint64) { bar.set(int64(read), int64(max(total, read))) }
		v, err := archive.VerifyWith(ctx, o)
		bar.finish()
		if err != nil {
			return err
		}
		unproven := strings.Fields(v.Unproven)
		return a.print(apijson.Object{}.With("links", v.Links).With("versions", v.Versions).With("bytes", v.Bytes).
			Time("end", uint64(v.End)).With("head", v.Head).With("expected", len(o.Expect) > 0).With("unproven", unproven),
			"intact: %d links, %d versions, %d bytes, up to %s\nhead: %s%s%s", v.Links, v.Versions, v.Bytes, showTime(v.End), v.Head,
			either(len(o.Expect) > 0, "", "\nwhether later links were lost is not known: give --expect HEAD, or --endpoints at which its cluster answers"),
			either(len(unproven) == 0, "", fmt.Sprintf("\nunproven: the head cannot prove %d manifests of chains that are not signed; --json names them", len(unproven))))
	})
	return cmd
}

// publishedHead returns the head that a cluster has for a URL, if the user has named one and it answers.
func (a *app) publishedHead(ctx context.Context, url string) (heads []string) {
	if a.endpointList == "" && os.Getenv("WAYBILL_ENDPOINTS") == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, askClusterWithin)
	defer cancel()
	// The result says whether there was a head to go by.
	_ = a.connected(ctx, nil, func(ctx context.Context, db *waybill.DB, _ []string) error {
		head, err := db.BackupHead(ctx, url)
		if head != "" {
			heads = []string{head}
		}
		return err
	})
	return heads
}
