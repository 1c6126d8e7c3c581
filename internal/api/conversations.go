package api

import (
	"encoding/json"
	"net/http"

	"harborline.example/voltmesh/client"
)

// conversationBytes is the memory that the largest page of conversations takes.
const conversationBytes = 1 << 20

func (s *server) conversations(r *http.Request) (any, error) {
	var page client.ConversationPage
	book, after := s.backend.Conversations(), r.Form.Get("after")
	err := poll(r, book.Growth, func() (_ bool, err error) {
		if err := claimOf(r).take(r.Context(), conversationBytes); err != nil {
			return false, err
		}
		page, err = book.Read(after)
		size := 0
		for _, e := range page.Entries {
			size += entryBytes + 3*len(e.Body) + entryBytes/2*len(e.IDs) // the body, and its base64 in a buffer that doubles
		}
		claimOf(r).keep(size)
		return page.Cursor != after, err
	})
	return page, err
}

func (s *server) say(r *http.Request) (any, error) { return submit(r, s.backend.Conversations().Say) }

func (s *server) unsay(r *http.Request) (any, error) {
	offer, err := readOffer(r)
	if err != nil {
		return nil, err
	}
	outcome, err := s.backend.Conversations().Unsay(offer)
	return outcomeJSON(outcome), err
}

func (s *server) markRead(r *http.Request) (any, error) {
	from, err := nameParameter(r)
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
	return done, s.backend.Conversations().MarkRead(string(from), read.IDs)
}

func (s *server) beginConversations(*http.Request) (any, error) {
	return done, s.backend.Conversations().Begin()
}

func (s *server) eraseConversations(r *http.Request) (any, error) {
	keepUnread, err := boolParameter(r, "keep_unread")
	if err != nil {
		return nil, err
	}
	if keepUnread {
		return done, s.backend.Conversations().EraseRead()
	}
	return done, s.backend.Conversations().Erase()
}

func (s *server) ackRead(*http.Request) (any, error) {
	cursor, err := s.backend.Conversations().ReadCursor()
	if err == nil && cursor != "" {
		err = s.backend.Ack(cursor)
	}
	return done, err
}

func (s *server) removeConversation(r *http.Request) (any, error) {
	with, err := nameParameter(r)
	if err != nil {
		return nil, err
	}
	return done, s.backend.Conversations().Remove(string(with))
}
