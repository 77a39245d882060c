package main

import (
	"io"
	"net"
)

// The sizes of a get of a header, and of its answer.
const requestBytes, answerBytes = 40, 280

func serve(listener net.Listener) error {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		go answer(conn)
	}
}

// answer makes one write for each read.
func answer(conn net.Conn) {
	defer conn.Close()
	const most = 1024
	in, out := make([]byte, most*requestBytes), make([]byte, (most+1)*answerBytes)
	for unanswered := 0; ; unanswered %= requestBytes {
		n, err := io.ReadAtLeast(conn, in, requestBytes-unanswered)
		if err != nil {
			return
		}
		unanswered += n
		if _, err := conn.Write(out[:unanswered/requestBytes*answerBytes]); err != nil {
			return
		}
	}
}
