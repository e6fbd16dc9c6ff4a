#include "provider/receive_ring.hpp"

#include <gtest/gtest.h>

#include "provider/limits.hpp"
#include "provider/ring_writer.hpp"
#include "support/api_host.hpp"

namespace spray::provider {
namespace {

// A ring may be freed only when no placed record can still be notified.
TEST(ReceiveRingTest, TellsAnUnconsumedRecordFromStaleBytes) {
  const std::vector<std::byte> payload(kMaxRingSize / 5);
  CompletionList completions;
  Endpoint endpoint;
  ChannelContext context{endpoint, completions, completions};
  const spray_peer peer = endpoint.connect_peer(endpoint.get_address());
  WriteQueue offers(context, peer);  // Never flushed.
  WriteQueue writes(context, peer);
  ReceiveRing ring(context, offers);
  RingWriter writer(writes);
  const Region contact_region = endpoint.register_memory({});
  writes.set_contact_key(contact_region.get_key());
  writer.handle_size(kMaxRingSize);
  writer.handle_key(ring.get_key());

  for (int index = 0; index < 10; ++index) {  // The ring wraps twice.
    EXPECT_FALSE(ring.may_have_record());
    ASSERT_NE(writer.append_record({.size = payload.size()}, payload), nullptr);
    writes.flush_entries();
    spray_completion record{};
    while (!writes.is_empty()) {
      spray_completion completion{};
      ASSERT_EQ(endpoint.poll_completions({&completion, 1}, test::kTestTimeout).size(), 1);
      if (completion.kind == SPRAY_COMPLETION_SEND) {
        writes.handle_completion(completion.status);
      } else {
        record = completion;
      }
    }

    EXPECT_TRUE(ring.may_have_record());
    EXPECT_EQ(ring.consume_bytes(record.immediate & kNotificationValueMask, record.size).size(), sizeof(RecordHeader) + payload.size());
    writer.handle_credit(kMaxRingSize);
  }
}

}  // namespace
}  // namespace spray::provider
