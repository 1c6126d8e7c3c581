//go:build !linux

package websocket

import "net"

func limitBackOff(*net.TCPConn) {}

func awaitRequests(net.Listener) {}
