// Answers each datagram as `splice example ledger` does.
package main

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"log"
	"os"

	"splice"
)

type account struct {
	Sequence int
	Checksum uint32
}

func createService(context *splice.Context) (splice.Service, error) {
	accounts := map[splice.ConnectionID]account{}
	return splice.Service{
		Snapshot: func() ([]byte, error) { return json.Marshal(accounts) },
		Restore:  func(snapshot []byte) error { return json.Unmarshal(snapshot, &accounts) },
		HandleDatagram: func(flow splice.ConnectionID, data []byte) error {
			last := accounts[flow]
			next := account{last.Sequence + 1, crc32.Update(last.Checksum, crc32.IEEETable, data)}
			accounts[flow] = next
			reply := fmt.Appendf(nil, "%d %08x 0 go %d %s", next.Sequence, next.Checksum, os.Getpid(), data)
			return context.SendDatagram(flow, reply)
		},
		HandleConnectionClose: func(flow splice.ConnectionID, _ splice.CloseReason) error {
			delete(accounts, flow)
			return nil
		},
	}, nil
}

func main() {
	if err := splice.Serve(createService); err != nil {
		log.Fatal(err)
	}
}
