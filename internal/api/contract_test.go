package api

import (
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
)

// A Contract holds answers against docs/openapi.yaml, and remembers which it has seen.
type Contract struct {
	*openapi3.T
	t      *testing.T
	router routers.Router
	seen   map[string]bool // "operation status"
}

func NewContract(t *testing.T) *Contract {
	document, err := openapi3.NewLoader().LoadFromFile("../../docs/openapi.yaml")
	if err != nil {
		t.Fatal(err)
	}
	document.Servers = nil
	// The document lets later versions add properties. This version must have none that it does not describe.
	for _, schema := range document.Components.Schemas {
		schema.Value.AdditionalProperties.Has = new(false)
	}
	router, err := legacy.NewRouter(document) // which validates the document
	if err != nil {
		t.Fatal(err)
	}
	return &Contract{document, t, router, map[string]bool{}}
}

func (c *Contract) input(request *http.Request) *openapi3filter.RequestValidationInput {
	route, parameters, err := c.router.FindRoute(request)
	if err != nil {
		c.t.Fatalf("%s %s: %v", request.Method, request.URL, err)
	}
	options := &openapi3filter.Options{IncludeResponseStatus: true, SkipSettingDefaults: true, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc}
	return &openapi3filter.RequestValidationInput{Request: request, PathParams: parameters, Route: route, Options: options}
}

// Hold checks an answer, and leaves its body to be read again.
func (c *Contract) Hold(request *http.Request, response *http.Response) {
	c.t.Helper()
	asked := c.input(request)
	answer := &openapi3filter.ResponseValidationInput{
		RequestValidationInput: asked, Status: response.StatusCode, Header: response.Header, Body: response.Body, Options: asked.Options,
	}
	name := asked.Route.Operation.OperationID + " " + strconv.Itoa(response.StatusCode)
	if err := openapi3filter.ValidateResponse(c.t.Context(), answer); err != nil {
		c.t.Errorf("%s: %v", name, err)
	}
	if response.Body, c.seen[name] = answer.Body, true; answer.Body == nil {
		response.Body = io.NopCloser(strings.NewReader(""))
	}
}

// Unseen lists the document's answers that were never given, among those whose status begins with a prefix.
func (c *Contract) Unseen(prefix string) (unseen []string) {
	for _, item := range c.Paths.Map() {
		for _, operation := range item.Operations() {
			for status := range maps.Keys(operation.Responses.Map()) {
				if name := operation.OperationID + " " + status; strings.HasPrefix(status, prefix) && !c.seen[name] {
					unseen = append(unseen, name)
				}
			}
		}
	}
	slices.Sort(unseen)
	return unseen
}
