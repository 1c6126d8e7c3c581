package node_test

import (
	"testing"
	"time"
)

func TestAStartDoesNotWaitForALinkThatIsCut(t *testing.T) {
	for seed := range uint64(3) {
		net := settled(t, seed, grid(3)...)
		net.Cut(nth(4), nth(5))
		net.Kill(nth(4))
		net.Run(20 * time.Second)
		net.Start(nth(4))
		deliver(t, net, nth(4), nth(0), 1500*time.Millisecond)
	}
}

func TestANewLetterDoesNotInheritTheWaitOfEarlierOnes(t *testing.T) {
	for seed := range uint64(4) {
		net := settled(t, seed, grid(8)...)
		from, to := nth(0), nth(62-int(seed))
		deliver(t, net, from, to, time.Second)
		net.Run(time.Second)
		net.Kill(to)
		net.Send(from, offer(to, 1))
		net.Run(8*time.Second + time.Duration(seed)*time.Second/2)
		net.Start(to)
		net.Run(time.Second)
		net.Send(from, offer(to, 1))
		if !net.RunUntil(time.Second, func() bool { return len(net.Inbox(to)) == 3 }) {
			t.Errorf("seed %d: %d of 3 letters have arrived", seed, len(net.Inbox(to)))
		}
	}
}

func TestAllLinksOfACutReturnSoonAfterTheFirst(t *testing.T) {
	const side = 8
	for seed := range uint64(3) {
		net := settled(t, seed, grid(side)...)
		across := func(do func(a, b int)) {
			for a := side*side/2 - side; a < side*side/2; a++ {
				do(a, a+side)
			}
		}
		up := func() (links int) {
			across(func(a, b int) {
				if friendStatus(t, net, nth(a), nth(b)).Up {
					links++
				}
			})
			return links
		}
		across(func(a, b int) { net.Cut(nth(a), nth(b)) })
		net.Run(time.Minute)
		across(func(a, b int) { net.Restore(nth(a), nth(b)) })
		net.RunUntil(10*time.Second, func() bool { return up() > 0 })
		if !net.RunUntil(600*time.Millisecond, func() bool { return up() == side }) {
			t.Errorf("seed %d: %d of %d links are back", seed, up(), side)
		}
	}
}
