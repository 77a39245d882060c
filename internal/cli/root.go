// Package cli is the waybill command. Each file adds a group of commands to the list below, and
// they share one [app]: global flags, the connection, output and exit codes.
//
// A command's RunE is made by app.request, app.job or app.local. It writes results with app.print,
// notices with app.logf, and fails by returning an error, whose code picks the exit status.
package cli

import (
	"context"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

// commandGroups lists every group of commands, in the order that help shows them.
func commandGroups() []func(*app) []*cobra.Command {
	return []func(*app) []*cobra.Command{
		writeCommands,
		readCommands,
		importCommands,
		jobCommands,
		startCommands,
		clusterCommands,
		rangeCommands,
		recoverCommands,
		backupCommands,
		devCommands,
		workloadCommands,
		blobCommands,
		certCommands,
		versionCommands,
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
	a := &app{stdin: stdin, stdout: stdout, stderr: stderr}
	root := rootCommand(a)
	// Cobra keeps completions for the life of the process, so they are added only when a shell asks.
	if len(args) > 0 && strings.HasPrefix(args[0], cobra.ShellCompRequestCmd) {
		addCompletions(root)
	}
	root.SetArgs(append([]string{}, args...)) // Cobra reads os.Args in place of a nil slice.
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitDone
	}
	if !a.running {
		// Parsing may have stopped before it reached --json.
		a.json = a.json || asksForJSON(args)
		err = usagef("%v", err)
	}
	return a.fail(cmd, err)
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
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetIn(a.stdin)
	root.SetOut(a.stdout)
	root.SetErr(a.stderr)
	a.addGlobalFlags(root)
	for _, commands := range commandGroups() {
		root.AddCommand(commands(a)...)
	}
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
			return usagef("%q needs a subcommand", cmd.CommandPath())
		}
	}
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			a.running = true
			return run(cmd, args)
		}
	}
	for _, sub := range cmd.Commands() {
		a.markRunning(sub)
	}
}
