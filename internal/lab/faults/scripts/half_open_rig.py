"""A clinic with two friends, which loses its disk while one of them is off."""
import os

from handrig import Node, befriend, until
from couriers_rig import CONTROL, mail, need, up, wipe
from restores_rig import covered


class Town:
    def __init__(self, release_of_near: str = "") -> None:
        """It takes the name of the variable that has an earlier release's folder."""
        self.clinic, self.home, self.near, self.away = (Node(name) for name in ("clinic", "home", "near", "away"))
        for friend in (self.near, self.away):
            befriend(self.clinic, friend)
            befriend(self.home, friend)
        if release_of_near:
            self.near.program = [os.environ[release_of_near] + "/voltmesh"]
        up(self.clinic, self.home, self.near, self.away)

    def drown(self) -> None:
        """It returns once the replacement is half open. FAULT_CONTROL=1 leaves both friends on, so it is whole."""
        covered(self.clinic)
        wipe(self.clinic)
        if not CONTROL:
            self.away.kill()
        self.reopen()

    def reopen(self) -> None:
        for node in (self.near, self.clinic):
            if node.process and node.process.poll() is not None:
                node.start()
        need(until(60, lambda: self.clinic.call("/v1/outbox", timeout=5)[0] == 200), "the clinic opens")

    def become_whole(self) -> None:
        if not CONTROL:
            self.away.start()
        need(until(90, lambda: mail(self.clinic).get("caught_up")), "the clinic catches up")
