// Read prints each message as it arrives, and then frees it.
//
//	go run ./examples/go/read DIR
//
// If it is stopped between the two, it prints that message again at its next start. To handle each exactly once, save
// the cursor in the same transaction as your results, and start from that.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"harborline.example/voltmesh/client"
)

// remarks are what else is lost once the message is freed.
func remarks(m client.Message) (text string) {
	for _, field := range [][2]string{{"by", m.FromPerson}, {"for", m.Person}, {"type", m.Type}, {"in reply to", m.ReplyTo}} {
		if field[1] != "" {
			text += fmt.Sprintf(", %s %q", field[0], field[1])
		}
	}
	if m.Urgent {
		text += ", urgent"
	}
	if m.Recovered {
		text += ", recovered"
	}
	if len(m.Ask) > 0 {
		text += fmt.Sprintf(", reply to %s with one of %q", m.ID, m.Ask)
	}
	return text
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: read DIR")
	}
	node, err := client.Open(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	node = node.As("default") // with a name, the node keeps mail for it from its first read
	out, _ := os.Stdout.Stat()
	if null, _ := os.Stat(os.DevNull); out == nil || os.SameFile(out, null) { // Go puts that in place of a closed output
		log.Fatal("the output goes nowhere")
	}
	for ctx, cursor := context.Background(), ""; ; {
		page, err := node.Inbox(ctx, cursor, 30*time.Second)
		if from, lost := client.LostPlace(err); lost {
			log.Print("the node has lost a disk: recovered messages may be repeats")
			cursor = from
			continue
		}
		if len(page.Messages) > 0 {
			for _, message := range page.Messages {
				if _, err := fmt.Printf("%s%s: %q\n", message.From, remarks(message), message.Body); err != nil {
					log.Fatal(err)
				}
			}
			// A file must have them before they are freed, or a power cut could lose both copies.
			if out.Mode().IsRegular() && os.Stdout.Sync() != nil {
				log.Fatal("the output could not be synced")
			}
			cursor = page.Cursor
			err = node.Ack(ctx, cursor)
		}
		if err != nil { // the node may be restarting, and the cursor stays good
			log.Printf("%v; trying again", err)
			time.Sleep(time.Second)
		}
	}
}
