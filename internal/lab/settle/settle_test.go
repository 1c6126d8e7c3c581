package settle

import (
	"slices"
	"testing"
)

func TestEachPieceVotesAlone(t *testing.T) {
	got := Laggards([]View{
		{Piece: 1, Settled: true, Landmarks: 8},
		{Piece: 1, Settled: true, Landmarks: 7},
		{Piece: 1, Settled: true, Landmarks: 7},
		{Piece: 1, CaughtUp: true, Landmarks: 7},
		{Piece: 0, Settled: true, Landmarks: 8},
		{Piece: 2, Alone: true, CaughtUp: true},
		{Piece: 3, Alone: true},
	})
	if want := []int{0, 3, 6}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestNodesBehindVeryThinLinksDoNotVote(t *testing.T) {
	got := Laggards([]View{{Settled: true}, {Settled: true}, {Settled: true, Landmarks: 7}, {CaughtUp: true}})
	if want := []int{3}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
