package cli

import (
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill/api"
)

// readers are the commands that change nothing. Any other is taken to change something.
var readers = []string{
	"get", "scan", "count", "history", "wait", "changes", "fingerprint", "now", "version", "txn status",
	"status", "node list", "range list", "settings get", "replicas list", "job list", "job show", "job wait", "recover survey", "standby status", "cert revoked",
	"events", "top", "caller list", "debug bundle", "backup events",
	"backup list", "backup windows", "backup verify", "backup schedule list", "backup imports", "purge schedule list", "index list", "index check",
	"backup get", "backup scan", "backup history", "backup changes", "backup diff", "backup fingerprint", "backup serve",
}

func commandName(cmd *cobra.Command) string {
	return strings.TrimPrefix(cmd.CommandPath(), cmd.Root().Name()+" ")
}

func isReader(cmd *cobra.Command) bool { return slices.Contains(readers, commandName(cmd)) }

// mayChange reports whether a command, with the flags that it was given, is more than a read or a preview.
func mayChange(cmd *cobra.Command) bool {
	dryRun, _ := cmd.Flags().GetBool("dry-run")
	yes, err := cmd.Flags().GetBool("yes")
	return !isReader(cmd) && !dryRun && (yes || err != nil)
}

// resultWriter is standard output, whose errors can be told from a command's own.
type resultWriter struct{ io.Writer }

type unprinted struct{ error }

func (e unprinted) Unwrap() error { return e.error }

func (w resultWriter) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	if err != nil {
		err = unprinted{err}
	}
	return n, err
}

// afterPrinting keeps a change whose result could not be printed from exit code 1, which says that nothing was applied.
func afterPrinting(cmd *cobra.Command, err error) error {
	if errors.As(err, new(unprinted)) && mayChange(cmd) {
		return api.Errorf(api.Code_OUTCOME_UNKNOWN, "the command may have taken effect, but its result could not be printed: %v", err)
	}
	return err
}

// unknownIfUnanswered is for an order that may take effect although no answer comes.
func unknownIfUnanswered(err error) error {
	if api.HasCode(err, api.Code_UNAVAILABLE) {
		return api.Errorf(api.Code_OUTCOME_UNKNOWN, "this may or may not have taken effect (the wait ended with: %v)", err)
	}
	return err
}
