package cli

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/clusterid"
)

const (
	defaultEndpoint       = "127.0.0.1:7400"
	defaultRequestTimeout = 30 * time.Second
)

// app is what all commands share during one run.
type app struct {
	stdin  io.Reader
	stdout resultWriter
	stderr io.Writer

	endpointList string
	cluster      string
	certsDir     string
	timeout      time.Duration // zero if --timeout was not given
	json, csv    bool

	running bool // the command line parsed, and the command has begun
	reads   bool // it changes nothing
}

type (
	runFunc     = func(cmd *cobra.Command, args []string) error
	clusterFunc = func(ctx context.Context, db *waybill.DB, args []string) error
)

func (a *app) addGlobalFlags(root *cobra.Command) {
	flags := root.PersistentFlags()
	flags.StringVar(&a.endpointList, "endpoints", "",
		"nodes to connect to, as `HOST:PORT,...` (default $WAYBILL_ENDPOINTS, or "+defaultEndpoint+")")
	flags.StringVar(&a.cluster, "cluster", os.Getenv("WAYBILL_CLUSTER"), "use no cluster but the one with this `ID` (default $WAYBILL_CLUSTER)")
	flags.Var((*positiveDuration)(&a.timeout), "timeout", "how long to wait (default 30s for a request, none for a job)")
	flags.StringVar(&a.certsDir, "certs-dir", os.Getenv("WAYBILL_CERTS_DIR"), "turn on TLS, with the certificates in directory `D` (default $WAYBILL_CERTS_DIR)")
	flags.BoolVar(&a.json, "json", false, "print JSON: one object, or one object a line")
	flags.BoolVar(&a.csv, "csv", false, "print the result as CSV that is safe to open in a spreadsheet")
	root.MarkFlagsMutuallyExclusive("json", "csv")
}

// request makes the RunE of a command that asks the cluster something, within 30 s by default.
func (a *app) request(run clusterFunc) runFunc {
	return func(cmd *cobra.Command, args []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), a.requestTimeout())
		defer cancel()
		return a.connected(ctx, args, run)
	}
}

// job makes the RunE of a command that waits for long work, by default without limit.
func (a *app) job(run clusterFunc) runFunc {
	return a.local(func(ctx context.Context, args []string) error { return a.connected(ctx, args, run) })
}

// changing wraps a command whose order may take effect although no answer comes. Exit code 1 would deny that.
func changing(run clusterFunc) clusterFunc {
	return func(ctx context.Context, db *waybill.DB, args []string) error {
		return unknownIfUnanswered(run(ctx, db, args))
	}
}

// local makes the RunE of a command that needs no connection. Only --timeout limits it.
func (a *app) local(run func(ctx context.Context, args []string) error) runFunc {
	return func(cmd *cobra.Command, args []string) error {
		ctx, cancel := a.bounded(cmd.Context())
		defer cancel()
		return run(ctx, args)
	}
}

// bounded applies --timeout, if it was given.
func (a *app) bounded(ctx context.Context) (context.Context, context.CancelFunc) {
	if a.timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, a.timeout)
}

func (a *app) requestTimeout() time.Duration {
	if a.timeout == 0 {
		return defaultRequestTimeout
	}
	return a.timeout
}

func (a *app) connected(ctx context.Context, args []string, run clusterFunc) error {
	db, err := a.open(ctx)
	if err != nil {
		return err
	}
	defer db.Close()
	if err = run(ctx, db, args); err == nil && a.reads && db.FencedAt() != 0 {
		a.logf("this cluster is fenced: its standby took over as of %s, and has the later writes", showTime(db.FencedAt()))
	}
	return err
}

// open connects to the cluster. The caller closes the result.
func (a *app) open(ctx context.Context) (*waybill.DB, error) {
	endpoints, err := a.endpoints()
	if err != nil {
		return nil, err
	}
	options, err := a.clientOptions()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, a.requestTimeout())
	defer cancel()
	if isTerminal(a.stderr) {
		notice := time.AfterFunc(2*time.Second, func() {
			a.logf("waiting for a node at %s; name others with --endpoints, or start some with 'waybill dev'", strings.Join(endpoints, ","))
		})
		defer notice.Stop()
	}
	db, err := waybill.Open(ctx, endpoints, options...)
	if err != nil && a.certsDir == "" && strings.Contains(err.Error(), "server preface") {
		err = fmt.Errorf("%w; if the cluster has TLS, pass --certs-dir", err)
	}
	return db, err
}

func (a *app) clientOptions() ([]waybill.Option, error) {
	if _, err := a.expectedCluster(); err != nil {
		return nil, err
	}
	options := []waybill.Option{waybill.WithPageTimeout(a.requestTimeout()), waybill.WithCluster(a.cluster)}
	if a.certsDir == "" {
		return options, nil
	}
	config, err := waybill.LoadCerts(a.certsDir)
	return append(options, waybill.WithTLS(config)), err
}

// expectedCluster returns zero if any will do.
func (a *app) expectedCluster() (uint64, error) {
	id, err := clusterid.Parse(a.cluster)
	if err != nil {
		return 0, usagef("--cluster: %v", err)
	}
	return id, nil
}

// endpoints returns the addresses from the flag, else the environment, else the default.
func (a *app) endpoints() ([]string, error) {
	list := a.endpointList
	if list == "" {
		list = os.Getenv("WAYBILL_ENDPOINTS")
	}
	if list == "" {
		list = defaultEndpoint
	}
	var endpoints []string
	for endpoint := range strings.SplitSeq(list, ",") {
		endpoint = strings.TrimSpace(endpoint)
		if !isHostPort(endpoint) {
			return nil, usagef("the endpoint %q is not HOST:PORT", endpoint)
		}
		endpoints = append(endpoints, endpoint)
	}
	return endpoints, nil
}

func isHostPort(address string) bool {
	_, port, err := net.SplitHostPort(address)
	return err == nil && port != "" && !strings.Contains(address, "/")
}
