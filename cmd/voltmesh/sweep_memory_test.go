package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
)

func TestASmallRouterRefusesASweepThatWouldNotFit(t *testing.T) {
	t.Parallel()
	m := enroll(newAuthority(t), "office")
	m.start("env", "GOMEMLIMIT=26MiB")
	var list strings.Builder
	for i := range 40_000 {
		fmt.Fprintf(&list, "home-%d\n", i)
	}
	_, err := m.api.BeginSweep(t.Context(), list.String(), time.Minute)
	if refusal, is := errors.AsType[*client.Error](err); !is || refusal.Code != "too_large" {
		t.Error(err)
	}
}
