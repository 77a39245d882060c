package upload

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/input"
	"github.com/tallowmere/waybill/internal/jobs/importer/source"
)

// Files adds files to the inputs of spec, and returns what reads the local ones, or nil if there are none.
// It refuses a pipe whose end nothing vouches for: neither a number of rows, nor a hold, nor trustPipe.
func Files(spec *api.ImportSpec, files []string, rows *uint64, trustPipe bool) (read Produce, repeatable bool, _ error) {
	format, err := source.NewFormat(spec.Format)
	if err != nil {
		return nil, false, err
	}
	var pipes []os.FileInfo
	found := map[string]os.FileInfo{}
	repeatable = true
	for _, name := range files {
		local := !strings.Contains(name, "://")
		spec.Inputs = append(spec.Inputs, &api.ImportSpec_Input{Name: strings.ToValidUTF8(name, "\uFFFD"), Streamed: local})
		if !local {
			continue
		}
		info, err := os.Stat(name)
		if err != nil {
			return nil, false, api.Errorf(api.Code_INVALID, "%v", err)
		}
		found[name] = info
		if mayBeCut(info, spec) && rows == nil && !trustPipe && !spec.DryRun {
			return nil, false, api.Errorf(api.Code_INVALID, "%s is a pipe, whose end does not show that its producer finished; run the producer with --from-command CMD, "+
				"give the number of rows with --rows N, pass --hold and commit once the producer has succeeded, or take the risk with --trust-pipe", name)
		}
		// A pipe cannot be read twice, and two readers would each get pieces of it.
		if !info.Mode().IsRegular() || strings.HasPrefix(name, "/dev/") {
			if slices.ContainsFunc(pipes, func(other os.FileInfo) bool { return os.SameFile(other, info) }) {
				return nil, false, api.Errorf(api.Code_INVALID, "%s is named twice, and can be read only once", name)
			}
			pipes, repeatable = append(pipes, info), false
		}
		read = Counted(rows, func(ctx context.Context, emit Emit) error {
			return readFiles(ctx, files, found, spec, format, emit)
		})
	}
	if spec.HasURL() && slices.ContainsFunc(files, func(name string) bool { return format.IsParquet(name, startOf(name, found[name])) }) {
		spec.Format.SameParquet = true
	}
	if rows != nil && spec.HasURL() {
		return nil, false, api.Errorf(api.Code_INVALID, "--rows cannot count the rows of a URL, which the nodes read; pass --hold, and check the count before you commit")
	}
	return read, repeatable, nil
}

// startOf returns the first bytes of a regular local file. A failure is left for its reader to report.
func startOf(name string, info os.FileInfo) []byte {
	if info == nil || !info.Mode().IsRegular() {
		return nil
	}
	file, err := os.Open(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	start := make([]byte, 16)
	n, _ := file.ReadAt(start, 0)
	return start[:n]
}

// Command makes a program's standard output the input of spec, and returns what runs the program and reads that.
func Command(spec *api.ImportSpec, cmd *exec.Cmd) (Produce, error) {
	const name = "the command's output"
	spec.Inputs = append(spec.Inputs, &api.ImportSpec_Input{Name: name, Streamed: true})
	format, err := source.NewFormat(spec.Format)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, emit Emit) error {
		ctx, kill := context.WithCancel(ctx)
		defer kill()
		output := input.Command(ctx, cmd)
		defer output.Close()
		return format.Read(source.Input{Name: name, Emit: emit}, output)
	}, nil
}

// mayBeCut reports whether an import would commit a file whose writer may have died. Whoever commits a held one vouches for that.
func mayBeCut(file os.FileInfo, spec *api.ImportSpec) bool {
	return !file.Mode().IsRegular() && !file.IsDir() && !spec.Hold
}

// Counted fails an input that has not exactly the wanted number of rows, unless that is nil.
func Counted(want *uint64, produce Produce) Produce {
	if want == nil {
		return produce
	}
	return func(ctx context.Context, emit Emit) error {
		var rows atomic.Uint64
		err := produce(ctx, func(batch *api.ImportRows) error {
			rows.Add(uint64(len(batch.Lines)))
			return emit(batch)
		})
		if err == nil && rows.Load() != *want {
			return api.Errorf(api.Code_INVALID, "the input has %d rows, and --rows says %d, so nothing was imported; a header is no row", rows.Load(), *want)
		}
		return err
	}
}

// readFiles reads the local files, each of which must still be as it was found.
func readFiles(ctx context.Context, files []string, found map[string]os.FileInfo, spec *api.ImportSpec, format *source.Format, emit Emit) error {
	const filesAtOnce = 4
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(filesAtOnce)
	textFolders := source.TextFolders(spec.Inputs)
	for i, in := range spec.Inputs {
		if !in.Streamed {
			continue
		}
		group.Go(func() error {
			file := input.OpenUnchanged(ctx, files[i], found[files[i]])
			defer file.Close()
			return format.Read(source.Input{
				Index: uint32(i), Name: in.Name, Emit: emit, MayBeCut: mayBeCut(found[files[i]], spec), Seek: input.Seeker(ctx, files[i], found[files[i]]),
				TextFolders: textFolders,
			}, file)
		})
	}
	return group.Wait()
}
