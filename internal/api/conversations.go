package api

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/apps/conversation"
	"harborline.example/voltmesh/internal/mail"
)

// conversationBytes is the memory that the largest page of conversations takes.
const conversationBytes = 3 << 19

// A Book is one desk's conversations. [conversation.Book] says what each call does.
type Book interface {
	Read(after string) (client.ConversationPage, error)
	Begin() error
	Say(mail.Offer) (mail.Accepted, error)
	Unsay(offer mail.Offer, after string) (mail.Outcome, error)
	MarkRead(with string, ids []string) error
	FreeRead() error
	FreeLater() error
	Erase() error
	EraseRead(seen string) error
	Remove(with, seen string) (kept int, _ error)
}

func bookOf(r *http.Request) Book { return deskOf(r).Conversations() }

func (s *server) conversations(r *http.Request) (any, error) {
	var page client.ConversationPage
	after := r.Form.Get("after")
	err := poll(r, deskOf(r).InboxGrowth, func() (_ bool, err error) {
		if err := claimOf(r).take(r.Context(), conversationBytes); err != nil {
			return false, err
		}
		page, err = bookOf(r).Read(after)
		size := 0
		for _, e := range slices.Concat(page.Entries, page.UrgentWaiting) {
			size += entryBytes + 3*len(e.Body) + entryBytes/2*len(e.IDs) // the body, and its base64 in a buffer that doubles
		}
		claimOf(r).keep(size)
		return page.Cursor != after, err
	})
	return page, err
}

func (s *server) say(r *http.Request) (any, error) {
	return s.submit(r, bookOf(r).Say)
}

func (s *server) unsay(r *http.Request) (any, error) {
	offer, err := readOffer(r)
	if err != nil {
		return nil, err
	}
	outcome, err := bookOf(r).Unsay(offer, r.Form.Get("after"))
	return s.present(outcome), err
}

func (s *server) markRead(r *http.Request) (any, error) {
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
	return done, bookOf(r).MarkRead(mail.Address(person, from), read.IDs)
}

func (s *server) beginConversations(r *http.Request) (any, error) {
	return done, bookOf(r).Begin()
}

func (s *server) eraseConversations(r *http.Request) (any, error) {
	keepUnread, err := boolParameter(r, "keep_unread")
	if err != nil {
		return nil, err
	}
	switch seen := r.Form.Get("seen"); {
	case keepUnread:
		return done, bookOf(r).EraseRead(seen)
	case seen != "":
		return nil, badRequest("seen goes only with keep_unread=true")
	}
	return done, bookOf(r).Erase()
}

func (s *server) ackRead(r *http.Request) (any, error) {
	later, err := boolParameter(r, "later")
	if err != nil {
		return nil, err
	}
	if !later {
		s.streams.await(deskOf(r))
		return done, bookOf(r).FreeRead()
	}
	if err = bookOf(r).FreeLater(); errors.Is(err, conversation.ErrNotPersonal) {
		err = badRequest("%v", err)
	}
	return done, err
}

func (s *server) removeConversation(r *http.Request) (any, error) {
	person, with, err := addressParameter(r)
	if err != nil {
		return nil, err
	}
	seen := r.Form.Get("seen")
	unsettled, err := bookOf(r).Remove(mail.Address(person, with), seen)
	if seen == "" {
		return done, err
	}
	return map[string]any{"ok": true, "unsettled": unsettled}, err
}
