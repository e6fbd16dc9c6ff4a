#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "sim/fabric/packet_vector.hpp"
#include "sim/fabric/uniform_port.hpp"

#if defined(SPRAY_TARGET_AVX512)
namespace spray::fabric {

// UniformPort with AVX-512, for 16 data packets at a time. Without control packets, packet i starts
// at the maximum over j <= i of arrival j plus (i - j) transmissions: a prefix maximum. Each
// control packet then takes the first gap after its arrival, and delays the packets behind it.
//
// Times are 32-bit picoseconds relative to the horizon.
class VectorPort : public UniformPort {
 public:
  static constexpr std::size_t kOutputPadding = 16;

  // Whether every time within the engine's lookahead, and 16 transmissions after it, is in range.
  [[nodiscard]] static bool supports_fabric(const Network& network) {
    return 16 * (network.get_hop_delay(Hop::kNicToLeaf) + 2 * network.max_packet_duration) +
               2 * network.hardware.get_config().get_max_hop_delay() <
           Picoseconds{kMaxTime};
  }

  VectorPort(const Network& network, const Parameters& parameters)
      : UniformPort(network, parameters) {
    for (int index = 0; index < std::ssize(ramp_); ++index) {
      ramp_[index] = (index - kWidth) * static_cast<std::int32_t>(data_duration_ >> kSaltBitCount);
    }
  }

  // As UniformPort::try_run_port. The lanes must be padded like a Lane.
  [[SPRAY_TARGET_AVX512]] bool try_run_port(Port& port, PortArrivals& arrivals,
                                            Packet*& output) const {
    const std::int64_t idle_time =
        std::max<std::int64_t>((port.idle_time - horizon_).count(), -kMaxTime);
    const std::int64_t first_time =
        std::min(get_time(*arrivals.full_size.data()), get_time(*arrivals.other.data()));
    if (idle_time >= kMaxTime || (first_time >> kSaltBitCount) < -kMaxTime ||
        arrivals.full_size.size() > kMaxDataCount) [[unlikely]] {
      return UniformPort::try_run_port(port, arrivals, output);
    }
    if (arrivals.other.size() > max_control_count_ || port.trimmed_size != 0) {
      return false;
    }

    State state{.data = arrivals.full_size.data(),
                .data_count = static_cast<std::uint32_t>(arrivals.full_size.size()),
                .control = arrivals.other.data(),
                .departure = output,
                .idle_times = _mm512_set1_epi32(static_cast<std::int32_t>(idle_time))};
    for (unsigned sent_count = kWidth; sent_count == kWidth;) {
      const __m512i first_keys = load_keys(state.data);
      const __m512i last_keys = load_keys(state.data + 8);
      __m512i start_times = compute_start_times(
          _mm512_mask_mov_epi32(_mm512_set1_epi32(kMaxTime), select_first(state.data_count),
                                get_times(first_keys, last_keys)),
          state.idle_times);
      if (!send_control_packets(state, start_times) || exceeds_peak(state, start_times)) {
        return false;
      }
      store_departures(state, start_times, find_marks(state, first_keys, last_keys, start_times));
      sent_count = std::popcount(unsigned{_mm512_movepi32_mask(start_times)});
      state.idle_times = get_idle_times(state, start_times, sent_count);
      state.data += sent_count;
      state.data_count -= sent_count;
      state.departure += sent_count;
    }
    port.idle_time = horizon_ + Picoseconds{std::max(_mm512_cvtsi512_si32(state.idle_times), 0)};
    output = state.departure;
    arrivals = {.full_size = {state.data, state.data_count},
                .other = {state.control, arrivals.other.data() + arrivals.other.size()}};
    return true;
  }

 private:
  static constexpr int kWidth = 16;
  static constexpr std::int32_t kMaxTime = 1 << 29;
  static constexpr std::size_t kMaxDataCount = 255;  // Of EcnMarker::get_short_packet_counts.

  struct State {
    const Packet* data;
    std::uint32_t data_count;
    const Packet* control;
    Packet* departure;
    __m512i idle_times;  // In each word: the end of the last stored departure.
  };

  [[SPRAY_TARGET_AVX512]] static __mmask16 select_first(std::uint32_t count) {
    return static_cast<__mmask16>(_bzhi_u32(0xffff, count));
  }

  // Word i is i - `origin` transmissions of data.
  [[nodiscard, SPRAY_TARGET_AVX512]] __m512i get_ramp(unsigned origin) const {
    return _mm512_loadu_si512(&ramp_[kWidth - origin]);
  }

  [[nodiscard, SPRAY_TARGET_AVX512]] __m512i get_horizons() const {
    return _mm512_set1_epi32(static_cast<std::int32_t>(horizon_.count()));
  }

  [[nodiscard, SPRAY_TARGET_AVX512]] __m512i get_times(__m512i first_keys,
                                                       __m512i last_keys) const {
    // Word i takes the 16-bit words 4i + 1 and 4i + 2.
    const __m512i selector = _mm512_add_epi32(
        _mm512_mullo_epi32(make_indices(), _mm512_set1_epi32(0x40004)), _mm512_set1_epi32(0x20001));
    return _mm512_sub_epi32(_mm512_permutex2var_epi16(first_keys, selector, last_keys),
                            get_horizons());
  }

  [[nodiscard, SPRAY_TARGET_AVX512]] __m512i compute_start_times(__m512i arrival_times,
                                                                 __m512i idle_times) const {
    __m512i times = _mm512_max_epi32(_mm512_sub_epi32(arrival_times, get_ramp(0)), idle_times);
    times = _mm512_max_epi32(times, _mm512_alignr_epi32(times, idle_times, kWidth - 1));
    times = _mm512_max_epi32(times, _mm512_alignr_epi32(times, idle_times, kWidth - 2));
    times = _mm512_max_epi32(times, _mm512_alignr_epi32(times, idle_times, kWidth - 4));
    times = _mm512_max_epi32(times, _mm512_alignr_epi32(times, idle_times, kWidth - 8));
    return _mm512_add_epi32(times, get_ramp(0));
  }

  // In each word: when the port is idle, once `count` of the data packets have left too.
  [[nodiscard, SPRAY_TARGET_AVX512]] __m512i get_idle_times(const State& state, __m512i start_times,
                                                            unsigned count) const {
    const __m512i end_times = _mm512_add_epi32(start_times, _mm512_set1_epi32(ramp_[kWidth + 1]));
    return _mm512_max_epi32(
        state.idle_times,
        _mm512_permutex2var_epi32(
            state.idle_times, _mm512_set1_epi32(static_cast<int>(kWidth - 1 + count)), end_times));
  }

  // Stores those that start before the horizon and before the last of `start_times`, which it
  // delays. Returns false if a packet that has arrived needs a GeneralPort.
  [[SPRAY_TARGET_AVX512]] bool send_control_packets(State& state, __m512i& start_times) const {
    const __m512i durations =
        _mm512_set1_epi32(static_cast<std::int32_t>(control_duration_ >> kSaltBitCount));
    for (; get_time(*state.control) < 0; ++state.control) {
      const __m512i arrival_times =
          _mm512_set1_epi32(static_cast<std::int32_t>(get_time(*state.control) >> kSaltBitCount));
      const __mmask16 later_data = _mm512_cmpge_epi32_mask(start_times, arrival_times);
      if (later_data == 0) {
        return true;
      }
      const unsigned earlier_count = std::countr_zero(unsigned{later_data});
      const __m512i control_times =
          _mm512_max_epi32(arrival_times, get_idle_times(state, start_times, earlier_count));
      const std::int64_t start_time = _mm512_cvtsi512_si32(control_times);
      if (start_time >= 0 || !is_plain_control(*state.control)) {
        break;
      }
      store_departure(*state.control,
                      start_time * (std::int64_t{1} << kSaltBitCount) + control_duration_, 0,
                      *state.departure++);
      state.idle_times = _mm512_add_epi32(control_times, durations);
      start_times =
          _mm512_mask_max_epi32(start_times, later_data, start_times,
                                _mm512_add_epi32(state.idle_times, get_ramp(earlier_count)));
    }
    return !has_irregular_arrival(state.control);
  }

  [[nodiscard, SPRAY_TARGET_AVX512]] bool exceeds_peak(const State& state,
                                                       __m512i start_times) const {
    if (state.data_count <= max_data_count_) {
      return false;
    }
    const Packet* const later = state.data + max_data_count_;
    return _mm512_mask_cmple_epi32_mask(
               select_first(state.data_count - static_cast<std::uint32_t>(max_data_count_)),
               get_times(load_keys(later), load_keys(later + 8)),
               _mm512_min_epi32(start_times, _mm512_set1_epi32(-1))) != 0;
  }

  // The packets that get an ECN mark.
  [[nodiscard, SPRAY_TARGET_AVX512]] __mmask16 find_marks(const State& state, __m512i first_keys,
                                                          __m512i last_keys,
                                                          __m512i start_times) const {
    const __m512i multipliers = _mm512_set1_epi64(static_cast<std::int64_t>(ecn_multiplier_));
    const __m512i levels = pack_upper_halves(_mm512_mullo_epi64(first_keys, multipliers),
                                             _mm512_mullo_epi64(last_keys, multipliers));
    const auto* const table = reinterpret_cast<const __m512i*>(ecn_->get_short_packet_counts());
    const __m512i distances = _mm512_srli_epi32(
        _mm512_mask_blend_epi32(_mm512_movepi32_mask(levels),
                                _mm512_permutex2var_epi8(table[0], levels, table[1]),
                                _mm512_permutex2var_epi8(table[2], levels, table[3])),
        24);
    const __m512i indices = _mm512_add_epi32(make_indices(), distances);
    const __mmask16 is_in_lane =
        _mm512_cmplt_epi32_mask(indices, _mm512_set1_epi32(static_cast<int>(state.data_count)));
    __m512i times;
    if (state.data_count <= 2 * kWidth) {
      times = _mm512_permutex2var_epi32(
          get_times(first_keys, last_keys), indices,
          get_times(load_keys(state.data + kWidth), load_keys(state.data + kWidth + 8)));
    } else {
      times = _mm512_sub_epi32(
          _mm512_mask_i32gather_epi32(indices, is_in_lane, _mm512_add_epi32(indices, indices),
                                      reinterpret_cast<const char*>(state.data) + kSaltBitCount / 8,
                                      sizeof(Packet) / 2),
          get_horizons());
    }
    return _mm512_mask_cmple_epi32_mask(is_in_lane, times, start_times);
  }

  // Stores all 16 data packets, as if each departed.
  [[SPRAY_TARGET_AVX512]] void store_departures(const State& state, __m512i start_times,
                                                __mmask16 marks) const {
    // A packet's upper doublewords take its start time and its mark, which one shift puts in place.
    constexpr int kShift = 32 - kSaltBitCount;
    constexpr int kMarkPosition = 8 * (offsetof(Packet, flags) - 12) + kShift;
    const __m512i mark_words =
        _mm512_maskz_mov_epi32(marks, _mm512_set1_epi32(PacketFlags::kEcn << kMarkPosition));
    const __m512i key_offsets = _mm512_maskz_set1_epi64(
        0x55, static_cast<std::int64_t>(departure_offset_ + data_duration_));
    const __m512i kept_bits = _mm512_mask_set1_epi64(_mm512_set1_epi64(-1), 0x55,
                                                     static_cast<std::int64_t>(kept_salt_mask_));
#pragma GCC unroll 4
    for (int first = 0; first < kWidth; first += 4) {
      const __m512i selector =
          _mm512_add_epi32(_mm512_setr_epi32(0, 0, 0, 16, 0, 1, 0, 17, 0, 2, 0, 18, 0, 3, 0, 19),
                           _mm512_set1_epi32(first));
      const __m512i changes = _mm512_srai_epi64(
          _mm512_maskz_permutex2var_epi32(0xaaaa, start_times, selector, mark_words), kShift);
      prefetch_ahead(state.departure + first);
      _mm512_storeu_si512(
          state.departure + first,
          _mm512_or_si512(_mm512_and_si512(load_packets(state.data + first), kept_bits),
                          _mm512_add_epi64(changes, key_offsets)));
    }
  }

  std::array<std::int32_t, 2 * kWidth> ramp_{};
};

}  // namespace spray::fabric
#endif
