package daemon

import (
	"errors"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/mail"
)

// The methods below are [api.SignIns].

func (d *daemon) MayBeRevoked(pass access.Pass) (may bool) {
	d.locked(func() {
		closed, _ := errors.AsType[*mail.Closed](d.heedLog(d.now))
		may = closed != nil && closed.Behind && len(closed.WaitingFor)+len(d.friends.list) > 0 && !d.passes.register.Fresh(pass)
	})
	return may
}

func (d *daemon) Vouched(pass access.Pass) (vouched bool) {
	d.locked(func() { vouched = d.passes.register.Fresh(pass) || d.passes.register.HeardAll() })
	return vouched
}

func (d *daemon) SignIn(proof, passphrase, token, from string) error {
	sealing.Lock()
	defer sealing.Unlock()
	err := folder.SignIn(d.options.Dir, proof, passphrase, token)
	if err == nil {
		d.log.Printf("a browser at %s has signed in with the node's key", from)
		d.reloadOrLog()
	}
	return err
}
