//go:build !linux

package splice

import "net"

// countUnacknowledgedBytes lets the test kit run on a system without a sidecar.
func countUnacknowledgedBytes(net.Conn) int32 { return 0 }
