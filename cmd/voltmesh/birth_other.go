//go:build !linux

package main

import "time"

func birthTime(string) time.Time { return time.Time{} }
