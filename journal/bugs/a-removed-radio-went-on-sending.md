# A radio that was taken out of the settings went on sending

- **Found by** a tester (a model): `removed_radio_goes_on_sending`.
- **Showed as** frames on the air for as long as the friend answered them, after its address was changed to UDP.
- **Cause:** a link left an unlisted radio only for another radio. The host opened any device that a packet was for.
- **Fix:** the link ends its session and forgets that address. The host closes a radio that no friend has, and drops packets for it.
- **Tests:** `TestALinkLeavesARadioThatIsNoLongerListed`, `TestARadioThatIsNoLongerListedIsGivenNothing`.
- **Cost:** one handshake at the change. A friend that dials on a radio which another friend still has is answered there, as from any address.
