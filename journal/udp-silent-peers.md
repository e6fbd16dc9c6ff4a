# Silent UDP peers, and the close

## The problem

A process that had ended cost the whole timeout, which the provider [raises to 900 s](failure-policy.md). And a closing endpoint guessed from a sender's queries whether it lacked the last ACK,
which [failed](bugs/udp-close-during-outage.md) when those were lost or [late](bugs/udp-close-before-late-query.md).

## A peer that has ended

| Option | Verdict |
| --- | --- |
| `IP_RECVERR` on the planes' sockets | An error about one peer fails the next send to any other, fills the receive buffer and keeps `poll` awake. The data path would pay for it |
| A connected socket for each silent peer | A descriptor each, for thousands |
| One socket for each local address that sends only checks | Chosen. Nothing changes until a peer is silent |

An ICMP error quotes the check, with both identities, so another host cannot forge it without reading the traffic. A new endpoint on the same port returns the check itself.

Linux sends a host one ICMP error a second after a burst of six, and the transport's own probes would take them all. So the check has no timer: it leaves just before each of those.

| Evidence | Verdict |
| --- | --- |
| One refusal | Fails a paused peer if a firewall rejects one plane |
| The first refusals, at once | Fails every peer during a reload of a firewall, which TCP survives |
| A refusal on every plane, after a fifth of the timeout and at most 5 s | Chosen. The provider then fails no peer sooner than it did with its timeout of 5 s |

Seconds from `SIGKILL` to the failed write, between two namespaces with 8 planes; one run each:

| Addresses | Timeout of 5 s | Timeout of 900 s |
| --- | ---: | ---: |
| Four of IPv4 | 2.0 | 6.6 |
| One of IPv4 | 6.3, the whole timeout | 12.1 |
| One of IPv6 | | 6.3 |

One IPv4 address gains nothing at 5 s, since its eight refusals take 8 s. One refusal for each address would, at the price of the first row above.

A firewall that rejects all planes for longer than that delay cannot be told from closed ports.

## Many endpoints on a host

The kernel's limit is for each destination host, so eight refusals for each endpoint and peer [took minutes](bugs/killed-host-detected-late.md) with several ranks.
Beyond loopback one is now enough, but only from the port that took the latest acknowledged data: a firewall that has always rejected some planes then fails no paused peer.
A peer that has never sent a packet is checked on its first plane. Requiring all of its ports would have left the first all-to-all after a kill as slow as before.

Eight independent ranks still need eight refusals. The table has the seconds from the kill of eight ranks to the error of the last of eight survivors, through the NCCL plug-in,
between two namespaces with one address each, on a loaded machine. No survivor has a connection to another, so none learns of it from an abort.

| Design | Each with all eight | Each with one |
| --- | --- | --- |
| 0.4.0, with four ranks a host | 44 to over 90 | |
| One refusal, and checks from 0.5 s of silence on. The close backs off | 10.1, 13.1 | 9.4, 9.6 |
| The close also gives up silent peers on a host that refuses | 12.1, 12.1, 12.1, 14.1, 14.2, 15.2 | |
| An endpoint with a refusal also sends nothing to that host's other silent peers for a while, and its close skips them. Chosen | 9.1, 9.2, 9.2, 10.1, 10.2, 11.1 | 9.2, 10.7 |

The third row was a wrong guess: it made the first ranks fail at 6.4 s in place of 10 s, but a rank that reports its failure and closes sends densely to its other dead peers, just when the next refusal is due.

| Rejected without a trial | Reason |
| --- | --- |
| Checks on a fast timer, which would win every refusal | Hundreds of stalled senders would fill a slow port with them |
| Failing every silent peer on a host that has refused | One may only be paused |

## The liveness port

One refusal [failed a paused peer](bugs/one-refusal-fails-paused-peer.md) if a firewall began to reject that port. ICMP alone cannot give both properties: a refusal names one port, so eight ranks with a peer each need 64, and 13 s give at most 19.

| Option | Verdict |
| --- | --- |
| Send the checks in a burst, so that a refusal of a later one shows an earlier port to be open | Exact only for an endpoint that has the refusals to itself, and it cannot know that it has |
| A TCP connection to every peer, which its kernel resets at the end | Exact, but a descriptor and a handshake for each pair, and nothing for a peer that has never answered |
| A TCP reset alone | Fails every paused peer behind a firewall that resets TCP |
| One refusal and a TCP reset, or else a refusal of every port | Chosen. It sends nothing before a refusal, and the port needs no space in the address |

TCP had first been rejected for a firewall that admits only UDP. That was a wrong guess: the error queue tells such a firewall's ICMP error from a reset (Linux 5.8), and a dropped connection only brings back the slow rule.
The port is the last plane's, since a program is likelier to use the number of `SPRAY_PORT` for a TCP port of its own.

## Ranks with several endpoints

A PyTorch rank has an endpoint for each thread of each group, and [took up to 26 s](bugs/torch-killed-host-exceeds-13-s.md). A raw ICMP socket showed who got each refusal:
a rank that had one took the next one or two as well, with the queries of its failure report and of its other endpoints.
The table has the seconds until the last of eight survivors fails, with one group, four threads and one address, at a machine load of 20 to 60.

| Design | Runs |
| --- | --- |
| Before | 12.1 to 17.1 |
| An abort closes in 1 s, and gives up a connection after 0.5 s of silence | 14.1, 15.0, 15.2, 17.1 |
| It gives up at once those whose liveness port is closed, in place of that silence | 11.0, 15.1, 17.1, 18.1 |
| A report that has failed is also not repeated. Chosen | 8.0, 9.0, 9.1, 9.1, 10.0 |

The wrong guess was that the close took those refusals. The report did: it was posted again after each failure, for its whole second, first on the endpoint that had the refusal and then on the others.
Now an abort after a kill takes milliseconds, and each refusal from the fifth second on fails another rank.

Several groups still missed 13 s, until [the watch](#the-watch). Eight ranks with two groups each took 10.5 and 14.1 s, and with three 15.1 and 20.1 s. Each group fails by itself and needs the refusal of one of its own ports, so 24 groups cannot be served by 19 refusals.

| Option that was not built | Reason |
| --- | --- |
| Share the refusals among a process's endpoints | It orders them better, but adds none. It would also withhold queries from the live peers of healthy groups |
| A reset, with the refusal of another port of that host or process | Behind a firewall that resets TCP, an ordinary close of one group would fail a paused peer in another |
| A reset from a liveness port that has accepted a connection earlier | A firewall that begins to reset TCP would fail a paused peer, without rejecting any UDP port |
| An idle TCP connection to each peer, which its kernel resets | Exact, and without a rate limit. But every endpoint needs a descriptor for each peer, beside its 33, and a reset that is lost is not repeated, so all present rules would stay |

## The watch

The last option above was built after all, since it also tells a firewall's reset from a kernel's: an idle connection sends nothing that a firewall could answer.
The listener still accepts nothing, so only the watching side needs a descriptor, and that is bounded: 64 peers for an endpoint, and a sixteenth of the limit for a process. Beyond that the earlier rule applies.

| State of the watch | Rule | Reason |
| --- | --- | --- |
| Reset | Ended, if a new connection is reset too | A middlebox can reset an idle connection |
| Open | Every port must refuse | Only a firewall resets new connections beside it, unless the reset was lost |
| Refused at the peer's first packet | Every port must refuse | The peer was alive, so resets show nothing |

Each address of a peer has a watch, and that of the checked plane counts. The first version had one for a peer, which loses its reset if that link is dead.

Eight ranks with three groups and four threads each now fail after 5.1 to 5.6 s, at a machine load of 68; they took 15 to 20 s.

The cost: a peer that is killed during an outage, or by a reboot, leaves its watch open. It is then noticed as late as in 0.4.0, where one refusal had been enough. A live peer's failure was judged worse than that delay.
Accepting the connection would turn the reset into a FIN, which the kernel repeats, but needs a descriptor on both sides, and does not survive a reboot.

A peer that has never sent a packet has no watch, and one refusal cannot tell a closed port from a rejected one. Two refusals a peer would miss 13 s for eight ranks, so that case remains.

## Close

The journal had rejected a confirmation, because a satisfied sender that has exited is as silent as one in an outage. Two things separate them now: a sender that closes says so, and one that exits has a closed port.
What remains silent is a stopped sender or an outage of both directions. The close gives that 10 s, since a finished job must not hang in a lasting outage, and no protocol can both leave and be sure.

The final ACK and the request for a confirmation share a datagram. As two, the second could arrive alone.

The handshake replaces three timers and the reconstruction of the sender's state. A healthy close takes a round trip in place of 60 to 250 ms: `ring_all_reduce 16 100003 3` runs in 0.04 s.
The cost: a close waits up to the timeout, at most 10 s, for a recent sender that is stopped or cut off. It used to leave after 0.5 s.

## Two suspected mismatches with Linux

- **A step of the real-time clock** makes queued requests look stale. The kernel stamps datagrams with the same clock, so only those in the sockets at that instant are affected, and only while senders are paused.
  They get a keepalive and are repeated, as after any loss. That is from reading the code: a test would have to set the machine's clock. Nothing was changed.
- **A socket overflow reads as loss**, without `SO_RXQ_OVFL`. It does, and as a loss by congestion, to which a smaller window is the right response; a count for each socket could not say whose packets were dropped.
  Incasts of 1, 64 and 512 senders on three cores, with buffers of 4 MiB, had no overflow and no retransmission. Nothing was changed.
