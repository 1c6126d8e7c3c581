# Overdrawn trays could fill a node's inbox

- **Found by** a tester (a model), by reading.
- **Cause.** Mail that had left could overdraw each tray to 16 MiB, whatever the others had. Eight took all 128 MiB.
- **Fix.** No tray is overdrawn once all people's mail takes 80 MiB.
- **Test.** `TestOverdrawnTraysLeaveRoomForTheOwner`.
- **Cost.** Past that, such mail fails early if it holds up other mail.
