// Package cli is the waybill command. Each file adds commands to a topic below, and
// they share one [app]: global flags, the connection, output and exit codes.
//
// A command's RunE is made by app.request, app.job or app.local. It writes results with app.print,
// notices with app.logf, and fails by returning an error, whose code picks the exit status.
package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill/api"
)

// topic is a heading in the help, and the commands under it.
type topic struct {
	title    string
	commands []func(*app) []*cobra.Command
}

func topics() []topic {
	of := func(title string, commands ...func(*app) []*cobra.Command) topic { return topic{title, commands} }
	return []topic{
		of("Trying it out", devCommands, workloadCommands),
		of("Reading and writing", writeCommands, readCommands),
		of("Imports and backups", importCommands, backupCommands, jobCommands, blobCommands),
		of("Running a cluster", startCommands, clusterCommands, rangeCommands, diagnosisCommands, certCommands, callerCommands, recoverCommands, kubernetesCommands),
	}
}

// Main runs the process's command line and returns its exit code. The first SIGINT or SIGTERM
// cancels the command's context, and a second one ends the process.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
}

// Run runs one command line, without the program's name, and returns its exit code.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	a := &app{stdin: stdin, stdout: resultWriter{stdout}, stderr: stderr}
	root := rootCommand(a)
	// Cobra keeps completions for the life of the process, so they are added only when a shell asks.
	if len(args) > 0 && strings.HasPrefix(args[0], cobra.ShellCompRequestCmd) {
		addCompletions(root)
	}
	cmd, err := execute(ctx, root, args)
	if err == nil {
		return exitDone
	}
	if !a.running {
		// Parsing may have stopped before it reached --json.
		a.json = a.json || asksForJSON(args)
		if strings.HasPrefix(err.Error(), "unknown shorthand flag") {
			err = fmt.Errorf("%w; put -- before a key or a value that starts with a dash", err)
		}
		err = usagef("%v", err)
	} else if ctx.Err() != nil && api.HasCode(err, api.Code_UNAVAILABLE) {
		// Whatever was being waited for is not to blame.
		err = api.Errorf(api.Code_ABORTED, "interrupted; nothing was changed")
	}
	return a.fail(cmd, afterPrinting(cmd, err))
}

func execute(ctx context.Context, root *cobra.Command, args []string) (*cobra.Command, error) {
	if cmd, rest, err := root.Find(args); err == nil {
		if err := checkSlips(cmd, rest); err != nil {
			return cmd, err
		}
	}
	root.SetArgs(append([]string{}, args...)) // Cobra reads os.Args in place of a nil slice.
	return root.ExecuteContextC(ctx)
}

func rootCommand(a *app) *cobra.Command {
	root := &cobra.Command{
		Use:   "waybill",
		Short: "A replicated, transactional key-value store with exact point-in-time restore",
		Long: `Waybill is a replicated, transactional key-value store with exact point-in-time restore.

Exit codes: 0 done; 1 failed, and nothing was applied; 2 wrong usage;
3 key not found or condition not met; 4 outcome unknown.`,
		Example: `  waybill demo
  waybill dev --nodes 3 --dir ./cluster --port 7400
  waybill put shipment/1 packed
  waybill scan --prefix shipment/ --as-of -5m`,
		Version:       version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetIn(a.stdin)
	root.SetOut(a.stdout)
	root.SetErr(a.stderr)
	a.addGlobalFlags(root)
	for _, t := range topics() {
		root.AddGroup(&cobra.Group{ID: t.title, Title: t.title + ":"})
		for _, commands := range t.commands {
			for _, cmd := range commands(a) {
				cmd.GroupID = t.title
				root.AddCommand(cmd)
			}
		}
	}
	root.AddCommand(versionCommand(a))
	root.InitDefaultCompletionCmd()
	for _, cmd := range root.Commands() {
		a.markRunning(cmd)
	}
	return root
}

// markRunning lets Run tell a command's own failure from a command line that did not parse. It also
// makes a bare group, or one given an unknown subcommand, wrong usage, which to cobra it is not.
func (a *app) markRunning(cmd *cobra.Command) {
	if !cmd.Runnable() {
		cmd.Args = cobra.NoArgs
		cmd.RunE = func(cmd *cobra.Command, _ []string) error {
			var names []string
			for _, sub := range cmd.Commands() {
				names = append(names, sub.Name())
			}
			return usagef("%q needs a subcommand: %s", cmd.CommandPath(), strings.Join(names, ", "))
		}
	}
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			a.running, a.reads = true, isReader(cmd)
			return run(cmd, args)
		}
	}
	for _, sub := range cmd.Commands() {
		a.markRunning(sub)
	}
}
