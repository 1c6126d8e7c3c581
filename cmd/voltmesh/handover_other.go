//go:build !linux

package main

import (
	"errors"
	"os"
)

func awaitReader(*os.File, bool) error {
	return errors.New("this system cannot tell what a pipe's reader has taken: use --exec in place of --ack")
}

func namelessFile() (*os.File, error) {
	file, err := os.CreateTemp("", "voltmesh-")
	if err == nil {
		err = os.Remove(file.Name())
	}
	return file, err
}
