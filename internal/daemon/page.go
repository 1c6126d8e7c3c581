package daemon

import (
	"context"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/node"
)

// Split waits for a name to be looked up, and asks at this pace.
const (
	splitPatience = 2 * time.Second
	splitPoll     = 50 * time.Millisecond
)

// The methods below are the part of [api.Backend] that the page needs besides mail.

func (d *daemon) Split(ctx context.Context, to identity.Name) (split []node.Share, _ error) {
	ctx, cancel := context.WithTimeout(ctx, splitPatience)
	defer cancel()
	for len(split) == 0 && ctx.Err() == nil {
		if err := d.read(func(now time.Duration) error { split = d.node.Split(now, to); return nil }); err != nil {
			return nil, err
		}
		if len(split) == 0 {
			time.Sleep(splitPoll)
		}
	}
	return split, nil
}

func (d *daemon) Card(address string) (identity.Card, error) {
	running := d.settings
	if saved, err := folder.Load(d.options.Dir); err == nil {
		running.Address = saved.Address
	}
	return running.Card(address)
}

func (d *daemon) SetAddress(address string) error { return folder.SetAddress(d.options.Dir, address) }

func (d *daemon) AddFriend(card identity.Card) (client.Friend, error) {
	friend, err := folder.AddFriend(d.options.Dir, card, folder.Rates{})
	if err == nil {
		d.takeEdit(friend.Certificate.Name, friend)
	}
	return client.Friend{Name: string(friend.Certificate.Name), Address: friend.Address}, err
}

func (d *daemon) RemoveFriend(name identity.Name) error {
	err := folder.RemoveFriend(d.options.Dir, name)
	if err == nil {
		d.takeEdit(name)
	}
	return err
}
