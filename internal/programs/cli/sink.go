package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/client/apijson"
	"github.com/tallowmere/waybill/sink"
)

func sinkCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run --to URL",
		Short: "Send a span's changes to Kafka or a webhook, until interrupted",
		Long: `Send every version of a span to Kafka exactly once, or to a webhook at least once, and print the lag now and then.
The same command goes on where it stopped. --since, --cursor and --initial-scan count only for its first start.

A Kafka URL is kafka://HOST:PORT,.../TOPIC, with the options tls=true and sasl=plain|scram-sha-256|scram-sha-512.
Secrets come from WAYBILL_KAFKA_USER, WAYBILL_KAFKA_PASSWORD and WAYBILL_WEBHOOK_SECRET, or from the
files that those names with _FILE added give.`,
		Example: `  waybill sink run --prefix shipment/ --to kafka://broker:9092/shipments --initial-scan
  waybill sink run --prefix shipment/ --to https://billing.example/hook --part 1/4`,
		Args: cobra.NoArgs,
	}
	var o sink.Options
	var keys spanFlags
	var to, authority, cert, key string
	flags := cmd.Flags()
	keys.addStart(cmd)
	flags.StringVar(&keys.to, "to-key", "", "only keys before `K`")
	flags.StringVar(&to, "to", "", "the receiver's `URL`")
	since, feed := addTimeFlag(cmd, "since", "start after this time, by default that of the first run"), addFeedFlags(cmd)
	flags.BoolVar(&o.InitialScan, "initial-scan", false, "begin with the rows as they are at the start")
	flags.StringVar(&o.Name, "name", "", "keep the position under `NAME` (default: a hash of the span, the part and the receiver)")
	flags.StringVar(&o.StateFile, "state", "", "keep a webhook's position in `FILE` (default ~/.local/state/waybill/NAME.json)")
	flags.StringVar(&o.Confirm, "confirm", "", "overrule the refusal to start that gave this `CODE`")
	flags.StringVar(&authority, "receiver-ca", "", "trust the receiver's certificate if the authority in the PEM `FILE` signed it")
	flags.StringVar(&cert, "receiver-cert", "", "show the receiver the certificate in the PEM `FILE`")
	flags.StringVar(&key, "receiver-key", "", "the PEM `FILE` with that certificate's key")
	flags.Var((*positiveDuration)(&o.WatchEvery), "report-every", "how often to print the lag (default 10s)")
	_ = cmd.MarkFlagRequired("to")
	cmd.MarkFlagsMutuallyExclusive("initial-scan", "cursor")
	cmd.MarkFlagsRequiredTogether("receiver-cert", "receiver-key")
	cmd.PreRunE = func(*cobra.Command, []string) (err error) {
		if !strings.Contains(to, "://") {
			return usagef("--to is the receiver's URL here; the span ends at --to-key")
		}
		o.TLS, err = receiverTLS(authority, cert, key)
		return cmp.Or(err, keys.check(), readSecret("WAYBILL_WEBHOOK_SECRET", &o.Secret), readSecret("WAYBILL_KAFKA_USER", &o.User), readSecret("WAYBILL_KAFKA_PASSWORD", &o.Password))
	}
	cmd.RunE = a.local(func(ctx context.Context, _ []string) error {
		o.Since, o.Relative, o.Cursor, o.Unproven, o.Part = since.at, since.relative(), feed.Cursor, feed.Unproven, feed.Part
		o.Watch = a.printSinkStatus
		o.Started = func(place string, resumed bool) {
			if a.json {
				_ = apijson.Write(a.stderr, apijson.Object{}.With("position", place).With("resumed", resumed))
			} else {
				a.logf("%s %s", either(resumed, "going on from the position at", "this is a new sink, whose position will be at"), place)
			}
		}
		o.Adopted = func(name string) {
			if a.json {
				_ = apijson.Write(a.stderr, apijson.Object{}.With("adopted_by", name))
			} else {
				a.logf("that position is from an earlier release, and names no sink; it now belongs to %s", name)
			}
		}
		var db *waybill.DB
		connect := func(ctx context.Context) (_ *waybill.DB, err error) {
			db, err = a.open(ctx)
			return db, err
		}
		err := sink.RunConnecting(ctx, connect, keys.span(), to, o)
		if db != nil {
			db.Close()
		}
		if ctx.Err() == nil {
			return err
		}
		return nil // An interrupt, or --timeout, is how a sink ends.
	})
	group := &cobra.Command{Use: "sink", Short: "Send changes to Kafka or a webhook"}
	group.AddCommand(cmd)
	return group
}

// printSinkStatus ignores a failure to print, which is no reason to stop delivering.
func (a *app) printSinkStatus(s sink.Status) {
	lag := s.Lag.Round(time.Millisecond)
	object := apijson.Object{}.With("versions", s.Versions).With("resolved", s.Resolved).With("lag_s", lag.Seconds()).With("scanning", s.Scanning)
	more := either(s.Scanning, ", scanning", "")
	if s.Problem != nil {
		object = object.With("problem", s.Problem.Error())
		more += either(errors.Is(s.Problem, waybill.ErrReadOnly), "; ", "; trying again after: ") + s.Problem.Error()
	}
	_ = a.print(object, "%d versions sent, %s behind%s", s.Versions, lag, more)
}

// readSecret takes an environment variable, or the file that the same name with _FILE gives.
func readSecret(name string, into *string) error {
	file := os.Getenv(name + "_FILE")
	if *into = os.Getenv(name); file == "" {
		return nil
	}
	if *into != "" {
		return usagef("set %s or %[1]s_FILE, not both", name)
	}
	content, err := os.ReadFile(file)
	*into = strings.TrimRight(strings.TrimPrefix(string(content), "\ufeff"), "\r\n")
	return err
}

// receiverTLS returns nil if no file is named.
func receiverTLS(authority, cert, key string) (*tls.Config, error) {
	if authority+cert == "" {
		return nil, nil
	}
	config := &tls.Config{}
	if authority != "" {
		pem, err := os.ReadFile(authority)
		if err != nil {
			return nil, err
		}
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(pem) {
			return nil, usagef("%s has no certificate in PEM", authority)
		}
	}
	if cert == "" {
		return config, nil
	}
	// The files are read for each connection, so that they can be replaced while the sink runs.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		pair, err := tls.LoadX509KeyPair(cert, key)
		return &pair, err
	}
	_, err := config.GetClientCertificate(nil)
	return config, err
}
