package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

const (
	exitDone = iota
	exitFailed
	exitUsage
	exitNotMet
	exitUnknown
)

// print writes one result: object under --json or --csv, and otherwise the formatted line.
func (a *app) print(object any, format string, args ...any) error {
	if a.json {
		return apijson.Write(a.stdout, object)
	}
	if a.csv {
		return writeCSV(a.stdout, []any{object})
	}
	_, err := fmt.Fprintf(a.stdout, format+"\n", args...)
	return err
}

// logf writes a notice to standard error.
func (a *app) logf(format string, args ...any) {
	if a.json {
		_ = apijson.Write(a.stderr, map[string]string{"message": fmt.Sprintf(format, args...)})
		return
	}
	fmt.Fprintf(a.stderr, format+"\n", args...)
}

// logger returns a server's log, which goes to standard error.
func (a *app) logger(level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level, ReplaceAttr: func(_ []string, attr slog.Attr) slog.Attr {
		// Pebble's errors would otherwise be printed with their stacks.
		if err, ok := attr.Value.Any().(error); ok {
			attr.Value = slog.StringValue(err.Error())
		}
		return attr
	}}
	if a.json {
		return slog.New(slog.NewJSONHandler(newLogQueue(a.stderr, `{"level":"WARN","msg":"log lines were dropped","lines":%d}`), options))
	}
	return slog.New(slog.NewTextHandler(newLogQueue(a.stderr, `level=WARN msg="log lines were dropped" lines=%d`), options))
}

// usageError is a command line that makes no sense.
type usageError struct{ error }

// usagef returns an error that exits with the code for wrong usage.
func usagef(format string, args ...any) error {
	return usageError{api.Errorf(api.Code_INVALID, format, args...)}
}

func (e usageError) Unwrap() error { return e.error }

// failure gives an error of any code the exit status of a plain failure.
type failure struct{ error }

func (e failure) Unwrap() error { return e.error }

func exitCode(err error) int {
	switch {
	case errors.As(err, new(usageError)):
		return exitUsage
	case errors.As(err, new(failure)):
		return exitFailed
	}
	switch api.AsError(err).Code {
	case api.Code_NOT_FOUND, api.Code_CONDITION_FAILED:
		return exitNotMet
	case api.Code_OUTCOME_UNKNOWN, api.Code_TOO_OLD:
		return exitUnknown
	default:
		return exitFailed
	}
}

// fail reports err on standard error and returns its exit code.
func (a *app) fail(cmd *cobra.Command, err error) int {
	code := exitCode(err)
	if a.json {
		_ = apijson.Write(a.stderr, apijson.Error(err))
		return code
	}
	e := api.AsError(err)
	if e.Code == api.Code_INTERNAL || code == exitUsage {
		fmt.Fprintf(a.stderr, "waybill: %s\n", e.Message)
	} else {
		fmt.Fprintf(a.stderr, "waybill: %s: %s\n", e.Code.Name(), e.Message)
	}
	for _, w := range e.Windows {
		fmt.Fprintf(a.stderr, "  covered: %s to %s\n", showTime(waybill.Timestamp(w.Start)), showTime(waybill.Timestamp(w.End)))
	}
	if code == exitUsage {
		fmt.Fprintf(a.stderr, "Run '%s --help' for usage.\n", cmd.CommandPath())
	}
	return code
}

// showTime gives a timestamp for people to read, in a form that they can also pass back.
func showTime(t waybill.Timestamp) string {
	return fmt.Sprintf("%s (%s)", t, hlc.Format(uint64(t)))
}

func asksForJSON(args []string) bool {
	if end := slices.Index(args, "--"); end >= 0 {
		args = args[:end]
	}
	return slices.Contains(args, "--json") || slices.Contains(args, "--json=true")
}
