package field

import (
	"math"
	"testing"

	"harborline.example/voltmesh/internal/wire"
)

func TestFieldsFeelAPriceOnAverageAndFewFeelASmallChange(t *testing.T) {
	const fields = 400
	table, cable := star(1), NewCable(2*delayPerNeper, 1<<20)
	for id := range wire.ID(fields) {
		tell(table, 0, 0, advert{id: 2 * (id + 1), level: Floor + 100*Neper})
	}
	setPrice := func(price float64) (moved int, meanSag float64) {
		before := append([]row(nil), table.rows...)
		cable.Price = price
		table.Connect(0, 0, cable, true)
		table.tick(0)
		for i, w := range table.rows {
			moved, meanSag = moved+int(wire.Bit(w.said != before[i].said, 1)), meanSag+w.sag.level().Nepers()/fields
		}
		return moved, meanSag
	}
	for price := 1.0; price <= 10; price++ {
		if moved, sag := setPrice(price); moved > fields/3 || math.Abs(price-play.Nepers()-sag) > 0.3 {
			t.Errorf("at a price of %v, %d fields moved, and the mean sag is %.2f", price, moved, sag)
		}
	}
	for _, price := range []float64{8.5, 10, 9} {
		if moved, _ := setPrice(price); moved > 0 {
			t.Errorf("a wobble to %v moved %d fields", price, moved)
		}
	}
	if _, sag := setPrice(0); sag != 0 {
		t.Errorf("with no price the mean sag is %.2f", sag)
	}
}

func TestAFriendFarUphillHearsOfASagOnlyOnceItComesDown(t *testing.T) {
	table, cable, level := star(2), NewCable(20*delayPerNeper, 250), Floor+100*Neper
	table.Connect(0, 0, cable, true)
	tell(table, 0, 0, advert{id: small, level: level + 10*Neper})
	tell(table, 0, 1, advert{id: small, level: level})
	table.tick(0)
	drain(table, 0)
	tell(table, 0, 1, advert{id: small, level: level - 3*Neper, sag: 6})
	table.tick(0)
	if told, _ := drain(table, 0); len(told) > 0 {
		t.Errorf("it was told %v", told)
	}
	tell(table, 0, 0, advert{id: small, level: level - 20*Neper})
	table.tick(0)
	if told, _ := drain(table, 0); len(told) != 1 || told[0].sag == 0 || told[0].level != table.Level(small) {
		t.Errorf("then it was told %v", told)
	}
}
