//go:build linux

package fleet

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"harborline.example/voltmesh/internal/lab/scenario"
)

// What Up puts in its folder, besides the folder for the nodes.
const (
	nodesFile  = "nodes.csv"
	socketFile = "fault.sock"
)

const (
	faultVersion = 1
	maxRequest   = 1 << 10
	maxAnswer    = 16 << 10
	faultTimeout = time.Minute
)

// A faultRequest is all that the socket takes. The answer is one JSON string: why the fault failed, or "".
type faultRequest struct {
	Version int    `json:"version"`
	Action  string `json:"action"`
	A       string `json:"a"`
	B       string `json:"b,omitempty"`
}

// Up starts a scenario's nodes and links, but not its traffic or faults. Once the network has settled it lists the
// nodes in nodes.csv in o.Dir, and carries out what Fault asks for until ctx ends.
func Up(ctx context.Context, s *scenario.Scenario, o Options) (err error) {
	list, socket := filepath.Join(o.Dir, nodesFile), filepath.Join(o.Dir, socketFile)
	for _, path := range []string{socket, list} {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s exists, so the folder holds another network or a scenario: choose another --dir", path)
		}
	}
	f := newFleet(s, o, nil)
	defer func() { err = errors.Join(err, f.close()) }()
	if err := f.launch(ctx); err != nil {
		return err
	}
	listener, err := inFolder(o.Dir, func(address *net.UnixAddr) (*net.UnixListener, error) { return net.ListenUnix("unix", address) })
	if err != nil {
		return fmt.Errorf("making %s: %w", socket, err)
	}
	listener.SetUnlinkOnClose(false) // its address was good only inside inFolder
	defer listener.Close()
	if err := errors.Join(f.removeAtExit(list, socket), os.Chmod(socket, 0o600)); err != nil {
		return err
	}
	if _, err := f.settle(ctx); err != nil {
		return err
	}
	if err := renameio.WriteFile(list, f.list(), 0o666); err != nil {
		return err
	}
	f.log.Printf("The network is up, and %s lists its nodes. Ctrl-C stops it.", list)

	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var serving sync.WaitGroup
	defer serving.Wait()
	for ctx.Err() == nil {
		if conn, err := listener.Accept(); err == nil {
			serving.Go(func() { f.serve(ctx, conn) })
		} else {
			sleep(ctx, retryAfter)
		}
	}
	_, err = Doubts(map[string]float64{countCrashes: float64(f.crashes.Load())})
	return err
}

// inFolder calls open with a short address for the socket in dir, because a socket's path has at most 107 bytes.
func inFolder[T any](dir string, open func(*net.UnixAddr) (T, error)) (socket T, err error) {
	folder, err := os.Open(dir)
	if err != nil {
		return socket, err
	}
	defer folder.Close()
	socket, err = open(&net.UnixAddr{Net: "unix", Name: fmt.Sprintf("/proc/self/fd/%d/%s", folder.Fd(), socketFile)})
	return socket, errors.Unwrap(err) // leaves out that address
}

func (f *fleet) list() []byte {
	rows := [][]string{{"name", "dir", "api"}}
	for _, m := range f.members {
		rows = append(rows, []string{m.name, m.dir, m.api})
	}
	var text bytes.Buffer
	_ = csv.NewWriter(&text).WriteAll(rows) // a buffer takes everything
	return text.Bytes()
}

func (f *fleet) serve(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithTimeout(ctx, faultTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	fault, err := readFault(conn, f.scenario)
	if err == nil {
		err = f.apply(ctx, fault)
	}
	if err == nil && fault.Action == scenario.Start {
		err = f.byNode[fault.Target].awaitAPI(ctx)
	}
	answer := ""
	if err != nil {
		answer = err.Error()
	}
	_ = json.NewEncoder(conn).Encode(answer) // the asker may have left
}

func readFault(r io.Reader, s *scenario.Scenario) (scenario.Fault, error) {
	var request faultRequest
	if err := json.NewDecoder(io.LimitReader(r, maxRequest)).Decode(&request); err != nil {
		return scenario.Fault{}, fmt.Errorf("a fault is a JSON object of at most %d bytes: %w", maxRequest, err)
	}
	if request.Version != faultVersion {
		return scenario.Fault{}, fmt.Errorf("this lab takes faults of version %d, not %d", faultVersion, request.Version)
	}
	return s.ParseFault(request.Action, request.A, request.B)
}

func (m *member) awaitAPI(ctx context.Context) error {
	if b, _ := m.state(); b != nil && closes(ctx, b.ready) && b.client.Health(ctx) == nil {
		return nil
	}
	return fmt.Errorf("%s was started, but its API did not come up: see %s", m.name, filepath.Join(m.dir, logFile))
}

// Fault asks the network that Up runs in dir for one fault, and returns once that has taken effect.
func Fault(ctx context.Context, dir, action, a, b string) error {
	conn, err := inFolder(dir, func(address *net.UnixAddr) (*net.UnixConn, error) { return net.DialUnix("unix", nil, address) })
	if err != nil {
		return fmt.Errorf("no network is up in %s: %w", dir, err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var refusal string
	if err = json.NewEncoder(conn).Encode(faultRequest{faultVersion, action, a, b}); err == nil {
		err = json.NewDecoder(io.LimitReader(conn, maxAnswer)).Decode(&refusal)
	}
	if err != nil {
		return fmt.Errorf("the network in %s did not answer: %w", dir, err)
	}
	if refusal != "" {
		return errors.New(refusal)
	}
	return nil
}
