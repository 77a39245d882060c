package dev

import (
	"encoding/binary"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// socketInode names the TCP connection from one port on loopback to another, or is empty if there is none.
func socketInode(from, to int) string {
	if inode, err := askInode(from, to); err == nil {
		return fmt.Sprint(inode)
	}
	// Not every kernel can be asked. Its table has all the machine's sockets, and takes seconds to read when CPU is short.
	table, _ := os.ReadFile("/proc/net/tcp")
	const local, remote, inode = 1, 2, 9 // its columns
	localEnd, remoteEnd := fmt.Sprintf(":%04X", from), fmt.Sprintf(":%04X", to)
	for line := range strings.Lines(string(table)) {
		if c := strings.Fields(line); len(c) > inode && strings.HasSuffix(c[local], localEnd) && strings.HasSuffix(c[remote], remoteEnd) {
			return c[inode]
		}
	}
	return ""
}

// These are inet_diag_sockid, inet_diag_req_v2 and inet_diag_msg of sock_diag(7), the last two behind their headers.
type (
	socketID struct {
		FromPort, ToPort [2]byte
		From, To         [16]byte
		Interface        uint32
		Cookie           uint64
	}
	socketQuery struct {
		Header           unix.NlMsghdr
		Family, Protocol uint8
		_                [2]byte
		States           uint32
		ID               socketID
	}
	socketAnswer struct {
		Header unix.NlMsghdr
		_      [4]byte
		ID     socketID
		_      [4]uint32
		Inode  uint32
	}
)

func askInode(from, to int) (uint32, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	kernel := os.NewFile(uintptr(fd), "sock_diag")
	defer kernel.Close()
	const anyCookie, anyState = ^uint64(0), ^uint32(0)
	id := socketID{From: [16]byte{127, 0, 0, 1}, To: [16]byte{127, 0, 0, 1}, Cookie: anyCookie}
	binary.BigEndian.PutUint16(id.FromPort[:], uint16(from))
	binary.BigEndian.PutUint16(id.ToPort[:], uint16(to))
	query := socketQuery{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: anyState, ID: id}
	query.Header = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if err := binary.Write(kernel, binary.NativeEndian, query); err != nil {
		return 0, err
	}
	reply := make([]byte, 4<<10)
	n, err := kernel.Read(reply)
	if err != nil {
		return 0, err
	}
	var answer socketAnswer
	if _, err := binary.Decode(reply[:n], binary.NativeEndian, &answer); err != nil || answer.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
		return 0, unix.ENOENT
	}
	return answer.Inode, nil
}
