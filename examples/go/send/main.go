// Send sends a message exactly once, and waits for its outcome. It exits 0 only if the message is delivered.
//
//	go run ./examples/go/send DIR KEY NAME TEXT
//
// KEY is your own name for this message, such as an order number. Run again with the same KEY, it sends nothing new.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"harborline.example/voltmesh/client"
)

func main() {
	if len(os.Args) != 5 || os.Args[2] == "" {
		log.Fatal("usage: send DIR KEY NAME TEXT")
	}
	ctx, dir, key, to, text := context.Background(), os.Args[1], os.Args[2], os.Args[3], os.Args[4]
	node, err := client.Open(dir)
	if err != nil {
		log.Fatal(err)
	}
	accepted := persist(func() (client.Accepted, error) {
		return node.Send(ctx, to, []byte(text), client.SendOptions{Deadline: 10 * time.Minute, IdempotencyKey: key})
	})
	outcome := client.Outcome{State: client.Pending}
	for outcome.State == client.Pending {
		outcome = persist(func() (client.Outcome, error) { return node.Sent(ctx, accepted.ID, 30*time.Second) })
	}
	if outcome.State != client.Delivered {
		log.Fatalf("%s failed: %s", outcome.ID, outcome.Reason)
	}
	fmt.Println(outcome.ID, outcome.State)
}

// persist repeats a call after a broken connection, or when the node says to try again. The key makes that safe.
func persist[T any](call func() (T, error)) T {
	for {
		answer, err := call()
		if err == nil {
			return answer
		}
		pause := time.Second
		if refusal, ok := errors.AsType[*client.Error](err); ok {
			if pause = refusal.RetryAfter; pause == 0 {
				log.Fatal(err)
			}
		}
		log.Printf("%v; trying again", err)
		time.Sleep(pause)
	}
}
