package cli

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// fromMemoryHigh reads the control group's memory.high, which systemd's MemoryHigh sets. Above it the kernel all but stops a process.
func fromMemoryHigh() (uint64, error) {
	self, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	groups, groupsErr := self.Cgroups()
	mounts, err := self.MountInfo()
	return memoryHigh(groups, mounts), errors.Join(groupsErr, err)
}

// memoryHigh returns the lowest limit of a process's group in the unified hierarchy, and of those above it.
func memoryHigh(groups []procfs.Cgroup, mounts []*procfs.MountInfo) uint64 {
	lowest := uint64(math.MaxUint64)
	for _, group := range groups {
		for _, mount := range mounts {
			dir, err := filepath.Rel(mount.Root, group.Path)
			if group.HierarchyID != 0 || mount.FSType != "cgroup2" || err != nil || !filepath.IsLocal(dir) {
				continue
			}
			for below := ""; dir != below; below, dir = dir, filepath.Dir(dir) {
				text, _ := os.ReadFile(filepath.Join(mount.MountPoint, dir, "memory.high")) // The root has no such file, and "max" is no limit.
				if limit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
					lowest = min(lowest, limit)
				}
			}
		}
	}
	return lowest
}
