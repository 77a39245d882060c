package workload

import "golang.org/x/sys/unix"

func dropFromPageCache(path string) {
	if fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
		_ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) // only advice
		_ = unix.Close(fd)
	}
}
