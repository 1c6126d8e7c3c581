package api

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/apps/conversation"
	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/mail"
)

// conversationBytes is the memory that the largest page of conversations takes.
const conversationBytes = 3 << 19

// withBook makes a call that needs the conversations, which a node has only once it has opened its store.
func (s *server) withBook(do func(*http.Request, *conversation.Book) (any, error)) call {
	return func(r *http.Request) (any, error) {
		book, err := deskOf(r).Conversations()
		if err != nil {
			return nil, err
		}
		return do(r, book)
	}
}

// changeBook is [conversation.Call] for a call that has no result.
func changeBook(book *conversation.Book, change func() error) (any, error) {
	return conversation.Call(book, func() (any, error) { return done, change() })
}

func (s *server) conversations(r *http.Request, book *conversation.Book) (any, error) {
	var page client.ConversationPage
	after := r.Form.Get("after")
	err := poll(r, book.Growth, func() (_ bool, err error) {
		if err := claimOf(r).take(r.Context(), conversationBytes); err != nil {
			return false, err
		}
		page, err = conversation.Call(book, func() (client.ConversationPage, error) { return book.Read(after) })
		size := 0
		for _, e := range slices.Concat(page.Entries, page.UrgentWaiting) {
			size += entryBytes + 3*len(e.Body) + entryBytes/2*len(e.IDs) // the body, and its base64 in a buffer that doubles
		}
		claimOf(r).keep(size)
		return page.Cursor != after, err
	})
	return page, err
}

func (s *server) say(r *http.Request, book *conversation.Book) (any, error) {
	return s.submit(r, func(offer mail.Offer) (mail.Accepted, error) {
		return conversation.Call(book, func() (mail.Accepted, error) { return book.Say(offer) })
	})
}

func (s *server) unsay(r *http.Request, book *conversation.Book) (any, error) {
	offer, err := readOffer(r)
	if err != nil {
		return nil, err
	}
	after := r.Form.Get("after")
	outcome, err := conversation.Call(book, func() (mail.Outcome, error) { return book.Unsay(offer, after) })
	return s.present(outcome), err
}

func (s *server) markRead(r *http.Request, book *conversation.Book) (any, error) {
	person, from, err := addressParameter(r)
	if err != nil {
		return nil, err
	}
	body, err := readBody(r, maxReadBody, tooLarge(maxReadBody))
	if err != nil {
		return nil, err
	}
	var read struct {
		IDs []string `json:"ids"`
	}
	if err := json.Unmarshal(body, &read); err != nil || read.IDs == nil {
		return nil, badRequest(`the body must be {"ids": ["ID", ...]}`)
	}
	return changeBook(book, func() error { return book.MarkRead(mail.Address(person, from), read.IDs) })
}

func (s *server) beginConversations(_ *http.Request, book *conversation.Book) (any, error) {
	return changeBook(book, book.Begin)
}

func (s *server) eraseConversations(r *http.Request, book *conversation.Book) (any, error) {
	keepUnread, err := boolParameter(r, "keep_unread")
	if err != nil {
		return nil, err
	}
	switch seen := r.Form.Get("seen"); {
	case seen != "" && !keepUnread:
		return nil, badRequest("seen goes only with keep_unread=true")
	case seen != "":
		return changeBook(book, func() error { return book.EraseSeen(seen) })
	case keepUnread:
		return changeBook(book, book.EraseRead)
	}
	return changeBook(book, book.Erase)
}

func (s *server) ackRead(r *http.Request, book *conversation.Book) (any, error) {
	later, err := boolParameter(r, "later")
	if err != nil {
		return nil, err
	}
	if !later {
		return done, book.FreeRead(r.Context(), func(cursor string) error { return deskOf(r).Ack(readers.Default, cursor) }, deskOf(r).Release)
	}
	if _, err = changeBook(book, book.FreeLater); errors.Is(err, conversation.ErrNotPersonal) {
		err = badRequest("%v", err)
	}
	return done, err
}

func (s *server) removeConversation(r *http.Request, book *conversation.Book) (any, error) {
	person, with, err := addressParameter(r)
	if err != nil {
		return nil, err
	}
	seen := r.Form.Get("seen")
	if seen == "" {
		return changeBook(book, func() error { return book.Remove(mail.Address(person, with)) })
	}
	return conversation.Call(book, func() (any, error) {
		unsettled, err := book.RemoveSeen(mail.Address(person, with), seen)
		return map[string]any{"ok": true, "unsettled": unsettled}, err
	})
}
