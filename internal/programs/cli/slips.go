package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// checkSlips refuses what an unset variable or a repeated flag leaves in a command line, since it would
// run with another meaning. Whatever else is wrong with the line is left to the parser.
func checkSlips(cmd *cobra.Command, args []string) (slip error) {
	flags := pflag.NewFlagSet(cmd.Name(), pflag.ContinueOnError)
	flags.Usage = func() {}
	flags.AddFlagSet(cmd.LocalFlags())
	flags.AddFlagSet(cmd.InheritedFlags())
	given := map[string]string{}
	_ = flags.ParseAll(args, func(flag *pflag.Flag, value string) error {
		earlier, repeated := given[flag.Name]
		given[flag.Name] = value
		_, isList := flag.Value.(pflag.SliceValue)
		other, isFlag := strings.CutPrefix(value, "--")
		other, _, _ = strings.Cut(other, "=")
		switch {
		case value == "" && !mayBeEmpty(cmd, flag.Name):
			slip = fmt.Errorf("--%s is empty, as from an unset variable; give it a value, or leave it out", flag.Name)
		case isFlag && (other == "help" || flags.Lookup(other) != nil) && slices.Contains(args, value):
			slip = fmt.Errorf("--%s has no value, and would take %s for one; if that is meant, write --%[1]s=%[2]s", flag.Name, value)
		case repeated && !isList && value != earlier && !takesOverrides(cmd):
			slip = fmt.Errorf("--%s is given twice, as %q and as %q", flag.Name, earlier, value)
		}
		return slip
	})
	return slip
}

// mayBeEmpty lets a read take a span as it is printed, where an unbounded end is "".
func mayBeEmpty(cmd *cobra.Command, flag string) bool {
	return (flag == "from" || flag == "to") && isReader(cmd)
}

// takesOverrides holds for the programs that are started with a line of defaults and then some flags of one's own,
// as by a service's unit.
func takesOverrides(cmd *cobra.Command) bool {
	first, _, _ := strings.Cut(commandName(cmd), " ")
	return slices.Contains([]string{"start", "dev", "demo", "workload"}, first)
}
