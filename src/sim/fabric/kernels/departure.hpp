// Turns rows of packet words and their start times into departing Packets. vector_kernels.cpp
// includes this file once for each instruction set.

inline constexpr int kFlagsShift = get_field_shift(offsetof(Packet, flags));
inline constexpr std::int64_t kFlagUnit = std::int64_t{1} << kFlagsShift;
// From a packet word's bit of PacketFlags::kHasAttachment to that in PacketWords::fields.
inline constexpr int kAttachmentDistance =
    kFlagsShift + std::countr_zero(PacketFlags::kHasAttachment) - packet_word::kAttachmentShift;

// Writes the departures of one group of ports at a time. Nothing is committed: the caller reserves
// the room, and takes the end.
class DepartureWriter {
 public:
  struct Output {
    Packet* end;
    Mask failed_lanes{};  // Two keys tie, or the queue exceeds its peak.
    Mask lossy_lanes{};   // The background loss may hit a departure.
  };

  [[SPRAY_KERNEL_TARGET]] explicit DepartureWriter(const PortMatrix::Run& run)
      : run_(&run), marker_distances_(run.network->ecn.get_short_packet_counts()) {
    const Network& network = *run.network;
    const OrderKey origin = packet_word::get_origin(run.horizon);
    max_data_count_ =
        std::min(static_cast<std::uint32_t>(run.peak_queue_size) / (network.mtu + kHeaderSize),
                 LaneMatrix::kMaxRowCount);
    // The first level has the lowest threshold.
    short_queue_count_ = std::min<std::size_t>(marker_distances_[0], max_data_count_);
    const bool is_last_hop = run.hop == Hop::kLeafToNic;
    const OrderKey offset = origin + make_order_key(network.get_hop_delay(run.hop),
                                                    is_last_hop ? get_plane_salt(run.plane) : 0);
    data_.key_offset = offset + make_order_key(network.get_timing(run.hop).full_packet_duration, 0);
    control_.key_offset = offset + make_order_key(network.get_timing(run.hop).header_duration, 0);
    kept_salt_masks_ =
        broadcast_word(is_last_hop ? network.hardware.get_nic_salt_mask() : kSaltMask);
    origins_ = broadcast_word(origin);
    ecn_multipliers_ = broadcast_word(run.ecn_multiplier);
    draw_limits_ = broadcast_word((run.background_loss.get_max_draw() >> kDrawShift) + 1);
    horizons_ = broadcast_word(packet_word::kHorizonTime);
    key_units_ = broadcast_word(1 << packet_word::kKeyShift);
    stripe_masks_ = broadcast_word(packet_word::kStripeMask);
    attachment_flags_ = broadcast_word(PacketFlags::kHasAttachment * kFlagUnit);
    marks_ = broadcast_word(PacketFlags::kEcn * kFlagUnit);
    mix_factors_[0] = broadcast_word(kMixFactors[0]);
    mix_factors_[1] = broadcast_word(kMixFactors[1]);
  }

  SPRAY_KERNEL_INLINE void select_ports(std::uint32_t first_port) {
    const Words cable_offsets = run_->cable_delays == nullptr
                                    ? Words{}
                                    : load_half_words(run_->cable_delays + first_port)
                                          << kSaltBitCount;
    const Words fields = (make_indices() + first_port) << get_field_shift(offsetof(Packet, port)) |
                         std::int64_t{run_->plane} << get_field_shift(offsetof(Packet, plane));
    data_.key_offsets = add_wrapping(broadcast_word(data_.key_offset), cable_offsets);
    control_.key_offsets = add_wrapping(broadcast_word(control_.key_offset), cable_offsets);
    data_.fields = fields | PacketFlags::kFullSize * kFlagUnit;
    control_.fields = fields | PacketFlags::kControl * kFlagUnit;
    has_loss_ = run_->loss_offsets != nullptr;
    if (has_loss_) {
      loss_offsets_ =
          add_wrapping(load_words(run_->loss_offsets + first_port),
                       broadcast_word(run_->horizon.count() - packet_word::kHorizonTime));
    }
  }

  // Sends the data packets of `row`, in a sorted column, where `is_sent`.
  SPRAY_KERNEL_INLINE void write_data_row(const Words* row, Mask is_sent, Words start_times,
                                          Output& output) const {
    Words marks = shift_left(*row, kFlagsShift - packet_word::kMarkShift) & marks_;
    if (get_bits(is_less(start_times, get_times(row[short_queue_count_]))) != kAllLanes) {
      output.failed_lanes = output.failed_lanes |
                            (is_sent & is_less(get_times(row[max_data_count_]), start_times + 1));
      // The packets whose arrival by `start_times` gives those of `row` a mark.
      const Words markers = gather_by_table(row, marker_distances_,
                                            multiply_wrapping(get_keys(*row), ecn_multipliers_));
      marks = select_words(is_less(start_times, get_times(markers)), marks, marks_);
    }
    write_row(row, is_sent, start_times, data_.key_offsets, data_.fields | marks, output);
  }

  SPRAY_KERNEL_INLINE void write_control_row(const Words* row, Mask is_sent, Words start_times,
                                             Output& output) const {
    write_row(row, is_sent, start_times, control_.key_offsets, control_.fields, output);
  }

  // Checks the queues at the horizon, when `sent_counts` packets of `rows` have left.
  SPRAY_KERNEL_INLINE void check_last_queues(const Words* rows, Words sent_counts,
                                             Output& output) const {
    output.failed_lanes =
        output.failed_lanes |
        is_less(get_times(gather_words(rows + max_data_count_, sent_counts)), horizons_);
  }

  // Stores the control packets of `words` as they have arrived, where `is_held`. Returns the end.
  SPRAY_KERNEL_INLINE Packet* copy_control_row(Words words, Mask is_held, Packet* end) const {
    store_pairs(end, get_bits(is_held), {get_keys(words), get_own_fields(words) | control_.fields});
    return end + std::popcount(get_bits(is_held));
  }

 private:
  // The last step of mix_bits changes none of the bits from this one on.
  static constexpr int kDrawShift = 33;

  struct PacketClass {
    OrderKey key_offset;  // From the start of a transmission to the departure's key.
    Words key_offsets;    // The same, with the selected ports' cables.
    Words fields;         // PacketWords::fields, without the stripe and the mark.
  };

  [[nodiscard]] SPRAY_KERNEL_INLINE Words get_keys(Words words) const {
    return add_wrapping(shift_right(words, packet_word::kKeyShift), origins_);
  }

  // The bits of PacketWords::fields that `words` have, without the mark.
  [[nodiscard]] SPRAY_KERNEL_INLINE Words get_own_fields(Words words) const {
    return (words & stripe_masks_) | (shift_left(words, kAttachmentDistance) & attachment_flags_);
  }

  SPRAY_KERNEL_INLINE void write_row(const Words* row, Mask is_sent, Words start_times,
                                     Words key_offsets, Words fields, Output& output) const {
    const Words words = *row;
    output.failed_lanes = output.failed_lanes | (is_sent & is_less(words ^ row[1], key_units_));
    const Words keys = start_times << kSaltBitCount |
                       (shift_right(words, packet_word::kKeyShift) & kept_salt_masks_);
    for (std::uint32_t index = 0; index < kWidth; index += kCacheLineSize / sizeof(Packet)) {
      prefetch_ahead(output.end + index, 8 * kCacheLineSize);
    }
    store_pairs(output.end, get_bits(is_sent),
                {add_wrapping(keys, key_offsets), get_own_fields(words) | fields});
    output.end += std::popcount(get_bits(is_sent));
    if (has_loss_) {
      Words draws = add_wrapping(start_times, loss_offsets_);
      draws = multiply_wrapping(draws ^ shift_right(draws, 30), mix_factors_[0]);
      draws = multiply_wrapping(draws ^ shift_right(draws, 27), mix_factors_[1]);
      output.lossy_lanes =
          output.lossy_lanes | (is_sent & is_less(shift_right(draws, kDrawShift), draw_limits_));
    }
  }

  const PortMatrix::Run* run_;
  const std::uint8_t* marker_distances_;
  std::size_t max_data_count_;
  std::size_t short_queue_count_;  // A shorter queue causes neither a mark nor a new peak.
  bool has_loss_ = false;
  PacketClass data_{};
  PacketClass control_{};
  Words loss_offsets_{};  // From the start of a transmission to the input of its draw.
  Words kept_salt_masks_;
  Words origins_;
  Words ecn_multipliers_;
  Words draw_limits_;
  // Constants that GCC would build from integers for each row, where a member is a memory operand.
  Words horizons_;
  Words key_units_;
  Words stripe_masks_;
  Words attachment_flags_;
  Words marks_;
  Words mix_factors_[kMixFactors.size()];
};
