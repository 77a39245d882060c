package docs

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallowmere/waybill/internal/programs/cli"
)

// The page's introduction says this once for all times.
const formsOfATime = ": a timestamp, an RFC 3339 time, or a duration such as -5m"

// These have no part in running a cluster, and the page's introduction names them.
var leftToHelp = []string{"waybill completion", "waybill workload"}

// runnable lists the commands under one that do something themselves. A mere group has no example.
func runnable(parent *cobra.Command) (all []*cobra.Command) {
	for _, cmd := range parent.Commands() {
		if cmd.Hidden || slices.Contains(leftToHelp, cmd.CommandPath()) {
			continue
		}
		if !cmd.HasSubCommands() || cmd.Example != "" {
			all = append(all, cmd)
		}
		all = append(all, runnable(cmd)...)
	}
	return all
}

func describe(f *pflag.Flag) string {
	value, usage := pflag.UnquoteUsage(f)
	if !slices.Contains([]string{"", "0", "0s", "false", "[]"}, f.DefValue) {
		usage += " (default " + strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(f.DefValue) + ")"
	}
	return fmt.Sprintf("`%s`: %s", strings.TrimSpace("--"+f.Name+" "+value), strings.TrimSuffix(usage, formsOfATime))
}

func flagsOf(cmd *cobra.Command) (flags []*pflag.Flag) {
	add := func(f *pflag.Flag) {
		if !f.Hidden {
			flags = append(flags, f)
		}
	}
	cmd.LocalFlags().VisitAll(add)
	if cmd.HasParent() && cmd.Parent().HasParent() {
		cmd.Parent().PersistentFlags().VisitAll(add)
	}
	return flags
}

// sharedFlags gives, for each flag's name, the description that most commands have for it, if several do.
func sharedFlags(root *cobra.Command) map[string]string {
	uses, shared := map[string]int{}, map[string]string{}
	for _, cmd := range runnable(root) {
		for _, f := range flagsOf(cmd) {
			text := describe(f)
			uses[text]++
			if uses[text] > max(1, uses[shared[f.Name]]) {
				shared[f.Name] = text
			}
		}
	}
	return shared
}

func entry(cmd *cobra.Command, shared map[string]string) string {
	var named, described string
	for _, f := range flagsOf(cmd) {
		if text := describe(f); text == shared[f.Name] {
			named += " `--" + f.Name + "`"
		} else {
			described += "  - " + text + "\n"
		}
	}
	use := strings.TrimPrefix(cmd.Parent().CommandPath()+" "+cmd.Use, "waybill ")
	use, _, _ = strings.Cut(use, " [--")
	return fmt.Sprintf("- **`%s`**: %s.%s\n%s", use, cmd.Short, named, described)
}

func commands() string {
	root := cli.Commands()
	shared, page := sharedFlags(root), "## Flags of every command\n\n"
	for _, f := range flagsOf(root) {
		page += "- " + describe(f) + "\n"
	}
	for _, group := range root.Groups() {
		page += "\n## " + group.ID + "\n\n"
		for _, cmd := range runnable(root) {
			top := cmd
			for top.Parent() != root {
				top = top.Parent()
			}
			if top.GroupID == group.ID {
				page += entry(cmd, shared)
			}
		}
	}
	page += "\n## Shared flags\n\n"
	for _, text := range slices.Sorted(maps.Values(shared)) {
		page += "- " + text + "\n"
	}
	return page
}
