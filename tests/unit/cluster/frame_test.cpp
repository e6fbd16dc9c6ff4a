#include "net/channel/frame.hpp"

#include <gmock/gmock.h>

#include "unit/cluster/cluster_testing.hpp"

namespace spray::cluster {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr Key kFrameKey{1, 2, 3};

Bytes encode_frames(FrameEncoder& encoder, ByteSpan message) {
  Bytes stream;
  do {
    message = message.subspan(encoder.append_frame(message, stream));
  } while (!message.empty());
  return stream;
}

TEST(FrameTest, ReassemblesMessagesFromAnySplitOfTheStream) {
  const std::vector<Bytes> messages{make_bytes(1, 1), Bytes{}, make_bytes(kMaxFramePayloadSize, 2),
                                    make_bytes(2 * kMaxFramePayloadSize + 7, 3)};
  FrameEncoder encoder(kFrameKey);
  Bytes stream;
  for (const Bytes& message : messages) {
    std::ranges::copy(encode_frames(encoder, message), std::back_inserter(stream));
  }
  for (const std::size_t max_read_size : {std::size_t{300}, std::size_t{70'000}, stream.size()}) {
    FrameDecoder decoder(kFrameKey);
    std::vector<Bytes> decoded_messages;
    for (ByteSpan input = stream; !input.empty();) {
      const std::size_t size = std::min(input.size(), 1 + mix_bits(input.size()) % max_read_size);
      std::ranges::move(decoder.decode_messages(input.first(size)),
                        std::back_inserter(decoded_messages));
      input = input.subspan(size);
    }
    EXPECT_TRUE(decoded_messages == messages) << max_read_size;
  }
}

TEST(FrameTest, RefusesARepeatedFrame) {
  FrameEncoder encoder(kFrameKey);
  const Bytes frame = encode_frames(encoder, make_bytes(10, 1));
  FrameDecoder decoder(kFrameKey);
  EXPECT_THAT(decoder.decode_messages(frame), ElementsAre(make_bytes(10, 1)));
  EXPECT_THROW(decoder.decode_messages(frame), RunError);
}

TEST(FrameTest, RefusesAFrameOfAnotherConnection) {
  FrameEncoder encoder(Key{9});
  EXPECT_THROW(FrameDecoder(kFrameKey).decode_messages(encode_frames(encoder, make_bytes(10, 1))),
               RunError);
}

TEST(FrameTest, RefusesAnOversizedFrameFromItsHeader) {
  const Bytes header = serialize_values(static_cast<std::uint32_t>(kMaxFramePayloadSize + 1));
  EXPECT_THAT([&] { FrameDecoder(kFrameKey).decode_messages(header); },
              ThrowsMessage<RunError>(HasSubstr("exceeds the limit")));
}

}  // namespace
}  // namespace spray::cluster
