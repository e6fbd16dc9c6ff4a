// PortMatrix::run_ports. vector_kernels.cpp includes this file once for each instruction set.
// Times are those of packet words.

// The lanes of PortLanes, for full-size data and plain control packets.
struct PortLaneFormat {
  SPRAY_KERNEL_INLINE static Words select_fields(Words fields) {
    return fields & (UINT8_MAX & ~(PacketFlags::kEcn | PacketFlags::kHasAttachment)) * kFlagUnit;
  }
  SPRAY_KERNEL_INLINE static Words get_low_bits(Words fields, std::size_t /*index*/) {
    return (fields & packet_word::kStripeMask) |
           (shift_right(fields, kFlagsShift - packet_word::kMarkShift) &
            1 << packet_word::kMarkShift) |
           (shift_right(fields, kAttachmentDistance) & 1 << packet_word::kAttachmentShift);
  }
  // No control packet is full-size or has a mark.
  SPRAY_KERNEL_INLINE static Mask is_supported(Words minimum, Words field_union) {
    return is_less(Words{}, minimum) &
           is_equal(field_union & ~((PacketFlags::kControl | PacketFlags::kFullSize) * kFlagUnit),
                    Words{});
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
        group_count_((static_cast<std::uint32_t>(run.ports.size()) + 2 * kWidth - 1) /
                     (2 * kWidth) * 2),
        max_control_count_(
            std::min(run.network->config.control_buffer_size / kHeaderSize, kMaxControlCount)),
        origin_time_(run.horizon.count() - packet_word::kHorizonTime),
        writer_(run_) {
    matrix.lanes.prepare_columns(2 * kWidth * group_count_);
    stride_ = matrix.lanes.stride;
    for (std::size_t half = 0; half < groups_.size(); ++half) {
      groups_[half].rows = reinterpret_cast<Words*>(matrix.lanes.group_rows[half].begin());
    }
    const Network::TierTiming& timing = run.network->get_timing(run.hop);
    timing_.data_durations = broadcast_halves(timing.full_packet_duration.count());
    timing_.control_durations = broadcast_halves(timing.header_duration.count());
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
    scatter_packets(*run_.arrivals, packet_word::get_origin(run_.horizon), format, matrix_->lanes);
    run_.arrivals->clear();

    HeldRows& held = *run_.held;
    Buffer<std::int64_t>& old_words = matrix_->old_words[static_cast<std::size_t>(run_.hop)];
    held.words.swap(old_words);
    old_row_ = reinterpret_cast<const Words*>(old_words.begin());
    held.clear();
    for (std::uint32_t index = 0; index < group_count_; index += 2) {
      run_groups(index);
    }
    for (const Group& group : groups_) {
      clear_rows(group.rows, 0, group.data_row_count);
    }
    held.width = kWidth;
    held.horizon = run_.horizon;
    held.first_arrival = get_earliest_time(first_arrivals_);
    return held.empty() && run_.held_control_packets->empty()
               ? kNever
               : get_earliest_time(next_event_times_);
  }

 private:
  // A vector of ports.
  struct Group {
    [[nodiscard]] bool empty() const { return data_row_count + control_row_count == 0; }

    std::uint32_t first_port;
    std::uint32_t data_row_count = 0;
    std::uint32_t control_row_count;
    unsigned rejected_lanes;
    Words* rows;       // Of the data packets. Those after `data_row_count` are padding.
    WordPairs states;  // The two members of each Port.
    Words idle_times;
    Words data_cursors;
    Words control_rows[kMaxControlCount + 1];  // std::array drops the type's attributes.
  };

  [[nodiscard]] SPRAY_KERNEL_INLINE Picoseconds get_earliest_time(Words times) const {
    return Picoseconds{origin_time_ + INT32_MAX -
                       static_cast<std::int64_t>(reduce_max_halves(INT32_MAX - times))};
  }

  SPRAY_KERNEL_INLINE static Mask make_mask(unsigned bits) {
    return is_less(Words{}, broadcast_word(bits) & broadcast_word(1) << make_indices());
  }

  [[nodiscard]] std::int64_t* get_control_cells(const Group& group) const {
    return &matrix_->lanes.cells[kWidth * group_count_ + group.first_port];
  }

  void prefetch_next_stage() const { run_.prefetch_queue->load_lines<CacheLevel::kL2, kWidth>(); }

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

  SPRAY_KERNEL_INLINE void run_groups(std::uint32_t first_index) {
#pragma GCC unroll 1
    for (std::uint32_t half = 0; half < 2; ++half) {
      load_group(groups_[half], first_index + half);
    }
    if (groups_[0].empty() && groups_[1].empty()) {
      return;
    }
    const std::uint32_t control_count =
        std::max(groups_[0].control_row_count, groups_[1].control_row_count);
    control_count <= 4    ? compute_timing<4>()
    : control_count <= 8  ? compute_timing<8>()
    : control_count <= 16 ? compute_timing<16>()
                          : compute_timing<kMaxControlCount>();
    for (int half = 0; half < 2; ++half) {
      if (!groups_[half].empty()) {
        send_packets(groups_[half], broadcast_word(32 * half));
      }
    }
  }

  SPRAY_KERNEL_INLINE void load_group(Group& group, std::uint32_t index) {
    group.first_port = kWidth * index;
    const Words cursors = load_words(&matrix_->lanes.cursors[2 * group.first_port]);
    const std::uint64_t max_cursors = reduce_max_halves(cursors);
    const std::uint32_t row_count =
        matrix_->lanes.get_row(static_cast<std::uint32_t>(max_cursors >> 32));
    clear_rows(group.rows, row_count, std::exchange(group.data_row_count, row_count));
    group.control_row_count = matrix_->lanes.get_row(static_cast<std::uint32_t>(max_cursors));
    group.idle_times = Words{};
    if (group.empty()) {
      return;
    }
    prefetch_next_stage();
    group.data_cursors = shift_right(cursors, 32);
    const Words held_cursors = load_half_words(&run_.held->cursors[group.first_port]);
    load_data_rows(group, run_.held->row_counts[index],
                   get_bits(is_equal(group.data_cursors, held_cursors)) != kAllLanes);
    prefetch_next_stage();

    group.states = load_states(group.first_port);
    const Words idle_times = group.states.first - origin_time_;
    const Mask is_far = is_less(broadcast_word(packet_word::kEndTime), idle_times);
    group.idle_times = select_words(is_far | is_less(idle_times, Words{}), Words{}, idle_times);
    const Mask has_long_control_lane =
        is_less(broadcast_word((max_control_count_ + 1) * stride_ - 1), cursors & UINT32_MAX);
    group.rejected_lanes =
        matrix_->rejected_ports[index] |
        get_bits(is_far | has_long_control_lane | is_less(Words{}, group.states.second));
    if (group.rejected_lanes != 0) [[unlikely]] {
      reject_lanes(group, group.rejected_lanes, get_control_cells(group), stride_);
      group.control_row_count = std::min(group.control_row_count, kMaxControlCount);
    }
  }

  // Fills `group.rows` with the `held_count` held rows and the new packets, in order.
  SPRAY_KERNEL_INLINE void load_data_rows(const Group& group, std::size_t held_count,
                                          bool has_arrivals) {
    Words* const rows = group.rows;
    const Words* const held_rows = std::exchange(old_row_, old_row_ + held_count);
    std::int64_t* cells = &matrix_->lanes.cells[group.first_port];
    const std::size_t stride = stride_;
    const Words changes = shift_left(broadcast_word((run_.held->horizon - run_.horizon).count()),
                                     packet_word::kTimeShift);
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
           get_bits(is_less(get_times(held_rows[sorted_count + 3]),
                            broadcast_word(packet_word::kHorizonTime))) == kAllLanes) {
      sorted_count += 4;
    }
    sort_columns(rows + sorted_count, group.data_row_count - sorted_count);
  }

  [[nodiscard]] SPRAY_KERNEL_INLINE WordPairs load_states(std::uint32_t first_port) const {
    const std::span<const Port> ports = run_.ports.subspan(first_port);
    if (ports.size() >= kWidth) [[likely]] {
      for (std::size_t index = 0; index < kWidth; index += kCacheLineSize / sizeof(Port)) {
        prefetch_ahead(&ports[index], 2 * kWidth * sizeof(Port));
      }
      return load_pairs(ports.data());
    }
    std::array<Port, kWidth> padded_ports;
    std::ranges::copy(ports, padded_ports.begin());
    return load_pairs(padded_ports.data());
  }

  SPRAY_KERNEL_INLINE void store_states(std::uint32_t first_port, WordPairs states) const {
    const std::span<Port> ports = run_.ports.subspan(first_port);
    if (ports.size() >= kWidth) [[likely]] {
      store_pairs(ports.data(), kAllLanes, states);
      return;
    }
    std::array<Port, kWidth> padded_ports;
    store_pairs(padded_ports.data(), kAllLanes, states);
    std::copy_n(padded_ports.begin(), ports.size(), ports.begin());
  }

  // Moves the packets of `lanes` to the rejected ones. The control rows are `control_stride` words
  // apart.
  [[gnu::noinline]] void reject_lanes(Group& group, unsigned lanes, std::int64_t* control_words,
                                      std::size_t control_stride) {
    group.rejected_lanes |= lanes;
    const OrderKey origin = packet_word::get_origin(run_.horizon);
    const auto reject_word = [&](std::int64_t& word, std::uint32_t lane) {
      if (word != packet_word::kPadding) {
        matrix_->rejected_packets.push_back(packet_word::decode_packet(
            std::exchange(word, packet_word::kPadding), origin, run_.plane, lane));
      }
    };
    for (; lanes != 0; lanes &= lanes - 1) {
      const auto column = static_cast<std::uint32_t>(std::countr_zero(lanes));
      const std::uint32_t lane = 2 * (group.first_port + column);
      for (std::uint32_t row = 0; row < group.control_row_count; ++row) {
        reject_word(control_words[row * control_stride + column], lane);
      }
      for (std::uint32_t row = 0; row < group.data_row_count; ++row) {
        reject_word(reinterpret_cast<std::int64_t*>(group.rows + row)[column], lane + 1);
      }
    }
  }

  // Sorts the control packets of both groups, up to kControlCount a port, and fills `timing_`.
  template <int kControlCount>
  [[SPRAY_KERNEL_TARGET, gnu::noinline]] void compute_timing() {
    for (Group& group : groups_) {
      take_rows(get_control_cells(group), stride_, kControlCount, group.control_rows);
      apply_sorting_network<kControlCount>(group.control_rows);
      group.control_rows[kControlCount] = broadcast_word(packet_word::kPadding);
    }
#pragma GCC unroll 32
    for (int row = 0; row < kControlCount; ++row) {
      timing_.control_times[row] =
          pack_times(groups_[0].control_rows[row], groups_[1].control_rows[row]);
    }
    timing_.idle_times = groups_[0].idle_times | groups_[1].idle_times << 32;
    compute_start_times<kControlCount>(groups_[0].rows, groups_[1].rows, timing_);
  }

  // The group's half of `timing_` is `shifts` bits up.
  [[SPRAY_KERNEL_TARGET, gnu::noinline]] void send_packets(Group& group, Words shifts) {
    prefetch_next_stage();
    writer_.select_ports(group.first_port);
    while (const unsigned lanes = try_send_packets(group, shifts)) {
      reject_lanes(group, lanes, reinterpret_cast<std::int64_t*>(group.control_rows), kWidth);
    }
    prefetch_next_stage();
  }

  // Returns DepartureWriter::Output::failed_lanes. If there is one, nothing has changed.
  SPRAY_KERNEL_INLINE unsigned try_send_packets(const Group& group, Words shifts) {
    const Mask is_rejected = make_mask(group.rejected_lanes);
    const Words horizons =
        select_words(is_rejected, Words{}, broadcast_word(packet_word::kHorizonTime));
    Buffer<Packet>& buffer =
        run_.outputs[run_.hop == Hop::kLeafToNic ? group.first_port / kNicBlockSize : 0];
    DepartureWriter::Output output{
        buffer.reserve_tail(kWidth * (group.data_row_count + group.control_row_count))};
    const Words* const rows = group.rows;
    Words sent_counts{};
    for (std::size_t row = 0;; ++row) {
      const Words start_times = get_half(timing_.start_times[row], shifts);
      const Mask is_sent = is_less(start_times, horizons);
      if (get_bits(is_sent) == 0) {
        break;
      }
      sent_counts = add_if(is_sent, sent_counts, broadcast_word(1));
      writer_.write_data_row(rows + row, is_sent, start_times, output);
    }
    writer_.check_last_queues(rows, sent_counts, output);

    Packet* held_end = run_.held_control_packets->reserve_tail(kWidth * group.control_row_count);
    Words first_times = broadcast_word(packet_word::kEndTime);
    for (std::size_t row = 0; row < group.control_row_count; ++row) {
      const Words times = get_half(timing_.control_times[row], shifts);
      const Mask has_packet = is_packet(group.control_rows[row]);
      const Mask is_held = has_packet & is_less(times, broadcast_word(kSentFlag));
      writer_.write_control_row(group.control_rows + row, has_packet ^ is_held, times - kSentFlag,
                                output);
      held_end = writer_.copy_control_row(group.control_rows[row], is_held, held_end);
      first_times = min_halves(first_times, times);
    }
    if (get_bits(output.failed_lanes) != 0) [[unlikely]] {
      return get_bits(output.failed_lanes);
    }

    run_.held_control_packets->set_end(held_end);
    const std::size_t first_index = buffer.size();
    buffer.set_end(output.end);
    if (get_bits(output.lossy_lanes) != 0) [[unlikely]] {
      matrix_->lossy_ranges.push_back({&buffer, first_index, buffer.size()});
    }
    const Words idle_times = get_half(timing_.idle_times, shifts);
    store_states(group.first_port,
                 {select_words(is_rejected, group.states.first, idle_times + origin_time_),
                  group.states.second});
    first_times =
        min_halves(first_times, get_times(hold_data_packets(group, is_rejected, sent_counts)));
    first_times =
        select_words(is_rejected | is_equal(first_times, broadcast_word(packet_word::kEndTime)),
                     broadcast_word(INT32_MAX), first_times);
    first_arrivals_ = min_halves(first_arrivals_, first_times);
    next_event_times_ = min_halves(next_event_times_, max_halves(first_times, idle_times));
    return 0;
  }

  // Returns the first held row.
  SPRAY_KERNEL_INLINE Words hold_data_packets(const Group& group, Mask is_rejected,
                                              Words sent_counts) {
    HeldRows& held = *run_.held;
    auto* const held_rows =
        reinterpret_cast<Words*>(held.words.reserve_tail(kWidth * (group.data_row_count + 1)));
    const Words* const rows = group.rows;
    const Words cursors =
        select_words(is_rejected, make_indices() + group.first_port,
                     group.data_cursors - multiply_halves(sent_counts, broadcast_word(stride_)));
    const std::size_t row_count =
        matrix_->lanes.get_row(static_cast<std::uint32_t>(reduce_max_halves(cursors)));
    const Words first_words = held_rows[0] = gather_words(rows, sent_counts);
    for (std::size_t row = 1; row < row_count; ++row) {
      held_rows[row] = gather_words(rows + row, sent_counts);
    }
    held.words.set_end(reinterpret_cast<std::int64_t*>(held_rows + row_count));
    held.row_counts[group.first_port / kWidth] = static_cast<std::uint8_t>(row_count);
    store_half_words(&held.cursors[group.first_port], cursors);
    return first_words;
  }

  PortMatrix* matrix_;
  PortMatrix::Run run_;
  std::uint32_t group_count_;  // Even.
  std::uint32_t max_control_count_;
  std::uint32_t stride_;
  std::int64_t origin_time_;
  const Words* old_row_ = nullptr;  // The next of PortMatrix::old_words.
  Words first_arrivals_;            // Of the held packets, like the next one. INT32_MAX for none.
  Words next_event_times_;
  DepartureWriter writer_;
  std::array<Group, 2> groups_;
  PortTiming timing_;
};

[[SPRAY_KERNEL_TARGET]] Picoseconds run_ports(PortMatrix& matrix, const PortMatrix::Run& run) {
  return PortKernel(matrix, run).run_ports();
}
