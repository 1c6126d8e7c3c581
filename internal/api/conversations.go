package api

import (
	"net/http"

	"harborline.example/voltmesh/client"
)

func (s *server) conversations(r *http.Request) (any, error) {
	var page client.ConversationPage
	book, after := s.backend.Conversations(), r.Form.Get("after")
	err := poll(r, book.Growth, func() (_ bool, err error) {
		page, err = book.Read(after)
		return page.Cursor != after, err
	})
	return page, err
}

func (s *server) say(r *http.Request) (any, error) { return submit(r, s.backend.Conversations().Say) }

func (s *server) beginConversations(*http.Request) (any, error) {
	return done, s.backend.Conversations().Begin()
}

func (s *server) eraseConversations(*http.Request) (any, error) {
	return done, s.backend.Conversations().Erase()
}
