package cli

import "github.com/spf13/cobra"

// Commands returns the tree of commands, from which the manual's reference is made. They are not to be run.
func Commands() *cobra.Command { return rootCommand(&app{}) }
