# F117: a link keeps to a bad address, takes a spare's rate, or dials too seldom

- **Found by** a tester at 9ca07a8: `link_returns_to_an_address_that_barely_works`, `one_way_address_stops_a_lossy_link`, `spare_radio_throttles_a_wired_link`, `node_that_only_heard_dials_every_24_seconds`.
- **Causes:** a bad link pinged its other addresses, and the friend moved to wherever it heard one, with no proof of the way back. The daemon fixed a link's rate by its first address. A node that heard friends and had no answer took that for a jam.
- **Fix:** a bad link sends soundings, which move nobody, and goes by each address's echoes (link/trial.go). The rate follows the address in use. The gap of a jam is at most one and a half times that between friends' dials.
- **Tests:** link/trial_test.go, `TestANodeThatOnlyHearsKeepsDialling`.
- **Cost:** a move needs two echoes in place of one ping. A friend on 9ca07a8 still pings, and ignores a sounding that a later one has overtaken.
- **Wrong guess:** with no score for a race's winner, a link that had just moved to a long wire fell back to its radio before the wire's first echo.
