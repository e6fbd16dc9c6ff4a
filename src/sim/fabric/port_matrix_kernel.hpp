// PortMatrix::run_ports. vector_kernels.cpp includes this file once for each instruction set.
//
// Step i of a group of ports sends the control packets that precede each port's i-th data packet,
// and then that packet. Times are those of packet words.

class PortKernel {
 public:
  [[SPRAY_KERNEL_TARGET]] PortKernel(PortMatrix& matrix, const PortMatrix::Run& run)
      : matrix_(&matrix),
        run_(run),
        group_count_((static_cast<std::uint32_t>(run.ports.size()) + kWidth - 1) / kWidth),
        origin_(packet_word::get_origin(run.horizon)) {
    const Network& network = *run.network;
    matrix.lanes.prepare_columns(2 * kWidth * group_count_);
    matrix.rejected_ports.resize(group_count_);
    std::ranges::fill(matrix.rejected_ports, 0);
    for (const std::uint32_t port : run.faulty_ports) {
      reject_port(port);
    }
    stride_ = matrix.lanes.stride;
    rows_ = reinterpret_cast<Words*>(matrix.lanes.group_rows.begin());
    marker_distances_ = network.ecn.get_short_packet_counts();
    max_data_count_ =
        std::min(static_cast<std::uint32_t>(run.peak_queue_size) / (network.mtu + kHeaderSize),
                 LaneMatrix::kMaxRowCount);
    max_control_count_ =
        std::min(network.config.control_buffer_size / kHeaderSize, kMaxControlCount);

    const bool is_last_hop = run.hop == Hop::kLeafToNic;
    min_key_offset_ = origin_ + make_order_key(network.get_hop_delay(run.hop),
                                               is_last_hop ? get_plane_salt(run.plane) : 0);
    kept_salt_mask_ =
        broadcast_word(is_last_hop ? network.hardware.get_nic_salt_mask() : kSaltMask);
    origins_ = broadcast_word(origin_);
    ecn_multipliers_ = broadcast_word(run.ecn_multiplier);
    data_durations_ = broadcast_word(network.get_timing(run.hop).full_packet_duration.count());
    control_durations_ = broadcast_word(network.get_timing(run.hop).header_duration.count());
    origin_times_ = broadcast_word(run.horizon.count() - packet_word::kHorizonTime);
    first_arrivals_ = next_event_times_ = broadcast_word(INT32_MAX);
  }

  [[SPRAY_KERNEL_TARGET]] Picoseconds run_ports() {
    load_held_rows();
    scatter_arrivals();
    HeldRows& held = *run_.held;
    held.clear();
    held.row_counts.resize(group_count_);
    for (std::uint32_t group = 0; group < group_count_; ++group) {
      run_group(group);
    }
    held.width = kWidth;
    held.horizon = run_.horizon;
    held.first_arrival = get_earliest_time(first_arrivals_);
    return held.empty() ? kNever : get_earliest_time(next_event_times_);
  }

 private:
  static constexpr std::uint32_t kMaxControlCount = 16;
  static constexpr std::uint32_t kAllLanes = (1U << kWidth) - 1;
  static constexpr int kFlagsShift = get_field_shift(offsetof(Packet, flags));
  // In the word of a control packet that has departed, whose time is the end of its transmission.
  static constexpr std::int64_t kSentFlag = INT64_MIN;

  // A vector of ports. Its data rows are `rows_`.
  struct Group {
    std::uint32_t first_port;
    std::uint32_t data_row_count;
    std::uint32_t control_row_count;
    Buffer<Packet>* output;
    Words idle_times;
    Words key_offsets;   // From the end of a transmission to the departure's key.
    Words fields;        // The plane and port of PacketWords::fields.
    Words loss_offsets;  // From the start of a transmission to the input of its draw.
    Words control_rows[kMaxControlCount];  // std::array drops the type's attributes.
  };

  struct Departures {
    Packet* end;
    unsigned lossy_lanes = 0;
  };

  void reject_port(std::uint32_t port) {
    matrix_->rejected_ports[port / kWidth] |= static_cast<std::uint8_t>(1U << port % kWidth);
  }

  [[gnu::noinline]] void reject_packet(const Packet& packet) {
    reject_port(packet.port);
    matrix_->rejected_packets.push_back(packet);
  }

  [[nodiscard]] SPRAY_KERNEL_INLINE Picoseconds get_earliest_time(Words times) const {
    return Picoseconds{origin_times_[0] + INT32_MAX -
                       static_cast<std::int64_t>(reduce_max_halves(INT32_MAX - times))};
  }

  SPRAY_KERNEL_INLINE static Words get_times(Words words) {
    return shift_right(words, packet_word::kTimeShift);
  }

  SPRAY_KERNEL_INLINE static Mask make_mask(unsigned bits) {
    return is_less(Words{}, broadcast_word(bits) & broadcast_word(1) << make_indices());
  }

  // Also sets the cursors. Those of a port's two lanes form one word.
  [[SPRAY_KERNEL_TARGET, gnu::noinline]] void load_held_rows() {
    const HeldRows& held = *run_.held;
    const auto* row = reinterpret_cast<const Words*>(held.words.begin());
    const Words changes = broadcast_word(
        held.empty() ? 0 : (held.horizon - run_.horizon).count() << packet_word::kTimeShift);
    const std::size_t stride = stride_;
    for (std::uint32_t group = 0; group < group_count_; ++group) {
      const HeldRows::RowCounts counts =
          held.empty() ? HeldRows::RowCounts{} : held.row_counts[group];
      Words cursors{};
#pragma GCC unroll 2
      for (int is_data = 0; is_data < 2; ++is_data) {
        const std::uint32_t column = kWidth * (group + (is_data != 0 ? 0 : group_count_));
        cursors += (make_indices() + column) << 32 * is_data;
        const Words steps = broadcast_word(stride << 32 * is_data);
        std::int64_t* cells = matrix_->lanes.cells.begin() + column;
        for (const Words* const end = row + (is_data != 0 ? counts.data : counts.control);
             row != end; ++row, cells += stride) {
          const Mask has_packet = is_packet(*row);
          *reinterpret_cast<Words*>(cells) = add_if(has_packet, *row, changes);
          cursors = add_if(has_packet, cursors, steps);
        }
      }
      reinterpret_cast<Words*>(matrix_->lanes.cursors.begin())[group] = cursors;
    }
  }

  // Stores the words of kWidth `packets`. Returns a bit for each that has no valid word.
  SPRAY_KERNEL_INLINE static unsigned encode_packets(const Packet* packets, Words origins,
                                                     Words& words) {
    const WordPairs pairs = load_pairs(packets);
    const Words keys = add_wrapping(pairs.first, origins);
    constexpr std::int64_t kMark = std::int64_t{PacketFlags::kEcn} << kFlagsShift;
    const Words flags = pairs.second & std::int64_t{0xff} << kFlagsShift;
    words = keys << packet_word::kKeyShift | (pairs.second & packet_word::kStripeMask) |
            shift_right(flags & kMark, kFlagsShift - packet_word::kMarkShift);
    const Mask is_regular =
        is_equal(flags & ~kMark, broadcast_word(kMark * PacketFlags::kFullSize)) |
        is_equal(flags, broadcast_word(kMark * PacketFlags::kControl));
    return get_bits(is_regular & is_less(broadcast_word(-1), check_time_range(keys))) ^ kAllLanes;
  }

  // A store that misses the L1 cache waits for the stores before it, but a prefetch does not. So a
  // chunk's cells are found first, and written afterwards.
  [[SPRAY_KERNEL_TARGET, gnu::noinline]] void scatter_arrivals() {
    constexpr std::uint32_t kChunkSize = 64;
    Buffer<Packet>& arrivals = *run_.arrivals;
    const Packet* const end = arrivals.reserve_tail(kWidth);
    std::int64_t* const cells = matrix_->lanes.cells.begin();
    std::uint32_t* const cursors = matrix_->lanes.cursors.begin();
    const std::uint32_t stride = stride_;
    const std::uint32_t cell_count = LaneMatrix::kMaxRowCount * stride;
    const Words origins = broadcast_word(-origin_);
    Words words[kChunkSize / kWidth];
    std::array<std::uint32_t, kChunkSize> indices;
    for (const Packet* packets = arrivals.begin(); packets < end;) {
      std::size_t count = 0;
      for (; count < kChunkSize && packets < end; count += kWidth, packets += kWidth) {
        for (std::uint32_t index = 0; index < kWidth; index += kCacheLineSize / sizeof(Packet)) {
          prefetch_ahead(packets + index);
        }
        unsigned invalid_packets = encode_packets(packets, origins, words[count / kWidth]);
        if (invalid_packets != 0 || packets + kWidth > end) [[unlikely]] {
          find_irregular_cells({packets, end}, invalid_packets, &indices[count]);
          continue;
        }
#pragma GCC unroll 8
        for (std::uint32_t offset = 0; offset < kWidth; ++offset) {
          std::uint32_t& cursor = cursors[PortLanes::get_lane(packets[offset])];
          const std::uint32_t index = cursor;
          indices[count + offset] = index;
          if (index < cell_count) [[likely]] {
            cursor = index + stride;
            prefetch_line(cells + index);
          } else {
            indices[count + offset] = cell_count;
            reject_packet(packets[offset]);
          }
        }
      }
      asm("" : "+m"(words), "+m"(indices));  // Or GCC would keep them in registers.
      for (std::size_t first = 0; first < count; first += kWidth) {
#pragma GCC unroll 8
        for (std::uint32_t offset = 0; offset < kWidth; ++offset) {
          cells[indices[first + offset]] = words[first / kWidth][offset];
        }
      }
    }
    cells[cell_count] = packet_word::kPadding;
    arrivals.clear();
  }

  // Sets kWidth `indices`.
  [[gnu::noinline]] void find_irregular_cells(std::span<const Packet> packets,
                                              unsigned invalid_packets, std::uint32_t* indices) {
    const std::uint32_t cell_count = LaneMatrix::kMaxRowCount * stride_;
    std::fill_n(indices, kWidth, cell_count);
    for (std::uint32_t offset = 0; offset < kWidth && offset < packets.size(); ++offset) {
      std::uint32_t& cursor = matrix_->lanes.cursors[PortLanes::get_lane(packets[offset])];
      if ((invalid_packets >> offset & 1) == 0 && cursor < cell_count) {
        indices[offset] = std::exchange(cursor, cursor + stride_);
      } else {
        reject_packet(packets[offset]);
      }
    }
  }

  // Replaces the words of `lanes` in `row_count` vectors, `stride` words apart, by padding.
  [[gnu::noinline]] void reject_words(std::int64_t* words, std::size_t stride,
                                      std::uint32_t row_count, unsigned lanes,
                                      std::uint32_t first_lane) {
    for (; lanes != 0; lanes &= lanes - 1) {
      const auto column = static_cast<std::uint32_t>(std::countr_zero(lanes));
      for (std::uint32_t row = 0; row < row_count; ++row) {
        const std::int64_t word =
            std::exchange(words[row * stride + column], packet_word::kPadding);
        if (word != packet_word::kPadding) {
          matrix_->rejected_packets.push_back(
              packet_word::decode_packet(word, origin_, run_.plane, first_lane + 2 * column));
        }
      }
    }
  }

  SPRAY_KERNEL_INLINE void run_group(std::uint32_t index) {
    Group group;
    group.first_port = kWidth * index;
    std::int64_t* const data_cells = matrix_->lanes.cells.begin() + group.first_port;
    std::int64_t* const control_cells = data_cells + kWidth * group_count_;
    const Words cursors = load_words(&matrix_->lanes.cursors[2 * group.first_port]);
    const std::uint64_t max_cursors = reduce_max_halves(cursors);
    group.data_row_count = static_cast<std::uint32_t>(max_cursors >> 32) / stride_;
    group.control_row_count = static_cast<std::uint32_t>(max_cursors) / stride_;
    run_.held->row_counts[index] = {};
    if (group.data_row_count + group.control_row_count == 0) {
      return;
    }

    const std::span<Port> ports = run_.ports.subspan(
        group.first_port, std::min<std::size_t>(kWidth, run_.ports.size() - group.first_port));
    std::array<Port, kWidth> padded_ports;
    Port* states = ports.data();
    if (ports.size() < kWidth) [[unlikely]] {
      std::ranges::copy(ports, states = padded_ports.data());
    }
    const WordPairs old_states = load_pairs(states);
    const Words idle_times = old_states.first - origin_times_;
    group.idle_times = select_words(is_less(idle_times, Words{}), Words{}, idle_times);
    unsigned rejected_lanes =
        matrix_->rejected_ports[index] |
        get_bits(
            is_less(Words{}, old_states.second) |
            is_less(broadcast_word(packet_word::kEndTime), idle_times) |
            is_less(broadcast_word((max_control_count_ + 1) * stride_ - 1), cursors & UINT32_MAX));
    if (rejected_lanes != 0) [[unlikely]] {
      reject_words(data_cells, stride_, group.data_row_count, rejected_lanes,
                   2 * group.first_port + 1);
      reject_words(control_cells, stride_, group.control_row_count, rejected_lanes,
                   2 * group.first_port);
      group.control_row_count = std::min(group.control_row_count, kMaxControlCount);
      group.idle_times = select_words(make_mask(rejected_lanes), Words{}, group.idle_times);
    }

    const std::uint32_t sorted_count = take_rows(data_cells, stride_, group.data_row_count, rows_);
    sort_columns(rows_ + sorted_count, group.data_row_count - sorted_count);
    set_links(group);
    rejected_lanes |= group.control_row_count <= 4   ? send_packets<4>(group, control_cells)
                      : group.control_row_count <= 8 ? send_packets<8>(group, control_cells)
                                                     : send_packets<16>(group, control_cells);
    clear_rows(rows_, group.data_row_count);
    store_pairs(states, kAllLanes,
                {select_words(make_mask(rejected_lanes), old_states.first,
                              group.idle_times + origin_times_),
                 old_states.second});
    if (ports.size() < kWidth) [[unlikely]] {
      std::copy_n(states, ports.size(), ports.data());
    }
  }

  SPRAY_KERNEL_INLINE void set_links(Group& group) const {
    group.output =
        &run_.outputs[run_.hop == Hop::kLeafToNic ? group.first_port / kNicBlockSize : 0];
    group.key_offsets = broadcast_word(min_key_offset_);
    if (run_.cable_delays != nullptr) {
      group.key_offsets =
          add_wrapping(group.key_offsets, load_half_words(run_.cable_delays + group.first_port)
                                              << kSaltBitCount);
    }
    group.fields = (make_indices() + group.first_port) << get_field_shift(offsetof(Packet, port)) |
                   std::int64_t{run_.plane} << get_field_shift(offsetof(Packet, plane));
    group.loss_offsets =
        run_.loss_offsets == nullptr
            ? Words{}
            : add_wrapping(load_words(run_.loss_offsets + group.first_port), origin_times_);
  }

  // For up to kControlCount control packets a port. Returns the lanes that it has rejected.
  template <int kControlCount>
  [[SPRAY_KERNEL_TARGET, gnu::noinline]] unsigned send_packets(Group& group,
                                                               std::int64_t* control_cells) {
#pragma GCC unroll 16
    for (int row = 0; row < kControlCount; ++row) {
      Words& cell = *reinterpret_cast<Words*>(control_cells + row * std::size_t{stride_});
      group.control_rows[row] = cell;
      cell = broadcast_word(packet_word::kPadding);
    }
    apply_sorting_network<kControlCount>(group.control_rows);
    unsigned rejected_lanes = 0;
    while (const unsigned lanes = try_send_packets<kControlCount>(group)) {
      reject_words(reinterpret_cast<std::int64_t*>(rows_), kWidth, group.data_row_count, lanes,
                   2 * group.first_port + 1);
      reject_words(reinterpret_cast<std::int64_t*>(group.control_rows), kWidth, kControlCount,
                   lanes, 2 * group.first_port);
      rejected_lanes |= lanes;
    }
    return rejected_lanes;
  }

  // Returns the lanes in which two keys tie or the queue exceeds its peak. If there is one, nothing
  // has changed.
  template <int kControlCount>
  SPRAY_KERNEL_INLINE unsigned try_send_packets(Group& group) {
    const Words horizons = broadcast_word(packet_word::kHorizonTime);
    Words controls[kControlCount];
    Mask failed_lanes{};
#pragma GCC unroll 16
    for (int row = 0; row < kControlCount; ++row) {
      controls[row] = group.control_rows[row];
      if (row != 0) {
        failed_lanes = failed_lanes |
                       is_packet(controls[row]) & have_equal_keys(controls[row - 1], controls[row]);
      }
    }
    Words idle_times = group.idle_times;
    Words sent_counts{};
    Words start_times[LaneMatrix::kMaxRowCount + 1];
    const Words* const rows = rows_;
    const Words* const peak_rows = rows + max_data_count_;
    PrefetchQueue& prefetch_queue = *run_.prefetch_queue;
    std::size_t step_count = 0;
    for (;; ++step_count) {
      prefetch_queue.load_lines<CacheLevel::kL2, kWidth / 2>();
      const Words times = send_control_packets(controls, get_times(rows[step_count]), idle_times);
      start_times[step_count] = times;
      failed_lanes =
          failed_lanes | is_less(get_times(peak_rows[step_count]), min_halves(times + 1, horizons));
      const Mask is_sent = is_less(times, horizons);
      if (get_bits(is_sent) == 0) {
        break;
      }
      failed_lanes =
          failed_lanes | (is_sent & have_equal_keys(rows[step_count], rows[step_count + 1]));
      idle_times = select_words(is_sent, times + data_durations_, idle_times);
      sent_counts = add_if(is_sent, sent_counts, broadcast_word(1));
    }
    if (get_bits(failed_lanes) != 0) [[unlikely]] {
      return get_bits(failed_lanes);
    }

    Departures departures{group.output->reserve_tail(kWidth * (step_count + kControlCount))};
    for (std::size_t step = 0; step < step_count; ++step) {
      store_departures(group, get_bits(is_less(start_times[step], horizons)), rows[step],
                       start_times[step], data_durations_,
                       get_data_flags(rows + step, start_times[step]), departures);
    }
#pragma GCC unroll 16
    for (Words& words : controls) {
      const Mask is_sent = is_less(words, Words{});
      store_departures(group, get_bits(is_sent), words,
                       get_times(words & ~kSentFlag) - control_durations_, control_durations_,
                       broadcast_word(std::int64_t{PacketFlags::kControl} << kFlagsShift),
                       departures);
      words = select_words(is_sent, broadcast_word(packet_word::kPadding), words);
    }
    commit_departures(*group.output, departures);
    group.idle_times = max_halves(idle_times, horizons);
    hold_packets(group, controls, sent_counts);
    return 0;
  }

  // Sends those that precede the data packets that arrive at `data_times`, and returns the start
  // times of these. `controls` is a queue for each port; a sent packet moves to its back.
  template <int kControlCount>
  SPRAY_KERNEL_INLINE Words send_control_packets(Words (&controls)[kControlCount], Words data_times,
                                                 Words& idle_times) const {
    const Words horizons = broadcast_word(packet_word::kHorizonTime);
    Words control_times = max_halves(idle_times, get_times(controls[0]));
    Words start_times = max_halves(idle_times, data_times);
    Mask is_due = is_less(control_times, min_halves(start_times + 1, horizons));
    // The first iteration is unconditional, since a branch on it would be unpredictable.
    do {
      const Words end_times = control_times + control_durations_;
      idle_times = select_words(is_due, end_times, idle_times);
      const Words sent_words = (controls[0] & ((std::int64_t{1} << packet_word::kTimeShift) - 1)) |
                               end_times << packet_word::kTimeShift | kSentFlag;
#pragma GCC unroll 16
      for (int row = 0; row + 1 < kControlCount; ++row) {
        controls[row] = select_words(is_due, controls[row + 1], controls[row]);
      }
      controls[kControlCount - 1] = select_words(is_due, sent_words, controls[kControlCount - 1]);
      control_times = max_halves(idle_times, get_times(controls[0]));
      start_times = max_halves(idle_times, data_times);
      is_due = is_less(control_times, min_halves(start_times + 1, horizons));
    } while (__builtin_expect(get_bits(is_due) != 0, 0));
    return start_times;
  }

  // In their position in PacketWords::fields.
  SPRAY_KERNEL_INLINE Words get_data_flags(const Words* row, Words start_times) const {
    constexpr std::int64_t kMark = std::int64_t{PacketFlags::kEcn} << kFlagsShift;
    const Words flags =
        (*row << (kFlagsShift - packet_word::kMarkShift) & kMark) | kMark * PacketFlags::kFullSize;
    // The first level has the lowest threshold.
    if (get_bits(is_less(start_times, get_times(row[marker_distances_[0]]))) == kAllLanes) {
      return flags;
    }
    const Words keys = add_wrapping(shift_right(*row, packet_word::kKeyShift), origins_);
    const Words markers =
        gather_by_table(row, marker_distances_, multiply_wrapping(keys, ecn_multipliers_));
    return select_words(is_less(start_times, get_times(markers)), flags,
                        broadcast_word(kMark * (PacketFlags::kFullSize | PacketFlags::kEcn)));
  }

  SPRAY_KERNEL_INLINE void store_departures(const Group& group, unsigned lanes, Words words,
                                            Words start_times, Words durations, Words flags,
                                            Departures& departures) const {
    const Words keys = (start_times + durations) << kSaltBitCount |
                       (shift_right(words, packet_word::kKeyShift) & kept_salt_mask_);
    for (std::uint32_t index = 0; index < kWidth; index += kCacheLineSize / sizeof(Packet)) {
      prefetch_ahead(departures.end + index, 8 * kCacheLineSize);
    }
    store_pairs(departures.end, lanes,
                {add_wrapping(keys, group.key_offsets),
                 (words & packet_word::kStripeMask) | flags | group.fields});
    departures.end += std::popcount(lanes);
    if (run_.loss_offsets != nullptr) {
      // mix_bits without its last step, which changes none of the 31 highest bits.
      Words draws = add_wrapping(start_times, group.loss_offsets);
      draws = multiply_wrapping(draws ^ shift_right(draws, 30), broadcast_word(kMixFactors[0]));
      draws = multiply_wrapping(draws ^ shift_right(draws, 27), broadcast_word(kMixFactors[1]));
      departures.lossy_lanes |=
          lanes &
          get_bits(is_less(shift_right(draws, 33),
                           broadcast_word((run_.background_loss.get_max_draw() >> 33) + 1)));
    }
  }

  void commit_departures(Buffer<Packet>& output, Departures departures) {
    const std::size_t begin = output.size();
    output.set_end(departures.end);
    if (departures.lossy_lanes != 0) [[unlikely]] {
      matrix_->lossy_ranges.push_back({&output, begin, output.size()});
    }
  }

  template <int kControlCount>
  SPRAY_KERNEL_INLINE void hold_packets(const Group& group, const Words (&controls)[kControlCount],
                                        Words sent_counts) {
    HeldRows& held = *run_.held;
    auto* const control_rows = reinterpret_cast<Words*>(
        held.words.reserve_tail(kWidth * (group.data_row_count + kControlCount + 1)));
    std::uint32_t control_count = 0;
#pragma GCC unroll 16
    for (int row = 0; row < kControlCount; ++row) {
      control_rows[row] = controls[row];
      control_count += get_bits(is_packet(controls[row])) != 0 ? 1 : 0;
    }
    Words* const data_rows = control_rows + control_count;
    const Words* const rows = rows_;
    std::size_t data_count = 0;
    while (get_bits(is_packet(data_rows[data_count] =
                                  gather_words(rows + data_count, sent_counts))) != 0) {
      ++data_count;
    }
    held.words.set_end(reinterpret_cast<std::int64_t*>(data_rows + data_count));
    held.row_counts[group.first_port / kWidth] = {static_cast<std::uint8_t>(control_count),
                                                  static_cast<std::uint8_t>(data_count)};

    const Words first_words = min_words(controls[0], data_rows[0]);
    const Words arrival_times =
        select_words(is_packet(first_words), get_times(first_words), broadcast_word(INT32_MAX));
    first_arrivals_ = min_halves(first_arrivals_, arrival_times);
    next_event_times_ = min_halves(next_event_times_, max_halves(arrival_times, group.idle_times));
  }

  PortMatrix* matrix_;
  PortMatrix::Run run_;
  std::uint32_t group_count_;
  std::uint32_t stride_;
  std::uint32_t max_data_count_;
  std::uint32_t max_control_count_;
  OrderKey origin_;
  OrderKey min_key_offset_;
  Words* rows_;
  const std::uint8_t* marker_distances_;
  Words kept_salt_mask_;
  Words origins_;
  Words origin_times_;
  Words ecn_multipliers_;
  Words data_durations_;
  Words control_durations_;
  Words first_arrivals_;  // Of the held packets, like the next one. INT32_MAX for none.
  Words next_event_times_;
};

[[SPRAY_KERNEL_TARGET]] Picoseconds run_ports(PortMatrix& matrix, const PortMatrix::Run& run) {
  return PortKernel(matrix, run).run_ports();
}
