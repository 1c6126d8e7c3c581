package field

import "testing"

func TestAStubFarOffLeavesTheOtherWaysRoomy(t *testing.T) {
	table, thin := star(1), Limit{Thin: VeryThin}.pack()
	if tell(table, 0, 0, advert{id: landmark, level: Top - 80*Neper, limit: thin, label: inner}); !table.TightestOutsideStubs().Roomy() || table.Tightest().Roomy() {
		t.Error("a stub's thin link counts for all ways, or for none")
	}
	if tell(table, 0, 0, advert{id: landmark + 2, level: Top - 80*Neper, limit: thin}); table.TightestOutsideStubs().Roomy() {
		t.Error("another thin way does not count")
	}
}
