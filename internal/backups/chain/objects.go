package chain

import (
	"fmt"
	"strconv"
	"strings"
)

// shelves name the folders over which large jobs spread their objects. S3 limits the rate of requests for each stretch
// of names, and cuts a busy one only after minutes. All jobs share these, so the cuts that it has made go on serving.
const shelves = "abcdefghijklmnop"

// DataPrefix returns a job's own folder.
func DataPrefix(job uint64) string { return fmt.Sprintf("%s%d/", ObjectsPrefix, job) }

// Shelved moves a name in a job's own folder to the job's folder on the n-th shelf, counted round.
func Shelved(name string, n int) string {
	return fmt.Sprintf("%s%c/%s", ObjectsPrefix, shelves[n%len(shelves)], strings.TrimPrefix(name, ObjectsPrefix))
}

// ShelvedPrefixes returns a job's folders on all shelves.
func ShelvedPrefixes(job uint64) (prefixes []string) {
	for n := range len(shelves) {
		prefixes = append(prefixes, Shelved(DataPrefix(job), n))
	}
	return prefixes
}

// ObjectShares returns prefixes of which the name of any job's object has exactly one.
func ObjectShares() (prefixes []string) {
	for _, first := range "0123456789" + shelves {
		prefixes = append(prefixes, ObjectsPrefix+string(first))
	}
	return prefixes
}

// FolderOf returns a name up to its last slash.
func FolderOf(name string) string { return name[:strings.LastIndex(name, "/")+1] }

// JobOf returns the job that wrote an object.
func JobOf(name string) (job uint64, ok bool) {
	rest, ok := strings.CutPrefix(name, ObjectsPrefix)
	if len(rest) > 2 && rest[1] == '/' && strings.Contains(shelves, rest[:1]) {
		rest = rest[2:]
	}
	digits, _, inFolder := strings.Cut(rest, "/")
	job, err := strconv.ParseUint(digits, 10, 64)
	return job, ok && inFolder && err == nil && digits == strconv.FormatUint(job, 10)
}
