package cli

import (
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// addCompletions reads what a shell should offer from the help: the choices in a flag's `a|b`, paths
// where it speaks of a file or a directory, and otherwise nothing, since a key is no file's name.
func addCompletions(cmd *cobra.Command) {
	if cmd.ValidArgsFunction == nil && !strings.Contains(cmd.Use, "FILE") {
		cmd.ValidArgsFunction = cobra.NoFileCompletions
	}
	cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		// This fails only for a flag that has a completion of its own.
		_ = cmd.RegisterFlagCompletionFunc(flag.Name, completionOf(flag))
	})
	for _, sub := range cmd.Commands() {
		addCompletions(sub)
	}
}

func completionOf(flag *pflag.Flag) cobra.CompletionFunc {
	switch placeholder, usage := pflag.UnquoteUsage(flag); {
	case strings.Contains(placeholder, "|"):
		// A choice in capitals stands for a value.
		var choices []string
		for choice := range strings.SplitSeq(placeholder, "|") {
			if choice == strings.ToLower(choice) {
				choices = append(choices, choice)
			}
		}
		return cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)
	case placeholder == "FILE":
		return cobra.FixedCompletions(nil, cobra.ShellCompDirectiveDefault)
	case strings.Contains(usage, "directory"):
		return cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs)
	default:
		return cobra.NoFileCompletions
	}
}
