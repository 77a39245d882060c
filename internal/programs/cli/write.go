package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/input"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

func writeCommands(a *app) []*cobra.Command {
	return []*cobra.Command{putCommand(a), deleteCommand(a), txnCommand(a), revertCommand(a)}
}

func addIDFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("id", "", "your own `ID` for this write: a repeat returns the first outcome, and 'txn status' finds it")
}

// newTxn has the caller's own ID, if there is one.
func newTxn(id string) *waybill.Txn {
	if id == "" {
		return waybill.NewTxn()
	}
	return waybill.NewTxn().WithID(id)
}

func putCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "put KEY VALUE",
		Short: "Write one key",
		Long:  "Set a key's value, and print the commit's timestamp.",
		Example: `  waybill put shipment/1 packed
  waybill put shipment/1 loaded --id load-1
  waybill put label/1 --value-file label.png
  waybill put -- balance -40`,
	}
	id := addIDFlag(cmd)
	file := cmd.Flags().String("value-file", "", "take the value from `FILE`, or from standard input if that is -")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if *file != "" {
			return cobra.ExactArgs(1)(cmd, args)
		}
		return cobra.ExactArgs(2)(cmd, args)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		value := []byte(args[len(args)-1])
		if *file != "" {
			if value, err = a.readValue(cmd.Context(), *file); err != nil {
				return err
			}
		}
		return a.writeOne(cmd, newTxn(*id).Put([]byte(args[0]), value))
	}
	return cmd
}

func (a *app) readValue(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := a.bounded(ctx)
	defer cancel()
	var in io.ReadCloser
	if name == "-" {
		in = input.From(ctx, a.stdin)
	} else {
		in = input.Open(ctx, name)
	}
	defer in.Close()
	value, err := io.ReadAll(io.LimitReader(in, api.MaxValueBytes+1))
	if err != nil {
		return nil, api.Errorf(api.Code_INVALID, "the value cannot be read: %v", err)
	}
	if len(value) > api.MaxValueBytes {
		return nil, api.Errorf(api.Code_INVALID, "the value is over the limit of %d bytes (1 MiB)", api.MaxValueBytes)
	}
	return value, nil
}

func deleteCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "delete KEY",
		Short:   "Delete one key",
		Long:    "Delete a key, whether or not it exists, and print the commit's timestamp. Its history stays.",
		Example: "  waybill delete shipment/1",
		Args:    cobra.ExactArgs(1),
	}
	id := addIDFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return a.writeOne(cmd, newTxn(*id).Delete([]byte(args[0])))
	}
	return cmd
}

func (a *app) writeOne(cmd *cobra.Command, txn *waybill.Txn) error {
	return a.exec(cmd, txn, func(result waybill.Result) error { return a.printTimestamp(result.Timestamp) })
}

// exec commits a transaction whose input has been read in full, and shows its result.
func (a *app) exec(cmd *cobra.Command, txn *waybill.Txn, show func(waybill.Result) error) error {
	return a.request(func(ctx context.Context, db *waybill.DB, _ []string) error {
		result, err := db.Exec(ctx, txn)
		if err != nil {
			return err
		}
		return show(result)
	})(cmd, nil)
}

func txnCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "txn",
		Short: "Commit a one-shot transaction from standard input",
		Long: `Read one JSON object from standard input, and commit it as one transaction.

  "if":   conditions, each {"key","value"} or {"key","absent":true}
  "then": writes, each {"put":{"key","value"}}, {"delete":{"key"}} or {"add":{"key","delta"}}
  "get":  keys to return as they were just before the writes, each {"key"}

Bytes that are not UTF-8 go in "key_base64" or "value_base64".
If a condition is not met, nothing is applied and the exit code is 3.`,
		Example: `  echo '{"if":[{"key":"shipment/1","value":"packed"}],
         "then":[{"put":{"key":"shipment/1","value":"loaded"}},{"add":{"key":"loads","delta":1}}]}' | waybill txn`,
		Args: cobra.NoArgs,
	}
	id := addIDFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		req, err := a.readTxn(cmd.Context())
		switch {
		case err != nil:
			return err
		case req.Id == "":
			req.Id = *id
		case *id != "" && req.Id != *id:
			return usagef("--id %q differs from the transaction's \"id\" %q", *id, req.Id)
		}
		return a.exec(cmd, (*waybill.Txn)(req), a.printResult)
	}
	cmd.AddCommand(txnStatusCommand(a))
	return cmd
}

func (a *app) readTxn(ctx context.Context) (*api.TxnRequest, error) {
	ctx, cancel := a.bounded(ctx)
	defer cancel()
	// JSON shows its own end, so that of a pipe need not be doubted.
	in := input.From(ctx, bufio.NewReader(a.stdin))
	defer in.Close()
	return apijson.ReadTxn(in)
}

func (a *app) printResult(result waybill.Result) error {
	resp := &api.TxnResponse{Id: result.ID, Timestamp: uint64(result.Timestamp)}
	text := fmt.Sprintf("committed %s at %s", result.ID, result.Timestamp)
	list := func(label string, rows []waybill.Row) (found []*api.KeyValue) {
		for _, row := range rows {
			found = append(found, &api.KeyValue{Key: row.Key, Value: row.Value, Timestamp: uint64(row.Timestamp), Absent: row.Deleted})
			if row.Deleted {
				text += "\nabsent\t" + showBytes(row.Key)
			} else {
				text += "\n" + label + "\t" + showBytes(row.Key) + "\t" + showBytes(row.Value)
			}
		}
		return found
	}
	resp.Gets, resp.Counters = list("get", result.Gets), list("counter", result.Counters)
	return a.print(apijson.TxnResult(resp), "%s", text)
}

func txnStatusCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "status ID",
		Short: "Tell what became of a transaction",
		Long: `Print a transaction's state: committed, aborted, not_committed or unknown.

Only an ID of your own can be not_committed, and it may then still commit. It is unknown instead if the
cluster lacks some of the last day's outcomes, as after a partial restore.

If Waybill made the ID, asking aborts a transaction that has not committed, so that the answer is final.
If its outcome has expired or was lost, the command fails with too_old.`,
		Example: "  waybill txn status load-1",
		Args:    cobra.ExactArgs(1),
		RunE: a.request(func(ctx context.Context, db *waybill.DB, args []string) error {
			outcome, err := db.TxnStatus(ctx, args[0])
			if err != nil {
				return err
			}
			if outcome.State == waybill.TxnCommitted {
				return a.print(outcome, "committed at %s", showTime(outcome.Timestamp))
			}
			if outcome.KnownSince != 0 {
				return a.print(outcome, "%s: it has not committed since %s, and earlier outcomes are not known", outcome.State, showTime(outcome.KnownSince))
			}
			return a.print(outcome, "%s", outcome.State)
		}),
	}
}
