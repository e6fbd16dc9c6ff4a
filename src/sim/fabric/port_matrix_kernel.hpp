// PortMatrix::run_ports. vector_kernels.cpp includes this file once for each instruction set.
//
// Step i of a group of ports sends the control packets that precede each port's i-th data packet,
// and then that packet. Times are those of packet words.

inline constexpr int kFlagsShift = get_field_shift(offsetof(Packet, flags));
inline constexpr std::int64_t kFlagUnit = std::int64_t{1} << kFlagsShift;

// The lanes of PortLanes, for full-size data and plain control packets.
struct PortLaneFormat {
  SPRAY_KERNEL_INLINE static Words select_fields(Words fields) {
    return fields & (UINT8_MAX * kFlagUnit | packet_word::kStripeMask);
  }
  SPRAY_KERNEL_INLINE static Words get_low_bits(Words fields, std::size_t /*index*/) {
    return (fields | shift_right(fields, kFlagsShift - packet_word::kMarkShift)) &
           ((1 << packet_word::kKeyShift) - 1);
  }
  // No control packet is full-size or has a mark.
  SPRAY_KERNEL_INLINE static Mask is_supported(Words minimum, Words field_union) {
    constexpr int kOtherFlags =
        UINT8_MAX & ~(PacketFlags::kEcn | PacketFlags::kControl | PacketFlags::kFullSize);
    return is_less(broadcast_word(PacketFlags::kControl * kFlagUnit - 1), minimum) &
           is_equal(field_union & kOtherFlags * kFlagUnit, Words{});
  }
  SPRAY_KERNEL_INLINE static Words get_lanes(Words fields) {
    return shift_right(fields, get_field_shift(offsetof(Packet, port)) - 1);
  }

  void reject_port(std::uint32_t port) const {
    matrix->rejected_ports[port / kWidth] |= static_cast<std::uint8_t>(1U << port % kWidth);
  }
  [[gnu::noinline]] void reject_packet(const Packet& packet) const {
    reject_port(packet.port);
    matrix->rejected_packets.push_back(packet);
  }

  PortMatrix* matrix;
};

class PortKernel {
 public:
  [[SPRAY_KERNEL_TARGET]] PortKernel(PortMatrix& matrix, const PortMatrix::Run& run)
      : matrix_(&matrix),
        run_(run),
        group_count_((static_cast<std::uint32_t>(run.ports.size()) + kWidth - 1) / kWidth),
        origin_(packet_word::get_origin(run.horizon)) {
    const Network& network = *run.network;
    matrix.lanes.prepare_columns(2 * kWidth * group_count_);
    stride_ = matrix.lanes.stride;
    rows_ = reinterpret_cast<Words*>(matrix.lanes.group_rows.begin());
    max_data_count_ =
        std::min(static_cast<std::uint32_t>(run.peak_queue_size) / (network.mtu + kHeaderSize),
                 LaneMatrix::kMaxRowCount);
    marker_distances_ = network.ecn.get_short_packet_counts();
    // The first level has the lowest threshold.
    short_queue_count_ = std::min<std::size_t>(marker_distances_[0], max_data_count_);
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
    word_changes_ = shift_left(broadcast_word((run.held->horizon - run.horizon).count()),
                               packet_word::kTimeShift);
    max_draws_ = broadcast_word((run.background_loss.get_max_draw() >> kDrawShift) + 1);
    sent_time_offsets_ = broadcast_word(std::int64_t{1} << (63 - packet_word::kTimeShift));
    horizons_ = broadcast_word(packet_word::kHorizonTime);
    last_times_ = horizons_ - 1;
    key_units_ = broadcast_word(1 << packet_word::kKeyShift);
    low_bit_masks_ = broadcast_word((std::int64_t{1} << packet_word::kTimeShift) - 1);
    stripe_masks_ = broadcast_word(packet_word::kStripeMask);
    marks_ = broadcast_word(PacketFlags::kEcn * kFlagUnit);
    full_size_flags_ = broadcast_word(PacketFlags::kFullSize * kFlagUnit);
    control_flags_ = broadcast_word(PacketFlags::kControl * kFlagUnit);
    mix_factors_[0] = broadcast_word(kMixFactors[0]);
    mix_factors_[1] = broadcast_word(kMixFactors[1]);
    first_arrivals_ = next_event_times_ = broadcast_word(INT32_MAX);
  }

  [[SPRAY_KERNEL_TARGET]] Picoseconds run_ports() {
    const PortLaneFormat format{matrix_};
    matrix_->rejected_ports.resize(group_count_);
    std::ranges::fill(matrix_->rejected_ports, 0);
    for (const std::uint32_t port : run_.faulty_ports) {
      format.reject_port(port);
    }
    set_cursors();
    scatter_packets(*run_.arrivals, origin_, format, matrix_->lanes);
    run_.arrivals->clear();

    HeldRows& held = *run_.held;
    held.words.swap(matrix_->old_words);
    old_row_ = reinterpret_cast<const Words*>(matrix_->old_words.begin());
    held.clear();
    for (std::uint32_t group = 0; group < group_count_; ++group) {
      run_group(group);
    }
    clear_rows(rows_, 0, used_row_count_);
    held.width = kWidth;
    held.horizon = run_.horizon;
    held.first_arrival = get_earliest_time(first_arrivals_);
    return held.empty() && run_.held_control_packets->empty()
               ? kNever
               : get_earliest_time(next_event_times_);
  }

 private:
  static constexpr std::uint32_t kMaxControlCount = 16;
  // mix_bits has these high bits before its last step.
  static constexpr int kDrawShift = 33;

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

  // The cursors of a port's two lanes form one word.
  SPRAY_KERNEL_INLINE void set_cursors() {
    HeldRows& held = *run_.held;
    if (held.empty()) {
      held.row_counts.resize(group_count_);
      std::ranges::fill(held.row_counts, 0);
      held.cursors.resize(kWidth * group_count_);
      std::iota(held.cursors.begin(), held.cursors.end(), 0U);
    }
    auto* const cursors = reinterpret_cast<Words*>(matrix_->lanes.cursors.begin());
    for (std::uint32_t group = 0; group < group_count_; ++group) {
      cursors[group] = load_half_words(&held.cursors[kWidth * group]) << 32 |
                       (make_indices() + kWidth * (group_count_ + group));
    }
  }

  // Fills `rows_` with the group's held and new data packets, in order.
  SPRAY_KERNEL_INLINE void load_data_rows(const Group& group, std::size_t held_count,
                                          bool has_arrivals) {
    Words* const rows = rows_;
    const Words* const held_rows = std::exchange(old_row_, old_row_ + held_count);
    std::int64_t* cells = &matrix_->lanes.cells[group.first_port];
    const std::size_t stride = stride_;
    const Words changes = word_changes_;
    clear_rows(rows, group.data_row_count, std::exchange(used_row_count_, group.data_row_count));
    if (!has_arrivals) {
      for (std::size_t row = 0; row < held_count; ++row) {
        prefetch_ahead(held_rows + row);
        rows[row] = add_if(is_packet(held_rows[row]), held_rows[row], changes);
      }
      return;
    }
    for (std::size_t row = 0; row < held_count; ++row, cells += stride) {
      prefetch_ahead(held_rows + row);
      prefetch_ahead(cells, kCacheLineSize);
      Words& cell = *reinterpret_cast<Words*>(cells);
      rows[row] = select_words(is_packet(held_rows[row]), held_rows[row] + changes, cell);
      cell = broadcast_word(packet_word::kPadding);
    }
    take_rows(cells, stride, group.data_row_count - held_count, rows + held_count);
    // No new packet precedes one that arrived before the last horizon.
    std::uint32_t sorted_count = 0;
    while (sorted_count + 4 <= held_count &&
           get_bits(is_less(get_times(held_rows[sorted_count + 3]), horizons_)) == kAllLanes) {
      sorted_count += 4;
    }
    sort_columns(rows + sorted_count, group.data_row_count - sorted_count);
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
    std::int64_t* const control_cells = &matrix_->lanes.cells[kWidth * (group_count_ + index)];
    const Words cursors = load_words(&matrix_->lanes.cursors[2 * group.first_port]);
    const std::uint64_t max_cursors = reduce_max_halves(cursors);
    group.data_row_count = matrix_->lanes.get_row(static_cast<std::uint32_t>(max_cursors >> 32));
    group.control_row_count = matrix_->lanes.get_row(static_cast<std::uint32_t>(max_cursors));
    if (group.data_row_count + group.control_row_count == 0) {
      return;
    }
    run_.prefetch_queue->load_lines<CacheLevel::kL2, kWidth>();
    load_data_rows(
        group, run_.held->row_counts[index],
        get_bits(is_equal(shift_right(cursors, 32),
                          load_half_words(&run_.held->cursors[group.first_port]))) != kAllLanes);

    const std::span<Port> ports = run_.ports.subspan(
        group.first_port, std::min<std::size_t>(kWidth, run_.ports.size() - group.first_port));
    std::array<Port, kWidth> padded_ports;
    Port* states = ports.data();
    if (ports.size() < kWidth) [[unlikely]] {
      std::ranges::copy(ports, states = padded_ports.data());
    }
    prefetch_ahead(states, sizeof(padded_ports));
    prefetch_ahead(states, sizeof(padded_ports) + kCacheLineSize);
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
      reject_words(reinterpret_cast<std::int64_t*>(rows_), kWidth, group.data_row_count,
                   rejected_lanes, 2 * group.first_port + 1);
      reject_words(control_cells, stride_, group.control_row_count, rejected_lanes,
                   2 * group.first_port);
      group.control_row_count = std::min(group.control_row_count, kMaxControlCount);
      group.idle_times = select_words(make_mask(rejected_lanes), Words{}, group.idle_times);
    }

    set_links(group);
    run_.prefetch_queue->load_lines<CacheLevel::kL2, kWidth>();
    rejected_lanes |= group.control_row_count <= 4   ? send_packets<4>(group, control_cells)
                      : group.control_row_count <= 8 ? send_packets<8>(group, control_cells)
                                                     : send_packets<16>(group, control_cells);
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
      prefetch_ahead(&cell, kCacheLineSize);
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
    Words controls[kControlCount];
    Mask failed_lanes{};
#pragma GCC unroll 16
    for (int row = 0; row < kControlCount; ++row) {
      controls[row] = group.control_rows[row];
      if (row != 0) {
        failed_lanes = failed_lanes | (is_packet(controls[row]) &
                                       have_equal_keys(controls[row - 1], controls[row]));
      }
    }
    Words idle_times = group.idle_times;
    Words start_times[LaneMatrix::kMaxRowCount + 1];
    const Words* const rows = rows_;
    std::size_t step_count = 0;
    for (;; ++step_count) {
      const Words times = send_control_packets(controls, get_times(rows[step_count]), idle_times);
      start_times[step_count] = times;
      const Mask is_sent = is_less(times, horizons_);
      if (get_bits(is_sent) == 0) {
        break;
      }
      idle_times = select_words(is_sent, times + data_durations_, idle_times);
    }

    run_.prefetch_queue->load_lines<CacheLevel::kL2, kWidth>();
    Departures departures{group.output->reserve_tail(kWidth * (step_count + kControlCount))};
    Words sent_counts{};
    for (std::size_t step = 0; step < step_count; ++step) {
      const Words* const row = rows + step;
      const Words times = start_times[step];
      const Mask is_sent = is_less(times, horizons_);
      failed_lanes = failed_lanes | (is_sent & is_less(row[0] ^ row[1], key_units_));
      sent_counts = add_if(is_sent, sent_counts, broadcast_word(1));
      Words flags = *row << (kFlagsShift - packet_word::kMarkShift) & marks_;
      if (get_bits(is_less(times, get_times(row[short_queue_count_]))) != kAllLanes) {
        failed_lanes =
            failed_lanes | (is_sent & is_less(get_times(row[max_data_count_]), times + 1));
        flags = select_words(is_less(times, get_times(find_markers(row))), flags, marks_);
      }
      store_departures(group, get_bits(is_sent), *row, times, data_durations_,
                       flags | full_size_flags_, departures);
    }
    failed_lanes = failed_lanes |
                   is_less(get_times(gather_words(rows + max_data_count_, sent_counts)), horizons_);
    if (get_bits(failed_lanes) != 0) [[unlikely]] {
      return get_bits(failed_lanes);
    }

#pragma GCC unroll 16
    for (int row = kControlCount - 1; row >= 0; --row) {
      const Mask is_sent = is_less(controls[row], Words{});
      if (row < kControlCount - 3 && get_bits(is_sent) == 0) {
        break;
      }
      store_departures(group, get_bits(is_sent), controls[row],
                       get_times(controls[row]) - sent_time_offsets_, control_durations_,
                       control_flags_, departures);
      controls[row] = select_words(is_sent, broadcast_word(packet_word::kPadding), controls[row]);
    }
    run_.prefetch_queue->load_lines<CacheLevel::kL2, kWidth>();
    commit_departures(*group.output, departures);
    group.idle_times = max_halves(idle_times, horizons_);
    hold_control_packets(group, controls);
    record_first_packets(group, min_words(controls[0], hold_data_packets(group, sent_counts)));
    return 0;
  }

  // Sends those that precede the data packets that arrive at `data_times`, and returns the start
  // times of these. `controls` is a queue for each port; a sent packet moves to its back.
  template <int kControlCount>
  SPRAY_KERNEL_INLINE Words send_control_packets(Words (&controls)[kControlCount], Words data_times,
                                                 Words& idle_times) const {
    Words control_times = max_halves(idle_times, get_times(controls[0]));
    Words start_times = max_halves(idle_times, data_times);
    Mask is_later = is_less(min_halves(start_times, last_times_), control_times);
    // The first iteration is unconditional, since a branch on it would be unpredictable.
    do {
      idle_times = select_words(is_later, idle_times, control_times + control_durations_);
      const Words sent_words =
          (controls[0] & low_bit_masks_) |
          shift_left(control_times + sent_time_offsets_, packet_word::kTimeShift);
#pragma GCC unroll 16
      for (int row = 0; row + 1 < kControlCount; ++row) {
        controls[row] = select_words(is_later, controls[row], controls[row + 1]);
      }
      controls[kControlCount - 1] = select_words(is_later, controls[kControlCount - 1], sent_words);
      control_times = max_halves(idle_times, get_times(controls[0]));
      start_times = max_halves(idle_times, data_times);
      is_later = is_less(min_halves(start_times, last_times_), control_times);
    } while (__builtin_expect(get_bits(is_later) != kAllLanes, 0));
    return start_times;
  }

  // The packets whose arrival by the start of those in `row` gives these an ECN mark.
  SPRAY_KERNEL_INLINE Words find_markers(const Words* row) const {
    const Words keys = add_wrapping(shift_right(*row, packet_word::kKeyShift), origins_);
    return gather_by_table(row, marker_distances_, multiply_wrapping(keys, ecn_multipliers_));
  }

  // `flags` are in their position in PacketWords::fields.
  SPRAY_KERNEL_INLINE void store_departures(const Group& group, unsigned lanes, Words words,
                                            Words start_times, Words durations, Words flags,
                                            Departures& departures) const {
    const Words keys = (start_times + durations) << kSaltBitCount |
                       (shift_right(words, packet_word::kKeyShift) & kept_salt_mask_);
    for (std::uint32_t index = 0; index < kWidth; index += kCacheLineSize / sizeof(Packet)) {
      prefetch_ahead(departures.end + index, 8 * kCacheLineSize);
    }
    store_pairs(
        departures.end, lanes,
        {add_wrapping(keys, group.key_offsets), (words & stripe_masks_) | flags | group.fields});
    departures.end += std::popcount(lanes);
    if (run_.loss_offsets != nullptr) {
      Words draws = add_wrapping(start_times, group.loss_offsets);
      draws = multiply_wrapping(draws ^ shift_right(draws, 30), mix_factors_[0]);
      draws = multiply_wrapping(draws ^ shift_right(draws, 27), mix_factors_[1]);
      departures.lossy_lanes |=
          lanes & get_bits(is_less(shift_right(draws, kDrawShift), max_draws_));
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
  SPRAY_KERNEL_INLINE void hold_control_packets(const Group& group,
                                                const Words (&controls)[kControlCount]) {
    Buffer<Packet>& held = *run_.held_control_packets;
    Packet* end = held.reserve_tail(kWidth * kControlCount);
#pragma GCC unroll 16
    for (int row = 0; row < kControlCount; ++row) {
      const unsigned lanes = get_bits(is_packet(controls[row]));
      if (row != 0 && lanes == 0) {
        break;
      }
      store_pairs(end, lanes,
                  {add_wrapping(shift_right(controls[row], packet_word::kKeyShift), origins_),
                   (controls[row] & stripe_masks_) | control_flags_ | group.fields});
      end += std::popcount(lanes);
    }
    held.set_end(end);
  }

  // Returns the first held row.
  SPRAY_KERNEL_INLINE Words hold_data_packets(const Group& group, Words sent_counts) {
    HeldRows& held = *run_.held;
    auto* const held_rows =
        reinterpret_cast<Words*>(held.words.reserve_tail(kWidth * (group.data_row_count + 1)));
    const Words* const rows = rows_;
    const Words strides = broadcast_word(stride_);
    Words cursors = make_indices() + group.first_port;
    std::size_t row_count = 0;
    for (;; ++row_count) {
      held_rows[row_count] = gather_words(rows + row_count, sent_counts);
      const Mask has_packet = is_packet(held_rows[row_count]);
      if (get_bits(has_packet) == 0) {
        break;
      }
      cursors = add_if(has_packet, cursors, strides);
    }
    held.words.set_end(reinterpret_cast<std::int64_t*>(held_rows + row_count));
    held.row_counts[group.first_port / kWidth] = static_cast<std::uint8_t>(row_count);
    store_half_words(&held.cursors[group.first_port], cursors);
    return held_rows[0];
  }

  SPRAY_KERNEL_INLINE void record_first_packets(const Group& group, Words first_words) {
    const Words arrival_times =
        select_words(is_packet(first_words), get_times(first_words), broadcast_word(INT32_MAX));
    first_arrivals_ = min_halves(first_arrivals_, arrival_times);
    next_event_times_ = min_halves(next_event_times_, max_halves(arrival_times, group.idle_times));
  }

  PortMatrix* matrix_;
  PortMatrix::Run run_;
  std::uint32_t group_count_;
  std::uint32_t stride_;
  std::size_t max_data_count_;
  std::uint32_t max_control_count_;
  std::size_t short_queue_count_;   // A shorter queue causes neither a mark nor a new peak.
  std::size_t used_row_count_ = 0;  // Of `rows_`; the others are padding.
  const Words* old_row_ = nullptr;  // The next of PortMatrix::old_words.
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
  // A sent control packet has its start time plus this, which sets the sign bit of its word.
  Words sent_time_offsets_;
  Words word_changes_;  // From the origin of the held rows to this run's.
  Words max_draws_;
  // Constants that GCC would build from integers in each step, where a member is a memory operand.
  Words horizons_;
  Words last_times_;
  Words key_units_;
  Words low_bit_masks_;
  Words stripe_masks_;
  Words marks_;
  Words full_size_flags_;
  Words control_flags_;
  Words mix_factors_[kMixFactors.size()];
  Words first_arrivals_;  // Of the held packets, like the next one. INT32_MAX for none.
  Words next_event_times_;
};

[[SPRAY_KERNEL_TARGET]] Picoseconds run_ports(PortMatrix& matrix, const PortMatrix::Run& run) {
  return PortKernel(matrix, run).run_ports();
}
