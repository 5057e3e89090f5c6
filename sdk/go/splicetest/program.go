package splicetest

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

// StartProgram builds a main package, such as ".", and runs each instance as a process. Like [Start],
// it compares the output, in which a lost package variable then shows too.
func StartProgram(t TestingT, packagePath string, arguments ...string) *Tester {
	directory, err := os.MkdirTemp("", "splicetest")
	if err != nil {
		t.Fatalf("%v", err)
	}
	t.Cleanup(func() { os.RemoveAll(directory) })
	program, socketPath := filepath.Join(directory, "program"), filepath.Join(directory, "socket")
	if output, err := exec.Command("go", "build", "-o", program, packagePath).CombinedOutput(); err != nil {
		t.Fatalf("cannot build %s: %v\n%s", packagePath, err, output)
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: socketPath})
	if err != nil {
		t.Fatalf("%v", err)
	}
	t.Cleanup(func() { listener.Close() })
	return startWithReference(t, func() (net.Conn, func() error) {
		command := exec.Command(program, arguments...)
		command.Env, command.Stderr = append(os.Environ(), "SPLICE_SIDECAR_SOCKET="+socketPath), os.Stderr
		if err := command.Start(); err != nil {
			t.Fatalf("%v", err)
		}
		t.Cleanup(func() { command.Process.Kill() })
		listener.SetDeadline(time.Now().Add(timeout))
		socket, err := listener.Accept()
		if err != nil {
			t.Fatalf("%s has not connected: %v", packagePath, err)
		}
		return socket, command.Wait
	})
}
