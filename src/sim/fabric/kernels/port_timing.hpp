// When the packets of two groups of ports start their transmissions. vector_kernels.cpp includes
// this file once for each instruction set.
//
// A word has the time of a port of the first group in its lower half, and that of a port of the
// second in its upper half. Step i sends the control packets that precede each port's i-th data
// packet, and then that packet.

inline constexpr std::uint32_t kMaxControlCount = 32;  // Of a port in one run.
// Above every time of a packet word.
inline constexpr std::int64_t kSentFlag = std::int64_t{1} << (63 - packet_word::kTimeShift);

SPRAY_KERNEL_INLINE Words broadcast_halves(std::int64_t value) {
  return broadcast_word(value << 32 | value);
}

// The times of two vectors of packet words.
SPRAY_KERNEL_INLINE Words pack_times(Words lower, Words upper) {
  return merge_halves(get_times(lower), shift_right(upper, packet_word::kTimeShift - 32));
}

// The lower halves if `shifts` are 0, and the upper ones if they are 32.
SPRAY_KERNEL_INLINE Words get_half(Words times, Words shifts) {
  return reinterpret_cast<Words>(reinterpret_cast<UnsignedWords>(times) >>
                                 reinterpret_cast<UnsignedWords>(shifts)) &
         UINT32_MAX;
}

struct PortTiming {
  Words data_durations;
  Words control_durations;
  Words idle_times;  // At least the horizon after a run.
  // Arrival times, in order. A run replaces those of the sent packets by kSentFlag plus their
  // start.
  Words control_times[kMaxControlCount];  // std::array drops the type's attributes.
  // Of the data rows, up to one in which no packet starts before the horizon.
  Words start_times[LaneMatrix::kMaxRowCount + 1];
};

// Rotates each port's `queue` back by as many entries as have kSentFlag.
template <int kControlCount>
SPRAY_KERNEL_INLINE void restore_control_order(Words (&queue)[kControlCount]) {
  Words sent_counts{};
#pragma GCC unroll 32
  for (const Words times : queue) {
    sent_counts += shift_right(times & broadcast_halves(kSentFlag),
                               std::countr_zero(std::uint64_t{kSentFlag}));
  }
  constexpr int kBitCount = std::countr_zero(unsigned{kControlCount});
#pragma GCC unroll 5
  for (int bit = 0; bit < kBitCount; ++bit) {
    const Words bits = broadcast_halves(1 << bit);
    const HalfMask is_rotated = is_half_at_most(bits, sent_counts & bits);
    Words rotated[kControlCount];
#pragma GCC unroll 32
    for (int row = 0; row < kControlCount; ++row) {
      rotated[row] = select_halves(
          is_rotated, queue[(row + kControlCount - (1 << bit)) % kControlCount], queue[row]);
    }
#pragma GCC unroll 32
    for (int row = 0; row < kControlCount; ++row) {
      queue[row] = rotated[row];
    }
  }
}

// For the data packets in `lower_rows` and `upper_rows`, and kControlCount control times.
template <int kControlCount>
SPRAY_KERNEL_INLINE void compute_start_times(const Words* lower_rows, const Words* upper_rows,
                                             PortTiming& timing) {
  // A sent packet moves to the back. Each port's entries stay in ascending order, so that a maximum
  // can take the place of a selection.
  Words queue[kControlCount];
#pragma GCC unroll 32
  for (int row = 0; row < kControlCount; ++row) {
    queue[row] = timing.control_times[row];
  }
  const Words last_times = broadcast_halves(packet_word::kHorizonTime - 1);
  const Words sent_flags = broadcast_halves(kSentFlag);
  const Words data_durations = timing.data_durations;
  const Words control_durations = timing.control_durations;
  Words idle_times = timing.idle_times;
  for (std::size_t step = 0;; ++step) {
    const Words arrival_times = pack_times(lower_rows[step], upper_rows[step]);
    Words start_times = max_halves(idle_times, arrival_times);
    Words control_times = max_halves(idle_times, queue[0]);
    HalfMask is_due = is_half_at_most(control_times, min_halves(start_times, last_times));
    // The first iteration is unconditional, since a branch on it would be unpredictable.
    do {
      idle_times = max_halves_if(is_due, idle_times, control_times + control_durations);
#pragma GCC unroll 32
      for (int row = 0; row < kControlCount; ++row) {
        queue[row] = max_halves_if(is_due, queue[row],
                                   row + 1 < kControlCount ? queue[(row + 1) % kControlCount]
                                                           : control_times | sent_flags);
      }
      start_times = max_halves(idle_times, arrival_times);
      control_times = max_halves(idle_times, queue[0]);
      is_due = is_half_at_most(control_times, min_halves(start_times, last_times));
    } while (__builtin_expect(has_true_half(is_due), 0));
    timing.start_times[step] = start_times;
    const HalfMask is_sent = is_half_at_most(start_times, last_times);
    if (!has_true_half(is_sent)) {
      break;
    }
    idle_times = max_halves_if(is_sent, idle_times, start_times + data_durations);
  }
  timing.idle_times = max_halves(idle_times, broadcast_halves(packet_word::kHorizonTime));
  restore_control_order(queue);
#pragma GCC unroll 32
  for (int row = 0; row < kControlCount; ++row) {
    timing.control_times[row] = queue[row];
  }
}
