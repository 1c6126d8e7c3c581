"""Starts a node with a time of day of its own."""
import signal
import time

from couriers_rig import need
from guards_rig import set_time_of_day
from handrig import Node, until


def start_at(node: Node, offset_s: float) -> None:
    node.start()
    node.process.send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    set_time_of_day(node, round(offset_s))
    need(until(60, lambda: node.call("/v1/outbox", timeout=5)[0] == 200), "the node opens")


def no_date() -> float:
    """The offset of a board with no battery, which starts in 1970."""
    return 30 - time.time()
