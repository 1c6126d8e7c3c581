//go:build !linux

package main

import (
	"errors"
	"os"
)

func awaitReader(*os.File, bool) error {
	return errors.New("this system cannot tell what a pipe's reader has taken: use --exec in place of --ack")
}
