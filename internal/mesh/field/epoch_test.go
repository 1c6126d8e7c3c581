package field

import "testing"

func TestEchoesWithAndWithoutALabelCannotKeepADeadFieldAlive(t *testing.T) {
	table := star(2)
	tell(table, 0, 0, advert{id: landmark, level: Top - 10*Neper}, advert{id: landmark})
	if tell(table, 0, 1, advert{id: landmark, level: Top - 80*Neper, label: inner}); table.Level(landmark) == None {
		t.Fatal("the first offer from across a gate has to wait for an epoch")
	}
	tell(table, 0, 0, advert{id: landmark, level: Top - 70*Neper})
	tell(table, 0, 1, advert{id: landmark})
	tell(table, 0, 0, advert{id: landmark})
	if tell(table, 0, 1, advert{id: landmark, level: Top - 150*Neper, label: inner}); table.Level(landmark) != None {
		t.Error("the allowance was renewed twice in one epoch")
	}
	if tell(table, 0, 1, advert{id: landmark, level: Top - 150*Neper, label: inner, epoch: 1}); table.Level(landmark) == None {
		t.Error("a new epoch does not renew it")
	}
}

func TestAnEpochFromBelowDoesNotRenewAWayUp(t *testing.T) {
	table := star(2)
	tell(table, 0, 0, advert{id: landmark, level: Top - 10*Neper})
	epoch := func() uint32 { r, _ := table.find(landmark); return table.advertFor(r, 1).epoch }
	if tell(table, 0, 1, advert{id: landmark, level: Top - 80*Neper, epoch: 1}); epoch() != 0 {
		t.Error("the old way is told with the new epoch")
	}
	if tell(table, 0, 0, advert{id: landmark, level: Top - 10*Neper, epoch: 1}); epoch() != 1 {
		t.Error("the way up has not brought the new epoch")
	}
}
