//go:build linux

package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/fleet/child"
)

const (
	nodePackage = "harborline.example/voltmesh/cmd/voltmesh"
	rootPrefix  = "voltmesh-lab-"
)

// makeRoot makes a new folder to hold all that the lab writes.
func (f *fleet) makeRoot() error {
	parent, err := f.makeParent()
	if err != nil {
		return err
	}
	if f.root, err = os.MkdirTemp(parent, rootPrefix); err != nil {
		return err
	}
	if f.Keep {
		f.undo = append(f.undo, f.leaveRoot)
		return nil
	}
	return f.removeAtExit(f.root)
}

// makeLastingRoot is makeRoot for a folder that outlives the lab for as long as it is needed.
func (f *fleet) makeLastingRoot(share string) error {
	parent, err := f.makeParent()
	if err != nil {
		return err
	}
	f.root, f.needed = filepath.Join(parent, rootPrefix+share), true
	f.undo = append(f.undo, f.leaveRoot)
	return os.MkdirAll(f.root, 0o700)
}

func (f *fleet) leaveRoot() error {
	if !f.Keep && !f.needed {
		return os.RemoveAll(f.root)
	}
	f.log.Printf("The nodes' folders and logs are kept in %s.", f.root)
	return nil
}

func (f *fleet) makeParent() (parent string, err error) {
	if parent = f.Dir; parent == "" {
		if parent = os.TempDir(); inMemory(parent) {
			parent = "/var/tmp"
		}
	}
	if parent, err = filepath.Abs(parent); err != nil {
		return "", err
	}
	if err := os.MkdirAll(parent, 0o777); err != nil {
		return "", err
	}
	if inMemory(parent) {
		f.log.Printf("Warning: %s is in memory, so syncs cost nothing. Give --dir a place on a real disk.", parent)
	}
	return parent, nil
}

// syncTree makes a folder that the lab has written survive a power cut. A sync of the whole file system would wait for
// all that other programs have written.
func syncTree(dir string) error {
	var syncs errgroup.Group
	syncs.SetLimit(atOnce)
	err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		file, err := os.Open(path)
		if err == nil {
			syncs.Go(func() error { return errors.Join(file.Sync(), file.Close()) })
		}
		return err
	})
	return errors.Join(err, syncs.Wait(), folder.SyncDir(filepath.Dir(dir)))
}

func (f *fleet) removeAtExit(paths ...string) error {
	remove, err := child.RemoveAtExit(paths...)
	if err == nil {
		f.undo = append(f.undo, remove)
	}
	return err
}

func inMemory(dir string) bool {
	var fs unix.Statfs_t
	return unix.Statfs(dir, &fs) == nil && (fs.Type == unix.TMPFS_MAGIC || uint32(fs.Type) == unix.RAMFS_MAGIC)
}

// findBinary returns the voltmesh that was asked for, or else the one beside the lab, or else a new build.
func (f *fleet) findBinary(ctx context.Context) (string, error) {
	if f.Binary != "" {
		return exec.LookPath(f.Binary)
	}
	if lab, err := os.Executable(); err == nil {
		if beside, err := exec.LookPath(filepath.Join(filepath.Dir(lab), "voltmesh")); err == nil {
			return beside, nil
		}
	}
	f.log.Print("Building voltmesh.")
	binary := filepath.Join(f.root, "voltmesh")
	build := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", binary, nodePackage)
	build.Env = append(os.Environ(), "CGO_ENABLED=0", "GOTMPDIR="+f.root)
	if output, err := build.CombinedOutput(); ctx.Err() != nil {
		return "", context.Cause(ctx)
	} else if err != nil {
		return "", fmt.Errorf("there is no voltmesh beside voltmesh-lab, and it could not be built here; "+
			"name one with --voltmesh, or run from the source folder: %w\n%s", err, output)
	}
	return binary, nil
}

// keys follow from the scenario and the seed, so machines agree on them without talking. Anyone can derive them: they
// are for the lab alone.
func (f *fleet) keys() (authority identity.Keys, seedOf func(node int) identity.Seed) {
	secret := identity.Seed{}.Derive(fmt.Sprint("voltmesh lab ", f.scenario.Fingerprint(), f.Seed))
	return identity.NewKeys(secret.Derive("authority")), func(node int) identity.Seed { return secret.Derive("node " + f.scenario.Nodes[node].Name) }
}

// writeFolders gives each node its identity and its friends' cards, and nothing else.
func (f *fleet) writeFolders() error {
	authority, seedOf := f.keys()
	network := identity.Network{Name: "lab", Authority: authority.Public().Verify}
	certificates := make([]func() identity.Certificate, len(f.scenario.Nodes))
	for node, n := range f.scenario.Nodes {
		certificates[node] = sync.OnceValue(func() identity.Certificate {
			return identity.Issue(authority, identity.Name(n.Name), identity.NewKeys(seedOf(node)).Public())
		})
	}
	for _, m := range f.members {
		if f.trunk != nil {
			m.api = f.relay.Listen(m.node).String()
		} else if err := m.holdAPIPort(); err != nil {
			return fmt.Errorf("finding a port for the API of %s: %w", m.name, err)
		}
	}
	return f.each(func(m *member) error {
		m.dir, m.token = f.dirOf(m), folder.NewToken()
		n := folder.Node{
			Seed:       seedOf(m.node),
			Membership: identity.Membership{Network: network, Certificate: certificates[m.node]()},
			Listen:     f.relay.Listen(m.node).String(),
			API:        m.api,
			Token:      m.token,
			Unasked:    f.Unasked,
		}
		for _, edge := range f.edges[m.node] {
			dial, listenWS := f.wayOf(m.node, edge.Friend, edge.Link)
			n.ListenWS = cmp.Or(n.ListenWS, listenWS)
			n.Friends = append(n.Friends, folder.Friend{
				Certificate: certificates[edge.Friend](),
				Address:     dial,
				KbitPerS:    f.scenario.ToldRate(&f.scenario.Links[edge.Link]),
			})
		}
		if err := folder.Write(m.dir, n); err != nil || n.ListenWS == "" {
			return err
		}
		return folder.AddListenWS(m.dir, n.ListenWS)
	})
}

func (f *fleet) dirOf(m *member) string { return filepath.Join(f.root, "nodes", m.name) }

// readFolders takes over the folders that an earlier lab gave the nodes.
func (f *fleet) readFolders() (err error) {
	for _, m := range f.members {
		m.dir = f.dirOf(m)
		if m.api, m.token, err = folder.Access(m.dir); err != nil {
			return fmt.Errorf("taking over the folder of %s: %w", m.name, err)
		}
	}
	return nil
}

// holdAPIPort binds a free port, and never listens on it. The kernel then gives it to nobody who asks
// for a free one, even while the node is dead, but the node can listen on it, because both sockets allow reuse.
func (m *member) holdAPIPort() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	m.fleet.undo = append(m.fleet.undo, func() error { return unix.Close(socket) })
	if err := unix.Bind(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}); err != nil {
		return err
	}
	bound, err := unix.Getsockname(socket)
	if err != nil {
		return err
	}
	m.api = fmt.Sprint("127.0.0.1:", bound.(*unix.SockaddrInet4).Port)
	return unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) // only now, so that no other socket shares it
}
