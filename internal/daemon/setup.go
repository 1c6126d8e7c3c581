package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"net"
	"os"
	"time"

	"harborline.example/voltmesh/internal/api"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/host/inet"
)

// setupPoll is the pace at which the folder is looked at, since the commands can set it up too.
const setupPoll = 250 * time.Millisecond

// SetupLinks returns those that open the page of a node that waits to be set up. The house's addresses come first.
func SetupLinks(setup folder.Setup) (links []string) {
	host, port, _ := net.SplitHostPort(setup.Address)
	for _, host := range inet.HostsForPhones(host) {
		links = append(links, fmt.Sprintf("https://%s/#setup=%s", net.JoinHostPort(host, port), setup.Code))
	}
	return links
}

// errRestored ends a run without a failure.
var errRestored = errors.New("the node was restored")

// awaitSetup serves that page until the node has joined, if its folder asks for that.
func awaitSetup(ctx context.Context, dir string, logger *log.Logger, result *api.SetupResult) error {
	switch renewed, err := folder.RenewIfImaged(dir); {
	case folder.Joined(dir): // it runs even on a disk that cannot be written
	case err != nil:
		return err
	case renewed:
		logger.Print("this folder was made on another machine, copied or upgraded, so it has a new setup link")
	}
	if setup, err := folder.ReadSetup(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if folder.AwaitsSetup(dir) {
		if err != nil {
			return err
		}
		held, err := serveSetup(ctx, dir, setup, logger, result)
		if err != nil {
			return err
		}
		restored := !folder.IsNew(dir) && result.Token.Load() == nil // by the command, whose user may have friends to add first
		if restored {
			logger.Print("the node was restored: add the friends that it gained after the backup, and then restart it")
		}
		// "systemctl start" does nothing to a service that waits, and procd would at once start one that ends.
		if restored && os.Getenv("INVOCATION_ID") != "" {
			return errRestored // the hold ends with the process
		}
		if held.Close(); restored {
			<-ctx.Done()
		}
	}
	if ctx.Err() == nil {
		folder.EndSetup(dir)
	}
	return ctx.Err()
}

// serveSetup follows the file while the node waits. It returns its hold on that.
func serveSetup(ctx context.Context, dir string, setup folder.Setup, logger *log.Logger, result *api.SetupResult) (io.Closer, error) {
	listener, err := listenTCP(ctx, net.ListenConfig{Control: inet.BindInAdvance}, setup.Address)
	if err != nil {
		return nil, fmt.Errorf(`%w; free that address, or give another to "voltmesh setup --address"`, err)
	}
	held, err := folder.HoldSetup(dir)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	logger.Printf("this node waits to be set up, on %s; for the link, run: voltmesh setup --dir %q", setup.Address, dir)
	server := api.NewSetupServer(ctx, dir, setup, logger, result)
	go server.Serve(inet.ForHouse(listener)) // it ends only when it is stopped
	next := setup
	for next == setup && folder.AwaitsSetup(dir) && pause(ctx, setupPoll) {
		if saved, err := folder.ReadSetup(dir); err == nil {
			next = saved
		}
	}
	listener.Close()
	if shutDown(server); next == setup {
		return held, nil
	}
	held.Close()
	return serveSetup(ctx, dir, next, logger, result)
}
