"""Controls the preloaded libpacket_loss.so."""

import ctypes
import socket
import sys

PLANE_ADDRESSES = [f"127.0.0.{number}" for number in range(1, 9)]
LIBRARY = ctypes.CDLL(None)


def set_faults(loss_percent: float, has_dead_plane: bool) -> None:
    address = socket.inet_aton(PLANE_ADDRESSES[2] if has_dead_plane else "255.255.255.255")
    LIBRARY.set_faults(
        ctypes.c_double(loss_percent / 100), ctypes.c_uint32(int.from_bytes(address, sys.byteorder))
    )


def get_drop_counts() -> tuple[int, int]:
    """Returns the randomly lost datagrams, and the sends to the dead plane."""
    return LIBRARY.get_lost_count(), LIBRARY.get_blocked_count()
