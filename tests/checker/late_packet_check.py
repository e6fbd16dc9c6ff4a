"""Repeats the clients' datagrams after the keys of their rejected writes have become valid."""

import contextlib
import socket
import struct
import threading
import time
from collections import Counter
from collections.abc import Iterator

from client_checks import LONG_TIMEOUT_MS, judge_record, start_udp_load
from test_bed import TestBed

MIN_REJECTION_COUNT = 8
UDP_HEADER_SIZE = 8
REPLAY_BATCH_SIZE = 64

Datagram = tuple[bytes, tuple[str, int]]


@contextlib.contextmanager
def record_datagrams() -> Iterator[list[Datagram]]:
    """Requires the check's own network namespace, in which only its clients send."""
    datagrams: list[Datagram] = []
    stop_event = threading.Event()

    def read_datagrams(raw_socket: socket.socket) -> None:
        while True:
            try:
                packet = raw_socket.recv(1 << 16)
            except TimeoutError:
                if stop_event.is_set():
                    return
                continue
            ip_header_size = 4 * (packet[0] & 0xF)
            (port,) = struct.unpack_from("!H", packet, ip_header_size + 2)
            destination = (socket.inet_ntoa(packet[16:20]), port)
            datagrams.append((packet[ip_header_size + UDP_HEADER_SIZE :], destination))

    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP) as raw_socket:
        raw_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        raw_socket.settimeout(0.02)
        thread = threading.Thread(target=read_datagrams, args=(raw_socket,))
        thread.start()
        try:
            yield datagrams
        finally:
            stop_event.set()
            thread.join()


def replay_datagrams(datagrams: list[Datagram]) -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        for index, (payload, destination) in enumerate(datagrams):
            sender.sendto(payload, destination)
            if index % REPLAY_BATCH_SIZE == 0:
                time.sleep(0.001)  # Keeps the receivers' socket buffers from overflowing.


def check_udp_late_packets(bed: TestBed) -> Counter[str]:
    assert bed.has_filter
    load = start_udp_load(bed, LONG_TIMEOUT_MS)
    counts: Counter[str] = Counter()
    while counts["registered_keys"] < MIN_REJECTION_COUNT:
        streams = load.prepare_streams()
        with record_datagrams() as datagrams:
            load.start_streams(streams)
            load.wait_for_streams(streams)
        counts.update(registered_keys=load.register_rejected_keys(streams), replayed=len(datagrams))
        replay_datagrams(datagrams)
        load.record_for(0.02)
        load.finish_streams(streams)
    return counts + judge_record(load)
