// A server whose first argument selects how its handlers use goroutines.
package main

import (
	"bufio"
	"fmt"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"splice"
)

type client = *splice.Conn[int]

var (
	mutex           sync.Mutex
	rows            = map[int]bool{}
	joins           = make(chan bool)
	incompleteCount atomic.Int64
)

// splitLines counts the incomplete requests that end with a period.
func splitLines(data []byte, isFinished bool) (int, []byte, error) {
	if data[len(data)-1] == '.' {
		incompleteCount.Add(1)
	}
	return bufio.ScanLines(data, isFinished)
}

// countRequest takes a duration of work, "import" or "incomplete".
func countRequest(conn client, request string) int {
	if request == "incomplete" {
		return int(incompleteCount.Load())
	}
	for row := 0; request == "import"; row++ {
		mutex.Lock()
		rows[row%50_000] = true
		mutex.Unlock()
		if row%100 == 0 {
			time.Sleep(time.Millisecond)
		}
	}
	duration, _ := time.ParseDuration(request)
	time.Sleep(duration)
	conn.State++
	return conn.State
}

func serveDirectly(conn client) {
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		fmt.Fprintln(conn, countRequest(conn, lines.Text()))
	}
}

func serveWithReader(conn client) {
	requests := make(chan string)
	go func() {
		defer close(requests)
		for lines := bufio.NewScanner(conn); lines.Scan(); {
			requests <- lines.Text()
		}
	}()
	for request := range requests {
		fmt.Fprintln(conn, countRequest(conn, request))
	}
}

func serveWithWriter(conn client) {
	replies := make(chan int, 16)
	defer close(replies)
	go func() {
		for reply := range replies {
			time.Sleep(5 * time.Millisecond)
			fmt.Fprintln(conn, reply)
		}
	}()
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		replies <- countRequest(conn, lines.Text())
	}
}

// serveWithWorker has a worker that first needs the duration in the second argument.
func serveWithWorker(conn client) {
	requests := make(chan string, 16)
	defer close(requests)
	go func() {
		if !conn.IsRecovered {
			duration, _ := time.ParseDuration(os.Args[2])
			time.Sleep(duration)
		}
		for request := range requests {
			fmt.Fprintln(conn, countRequest(conn, request))
		}
	}()
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		requests <- lines.Text()
	}
}

func serveWithHeartbeat(conn client) {
	go func() {
		for {
			time.Sleep(time.Hour)
			fmt.Fprintln(conn, "heartbeat")
		}
	}()
	serveDirectly(conn)
}

func serveWithHub(conn client) {
	joins <- true
	serveDirectly(conn)
}

// serveWithDownload replies how long its restart has kept the service from handling input.
func serveWithDownload(conn client) {
	if conn.IsRecovered && conn.State == 0 {
		go conn.Write(make([]byte, 4<<20))
	}
	time.Sleep(100 * time.Millisecond)
	startTime := time.Now()
	for lines := bufio.NewScanner(conn); lines.Scan(); conn.State++ {
		fmt.Fprintln(conn, activationTime.Sub(startTime).Seconds())
	}
}

var activationTime time.Time

// relayFeed takes a hold for each line of a pipe, which stands for a broker's socket.
func relayFeed(context *splice.Context, feed *os.File, viewers chan client) {
	for lines := bufio.NewScanner(feed); lines.Scan(); {
		viewer := <-viewers
		var release func()
		context.Call(func() error { release = context.Hold(); return nil })
		time.Sleep(200 * time.Millisecond)
		fmt.Fprintln(viewer, lines.Text())
		release()
	}
}

func main() {
	feed, publisher, _ := os.Pipe()
	viewers := make(chan client, 1)
	handlers := map[string]func(client){
		"direct": serveDirectly, "reader": serveWithReader, "writer": serveWithWriter,
		"heartbeat": serveWithHeartbeat, "hub": serveWithHub, "download": serveWithDownload, "worker": serveWithWorker,
		"feed": func(conn client) {
			for lines := bufio.NewScanner(conn); lines.Scan(); {
				viewers <- conn
				fmt.Fprintln(publisher, "news")
			}
		},
	}
	server := splice.ConnServer[int]{Split: splitLines, Handle: handlers[os.Args[1]], State: &rows}
	server.HandleActivate = func(context *splice.Context, _ splice.InstanceInfo) error {
		activationTime = time.Now()
		if os.Args[1] == "feed" {
			go relayFeed(context, feed, viewers)
		} else if os.Args[1] == "hub" {
			go func() {
				for range joins {
				}
			}()
		}
		return nil
	}
	if err := server.Serve(); err != nil {
		log.Fatal(err)
	}
}
