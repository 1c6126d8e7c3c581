# A webhook went to the links' proxy (F75)

**Found** by a tester at 9ca07a8: `webhook_in_the_house_goes_to_the_proxy`. The provider's proxy got the letter and the token, and the pager nothing.

**Cause.** Forwards used Go's default transport, which follows `HTTP_PROXY`.

**Fix.** A forward uses the proxy only for `https` to a host outside the house. Using none at all would stop those whose uplink allows nothing else.

**Cost.** A public `http` server that only the proxy reaches needs `https`. **Test.** `TestAProxyGetsOnlyTunnelsOutOfTheHouse`.
