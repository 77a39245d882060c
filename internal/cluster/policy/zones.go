package policy

import (
	"cmp"
	"errors"
	"slices"
	"strings"
)

// LeaseZones is the name of a setting.
const LeaseZones = "lease_zones"

// anyZone stands for an empty list.
const anyZone = "any"

type zones struct{ to *[]string }

func (z zones) String() string { return cmp.Or(strings.Join(*z.to, ","), anyZone) }

func (z zones) set(text string) error {
	const longest = 1000
	names := strings.Split(text, ",")
	for i := range names {
		names[i] = strings.TrimSpace(names[i])
	}
	if slices.Contains(names, "") || len(text) > longest {
		return errors.New("give any, or zones' names with commas between them, in 1,000 bytes at most")
	}
	if *z.to = names; text == anyZone {
		*z.to = nil
	}
	return nil
}
