package prefetch

import (
	"slices"
	"testing"
	"unsafe"
)

type trunk struct {
	buffer   [2 * longestList]byte
	branches []branch
	unnamed  *leaf2
}

type branch struct {
	back *trunk
	leaf *leaf
}

type leaf struct{ values []int }

type leaf2 leaf

func TestAWalkReachesWhatIsNamedAndChosen(t *testing.T) {
	root := &trunk{unnamed: &leaf2{}}
	root.branches = []branch{{root, &leaf{}}, {root, &leaf{[]int{1}}}, {root, nil}}
	plan := For[trunk]("*prefetch.trunk []prefetch.branch *prefetch.leaf []int *no.Such")
	var got []unsafe.Pointer
	plan.root.walk(unsafe.Pointer(root), Choice{Of: 3, From: 1, To: 3}, func(at unsafe.Pointer) { got = append(got, at) })
	want := []unsafe.Pointer{unsafe.Pointer(root), unsafe.Pointer(&root.branches[1]), unsafe.Pointer(&root.branches[2]), unsafe.Pointer(root.branches[1].leaf)}
	if !slices.Equal(got, want) {
		t.Errorf("reached %v, want %v", got, want)
	}
	if want := []span{{unsafe.Sizeof(root.buffer), 4 * word}}; !slices.Equal(plan.root.spans, want) {
		t.Errorf("fetches %v of the root, want %v", plan.root.spans, want)
	}
}
