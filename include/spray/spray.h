/* libspray: reliable one-sided writes over a packet-spraying transport. See libspray(3).
 *
 * Every function may be called from any thread, concurrently, except that no call on an endpoint
 * may overlap or follow its spray_close_endpoint. A function that returns spray_result has no
 * effect when it fails, and spray_get_last_error then describes the cause. The exceptions are
 * SPRAY_ERROR_OUT_OF_MEMORY and SPRAY_ERROR_SYSTEM on an open endpoint, which may have failed for
 * ever: it then sends, places and acknowledges nothing, and must be closed.
 */
#ifndef SPRAY_SPRAY_H
#define SPRAY_SPRAY_H

/* NOLINTBEGIN: this header is C, to which the C++ checks do not apply. */

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define SPRAY_EXPORT __attribute__((visibility("default")))

#define SPRAY_ADDRESS_SIZE 192
#define SPRAY_MAX_COMPACT_ADDRESS_SIZE 162
#define SPRAY_SHORT_COMPACT_ADDRESS_SIZE 50
#define SPRAY_MAX_WRITE_SIZE (UINT64_C(64) << 30)
/* Per endpoint: writes that were posted and whose completion has not been polled. */
#define SPRAY_MAX_OUTSTANDING_WRITES (UINT32_C(1) << 20)
#define SPRAY_WAIT_FOREVER INT64_C(-1)

/* The immediate result of a call. Network failures arrive later, as a spray_write_status. */
typedef enum spray_result {
  SPRAY_SUCCESS = 0,
  SPRAY_ERROR_INVALID_ARGUMENT, /* An argument, option or environment variable is invalid. */
  SPRAY_ERROR_QUEUE_FULL,       /* Poll completions, then post again. */
  SPRAY_ERROR_OUT_OF_MEMORY,
  SPRAY_ERROR_SYSTEM /* A system call failed, or the simulated cluster is unreachable. */
} spray_result;

typedef enum spray_write_status {
  SPRAY_WRITE_OK = 0,        /* Every byte is in the peer's memory. */
  SPRAY_WRITE_TIMEOUT,       /* The peer has ended, or did not answer for the timeout. */
  SPRAY_WRITE_INVALID_KEY,   /* The peer has no region with this key. */
  SPRAY_WRITE_OUT_OF_BOUNDS, /* The range is not inside the region. */
  SPRAY_WRITE_FLUSHED,       /* An earlier write to this peer failed. */
  SPRAY_WRITE_HOST_CRASHED   /* Simulated cluster only: the sender's host or a server failed. */
} spray_write_status;

typedef struct spray_endpoint spray_endpoint;

/* Names a peer on one endpoint. */
typedef uint32_t spray_peer;

/* Names a registered region. Whoever holds the endpoint's address and the key can write to it. */
typedef uint32_t spray_key;

/* Names an endpoint until it closes. The bytes are independent of the processor's byte order; send
 * them to peers over any channel that you trust. */
typedef struct spray_address {
  uint8_t bytes[SPRAY_ADDRESS_SIZE];
} spray_address;

/* A field that is 0 or NULL takes the value of its environment variable, or else the default. */
typedef struct spray_options {
  /* SPRAY_CLUSTER: "HOST:PORT" of `spray serve`. Default: none, which selects UDP. */
  const char* cluster;
  /* SPRAY_NIC: simulated cluster only. The NIC id in decimal. Default: any free NIC. */
  const char* nic;

  /* The remaining fields apply to UDP only. */

  /* SPRAY_ADDRESSES: comma-separated local IP addresses or interface names. Plane p uses entry
   * p modulo their count. Default: "127.0.0.1". */
  const char* addresses;
  /* SPRAY_PLANES: 1 to 8, equal at both ends. Default: 8. */
  uint32_t plane_count;
  /* SPRAY_PORTS_PER_PLANE: source ports of one plane, 1 to 64. Default: 4. */
  uint32_t ports_per_plane;
  /* SPRAY_PORT: plane p receives on this port plus p. Default: the first of a free range. */
  uint32_t port;
  /* SPRAY_MTU: payload bytes of a packet, equal at both ends. Default: from the interfaces. */
  uint32_t mtu;
  /* SPRAY_TIMEOUT_MS: writes fail when the peer has not answered for this long. Default: 5000. */
  uint32_t timeout_ms;
} spray_options;

/* The peer gets a SPRAY_COMPLETION_RECEIVE that carries `immediate`. */
#define SPRAY_WRITE_WITH_IMMEDIATE 1U
/* Until this write completes, its connection goes before the others at both ends. The writes to one
 * peer keep their order, so the earlier ones share the priority. */
#define SPRAY_WRITE_HIGH_PRIORITY 2U
/* A hint: this write is `round`, 1 to SPRAY_MAX_ROUND, of a pairwise exchange, in which every
 * member writes about the same size to rank + `round`, with a few writes open. It changes only
 * timing. */
#define SPRAY_WRITE_ROUND(round) ((round)*8U)
#define SPRAY_MAX_ROUND 4095U
/* A hint in place of SPRAY_WRITE_ROUND: `count` more writes of about this size, up to
 * SPRAY_MAX_HINT_COUNT, follow to the same peer, each about a round trip after the previous one, as
 * a ring's rounds do. It changes only timing. */
#define SPRAY_WRITE_SUCCESSORS(count) ((count)*8U + 4U)
/* A hint in place of those two: the peer is about to receive `count` writes of about this size at
 * once, up to SPRAY_MAX_HINT_COUNT, as an expert of an uneven all-to-all does. It changes only
 * timing. */
#define SPRAY_WRITE_FAN_IN(count) ((count)*8U + 0x4004U)
#define SPRAY_MAX_HINT_COUNT 2047U

typedef struct spray_write {
  spray_peer peer;
  spray_key key;          /* Of a region of the peer. */
  uint64_t remote_offset; /* From the start of that region. */
  const void* source;     /* Needs no registration. Keep it unchanged until the completion. */
  uint64_t size;          /* 0 to SPRAY_MAX_WRITE_SIZE. */
  uint64_t context;       /* Returned in the sender's completion. */
  uint32_t immediate;
  uint32_t flags; /* The SPRAY_WRITE_ flags and hints above. */
} spray_write;

typedef enum spray_completion_kind {
  SPRAY_COMPLETION_SEND,   /* A write that this endpoint posted has ended. */
  SPRAY_COMPLETION_RECEIVE /* A peer's write with immediate, and its earlier writes, are placed. */
} spray_completion_kind;

typedef struct spray_completion {
  spray_completion_kind kind;
  spray_write_status status; /* Always SPRAY_WRITE_OK for SPRAY_COMPLETION_RECEIVE. */
  spray_peer peer;           /* Valid for spray_post_writes, even without spray_connect_peer. */
  uint32_t immediate;        /* SPRAY_COMPLETION_RECEIVE only. */
  uint64_t context;          /* SPRAY_COMPLETION_SEND only. */
  uint64_t size;
} spray_completion;

/* Totals since the endpoint opened. */
typedef struct spray_counters {
  uint64_t data_packets; /* First transmissions. */
  uint64_t retransmitted_packets;
  uint64_t spurious_packets;    /* Data packets that arrived when already placed. */
  uint64_t control_packets;     /* Acknowledgements and probes sent. */
  uint64_t rejected_packets;    /* Stale connection, unknown key or range out of bounds. */
  uint64_t stray_datagrams;     /* UDP: not addressed to this endpoint, or from an unknown peer. */
  uint64_t malformed_datagrams; /* UDP: wrong size, version or checksum. */
  uint64_t send_errors;         /* UDP: datagrams that the kernel refused to send. */
} spray_counters;

/* What an endpoint has observed on one plane since it opened, in data packets. Spraying loads the
 * planes alike, so a plane that differs from the others has a fault on some of its paths. */
typedef struct spray_plane_evidence {
  uint64_t sent_packets; /* With retransmissions. */
  uint64_t lost_packets; /* Of the sent: declared lost, and not known to have arrived. */
  uint64_t
      late_packets; /* Of the sent: far behind those sent with them on other planes. Not on UDP. */
  uint64_t received_packets; /* With duplicates, and with the next three. */
  uint64_t marked_packets;   /* Received with an ECN mark. */
  uint64_t trimmed_packets;  /* Received as a header only. Not on UDP. */
  uint64_t corrupt_packets;  /* Received with a damaged payload. */
  uint64_t port_outages;     /* Times that the own port signalled link down. Not on UDP. */
} spray_plane_evidence;

/* A planned outage. A fabric link has a leaf and a spine, a NIC's link only a NIC, and a switch
 * only its own index; the other coordinates are SPRAY_ANY. With none, it is the whole plane. */
typedef struct spray_drain {
  uint32_t plane;
  uint32_t leaf; /* These three: simulated cluster only. */
  uint32_t spine;
  uint32_t nic;
  uint64_t delay_ns;    /* Until the outage, up to SPRAY_MAX_DRAIN_NS. */
  uint64_t duration_ns; /* The same limit. 0 cancels the earlier drains of the component. */
} spray_drain;

#define SPRAY_ANY UINT32_MAX
#define SPRAY_MAX_DRAIN_NS UINT64_C(2592000000000000) /* 30 days. */

/* Opens an endpoint. `options` may be NULL. */
SPRAY_EXPORT spray_result spray_open_endpoint(const spray_options* options,
                                              spray_endpoint** endpoint);

/* Revokes all regions and abandons outstanding writes: the library touches none of their memory
 * after this call. `endpoint` may be NULL. On UDP the call waits until each recent sender has its
 * last acknowledgement: for a round trip, or up to the timeout if one is stopped or cut off. */
SPRAY_EXPORT void spray_close_endpoint(spray_endpoint* endpoint);

SPRAY_EXPORT spray_result spray_get_address(spray_endpoint* endpoint, spray_address* address);

/* Stores a short form of `address` in `bytes`, which has SPRAY_MAX_COMPACT_ADDRESS_SIZE bytes, and
 * its length in `size`. libspray(3) says when that is at most 50. */
SPRAY_EXPORT spray_result spray_compress_address(const spray_address* address, uint8_t* bytes,
                                                 size_t* size);

/* Omits planes from `address`, if its short form exceeds SPRAY_SHORT_COMPACT_ADDRESS_SIZE. A peer
 * learns them at its first contact, which needs one of the remaining planes. */
SPRAY_EXPORT spray_result spray_shorten_address(spray_address* address);

/* The inverse of spray_compress_address. */
SPRAY_EXPORT spray_result spray_expand_address(const uint8_t* bytes, size_t size,
                                               spray_address* address);

/* Lets peers write [`base`, `base` + `size`), under a new random `key`. The memory must stay valid
 * until spray_revoke_memory or spray_close_endpoint returns. */
SPRAY_EXPORT spray_result spray_register_memory(spray_endpoint* endpoint, void* base, size_t size,
                                                spray_key* key);

/* As spray_register_memory, so that several endpoints can expose a region under one `key`. The key
 * must be random, and new to `endpoint`. */
SPRAY_EXPORT spray_result spray_register_memory_with_key(spray_endpoint* endpoint, void* base,
                                                         size_t size, spray_key key);

/* No peer changes a byte of the region after this call. */
SPRAY_EXPORT spray_result spray_revoke_memory(spray_endpoint* endpoint, spray_key key);

/* Returns the handle of the endpoint at `address`, the same on every call, and takes that peer out
 * of the error state. It does not wait for the network: an absent peer fails the first write. */
SPRAY_EXPORT spray_result spray_connect_peer(spray_endpoint* endpoint, const spray_address* address,
                                             spray_peer* peer);

/* Takes `peer` out of the error state, for a caller that has its handle but not its address. */
SPRAY_EXPORT spray_result spray_reset_peer(spray_endpoint* endpoint, spray_peer peer);

/* Queues `write_count` writes in order, all or none. Each yields one SPRAY_COMPLETION_SEND. A
 * failed write puts its peer in the error state, in which every later write is flushed. */
SPRAY_EXPORT spray_result spray_post_writes(spray_endpoint* endpoint, const spray_write* writes,
                                            size_t write_count);

/* Stores up to `capacity` completions, and their number in `count`. Waits for the first one for at
 * most `timeout_ns` of wall-clock time: 0 returns at once, and SPRAY_WAIT_FOREVER has no limit. */
SPRAY_EXPORT spray_result spray_poll_completions(spray_endpoint* endpoint,
                                                 spray_completion* completions, size_t capacity,
                                                 int64_t timeout_ns, size_t* count);

/* From now on spray_poll_completions may return a SPRAY_COMPLETION_RECEIVE before the write is
 * acknowledged, so that a reply can carry the acknowledgement. The next post sends it, even a post
 * of no writes, or else the library does within about a millisecond. If the process exits before
 * that without spray_close_endpoint, the write ends with SPRAY_WRITE_TIMEOUT. */
SPRAY_EXPORT spray_result spray_defer_acknowledgements(spray_endpoint* endpoint);

/* A hint: the endpoint sends no data through the component of `drain` during its outage, unless it
 * has no other route. Tell every endpoint whose packets could cross the component. */
SPRAY_EXPORT spray_result spray_plan_drain(spray_endpoint* endpoint, const spray_drain* drain);

SPRAY_EXPORT spray_result spray_get_counters(spray_endpoint* endpoint, spray_counters* counters);

/* Sets `plane_count` to the number of planes, and fills `planes` with the first `capacity` of them.
 * `planes` may be NULL if `capacity` is 0. */
SPRAY_EXPORT spray_result spray_get_plane_evidence(spray_endpoint* endpoint,
                                                   spray_plane_evidence* planes, size_t capacity,
                                                   size_t* plane_count);

/* Reads the network's clock, which never decreases: CLOCK_MONOTONIC on UDP, and the simulated time
 * on a simulated cluster. */
SPRAY_EXPORT spray_result spray_get_time(spray_endpoint* endpoint, uint64_t* time_ns);

/* Describes the calling thread's last failed call. Valid until its next failed call. */
SPRAY_EXPORT const char* spray_get_last_error(void);

/* Returns a static string, such as "ok" or "invalid_key". */
SPRAY_EXPORT const char* spray_get_status_name(spray_write_status status);

#ifdef __cplusplus
}
#endif

/* NOLINTEND */

#endif /* SPRAY_SPRAY_H */
