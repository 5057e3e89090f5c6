package splice

import (
	"net"
	"syscall"
	"unsafe"
)

// countUnacknowledgedBytes returns 0 unless socket is a TCP socket.
func countUnacknowledgedBytes(socket net.Conn) (byteCount int32) {
	if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP {
		if raw, err := tcpSocket.SyscallConn(); err == nil {
			raw.Control(func(descriptor uintptr) {
				syscall.Syscall(syscall.SYS_IOCTL, descriptor, syscall.TIOCOUTQ, uintptr(unsafe.Pointer(&byteCount)))
			})
		}
	}
	return byteCount
}
