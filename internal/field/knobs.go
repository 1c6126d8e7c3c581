package field

import "time"

// The settings of an experiment.
var (
	allowance   = 16 * Neper
	shortly     = 500 * time.Millisecond
	eventually  = 3 * time.Second
	matterSlack = 3 * Neper
	farBand     = 2 * Neper
	farFrom     = 24 * Neper
	keep        = Neper
	yExp        = 0.5
	fallsWait   = true
)
